// Works out what happened from the recent chain alone, so that a page opened after a reorg tells
// the same story as one that watched it.

import {chain, factsOf} from './network.js';
import {duration, harmless, sum} from './parts.js';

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

const HAND_OFF_MS = 6000; // beyond the block interval; twice what one takes

// withStalls adds to a gateway's interruptions the long gaps between tenures that no lack of signers explains, newest first.
export function withStalls(interruptions) {
  const isExplained = stall => interruptions.some(gap => gap.missing_signers && gap.began_ms < stall.ended_ms && (gap.ended_ms ?? Infinity) > stall.began_ms);
  const stalls = chain.tenures.map(factsOf).filter(({gapMs}) => gapMs > chain.status.block_interval_ms + HAND_OFF_MS)
    .map(({timeMs, gapMs}) => ({began_ms: timeMs - gapMs, ended_ms: timeMs, isStall: true}));
  return [...interruptions, ...stalls.filter(stall => !isExplained(stall))].sort((a, b) => b.began_ms - a.began_ms);
}

// describeInterruption says what a gateway went through. It misses a signer only after some seconds, so an outage was longer than it knows.
export function describeInterruption({began_ms: began, ended_ms: ended, missing_signers: missing, isStall}) {
  if (isStall) return `By the blocks' dates, none was made for ${duration(ended - began)}.`;
  if (!missing) return `This gateway did not run for ${duration(ended - began)}, so it saw that time's hand-offs late, or not at all.`;
  return `This gateway ${ended ? `heard no quorum for over ${duration(ended - began)}` : 'hears no quorum'}. Missing: ${harmless(missing.join(', '))}.`;
}

// inRing reports whether a tenure is a hand-off that names no base block.
export const inRing = ({turn}) => turn.rung > 0 && turn.attempt > 0;

// handOff describes how a tenure began, if the turn before it failed. That turn may have made no block, as when a dead
// producer wins an election, so the chain does not show its holder. In the ring only the gateway's record does, and
// otherwise the ranking. A winner follows no failure, whatever it claims.
export function handOff(tenure) {
  const {ranking, turn: {rung, attempt}} = tenure;
  if (attempt === 0 || !Object.hasOwn(FAILURES, tenure.cause)) return undefined;
  if (tenure.first_height === 1 && tenure.cause === 'resigned') return undefined; // the founders were still starting
  const recorded = inRing(tenure) ? chain.failed.get(rung) : undefined;
  const from = inRing(tenure) ? recorded?.producer : ranking[(attempt - 1) % ranking.length];
  const {gapMs, before} = factsOf(tenure);
  return {failure: excuse(recorded) || `reportedly ${FAILURES[recorded?.cause] ?? FAILURES[tenure.cause]}`, from, gapMs, before};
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
  return {
    tenures,
    fastBlocks: sum(tenures, tenure => tenure.blocks),
    transfers: tenures.every(tenure => factsOf(tenure).counted >= tenure.last_height) ? sum(tenures, tenure => factsOf(tenure).transfers) : undefined,
    adopter: last?.adopted ? chain.tenures.find(tenure => !tenure.orphaned && tenure.first_height > last.last_height) : undefined,
  };
}
