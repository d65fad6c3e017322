// Works out what happened from the recent chain alone, so that a page opened after a reorg tells
// the same story as one that watched it.

import {chain} from './network.js';
import {harmless, sum} from './parts.js';

// Why the producer before lost its turn, as its successor claims. Nobody signs a mandate's cause, so it is shown as hearsay.
export const FAILURES = {
  silent: 'went silent',
  late: 'sent no block in time',
  stuck: 'could not get its block signed',
  resigned: 'resigned',
  invalid: 'proposed an invalid block',
  equivocated: 'proposed two blocks for one height',
  censored: 'left out an approved change',
  backlog: 'kept wallets waiting',
  passed_over: 'was passed over',
};

// excuse says why a turn failed, if the signers were the cause.
export const excuse = handOff => handOff?.missing_signers && `had no quorum, as this gateway saw it (missing: ${harmless(handOff.missing_signers.join(', '))})`;

// inRing reports whether a tenure is a hand-off that names no base block.
export const inRing = ({turn}) => turn.rung > 0 && turn.attempt > 0;

// handOff describes how a tenure began, if the turn before it failed. That turn may have made no block, as when a dead
// producer wins an election, so the chain does not show its holder. In the ring only the gateway's record does, and
// otherwise the ranking. A winner follows no failure, whatever it claims.
export function handOff(tenure) {
  const {ranking, turn: {rung, attempt}} = tenure;
  if (attempt === 0 || !Object.hasOwn(FAILURES, tenure.cause)) return undefined;
  const [last, first] = [chain.blocks.get(tenure.first_height - 1), chain.blocks.get(tenure.first_height)];
  const recorded = chain.failed.get(rung);
  const from = inRing(tenure) ? recorded?.producer : ranking[(attempt - 1) % ranking.length];
  return {failure: (inRing(tenure) && excuse(recorded)) || `reportedly ${FAILURES[tenure.cause]}`, from, gapMs: last?.height > 0 && first && first.time_ms - last.time_ms};
}

// forks returns each run of orphaned base blocks, lowest first, with the tenures that it elected.
// Blocks that two forks share go to the higher: it was the last to lose, and took them with it.
export function forks() {
  const runs = [];
  for (const block of chain.base.filter(block => block.orphaned).reverse()) {
    const run = runs.find(run => run[0].parent === block.hash);
    if (run) run.unshift(block);
    else runs.push([block]);
  }
  return runs.sort((a, b) => a[0].height - b[0].height).map(blocks => {
    const tenures = chain.tenures.filter(tenure => blocks.some(block => block.hash === tenure.turn.base));
    return {blocks, ...adoption(tenures)};
  });
}

// adoptions returns each run of orphaned tenures. One run may span several forks.
export function adoptions() {
  const runs = [];
  chain.tenures.forEach((tenure, i) => {
    if (tenure.orphaned && chain.tenures[i - 1]?.orphaned) runs.at(-1).push(tenure);
    else if (tenure.orphaned) runs.push([tenure]);
  });
  return runs.map(adoption);
}

function adoption(tenures) {
  const last = tenures.at(-1);
  const fastBlocks = sum(tenures, tenure => tenure.blocks);
  const known = [...chain.blocks.values()].filter(block => tenures.some(tenure => holds(tenure, block.height)));
  return {
    tenures,
    fastBlocks,
    transfers: known.length === fastBlocks ? sum(known, block => block.transfer_count) : undefined,
    adopter: last?.adopted ? chain.tenures.find(tenure => !tenure.orphaned && tenure.first_height > last.last_height) : undefined,
  };
}

const holds = (tenure, height) => tenure.first_height <= height && height <= tenure.last_height;
