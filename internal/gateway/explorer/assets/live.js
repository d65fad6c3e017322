// The first page: how things stand, the picture, and the same story in words.

import {newestBlocks} from './blocks.js';
import {controls} from './devnet.js';
import {html} from './dom.js';
import {isStopped} from './health.js';
import {chain, factsOf, recentBlocks} from './network.js';
import {FINAL_DEPTH, ago, blockLink, card, counted, duration, empty, icon, link, number, producerLink, stat, sum} from './parts.js';
import {picture} from './picture.js';
import {describeInterruption, forks, handOff, inRing, withStalls} from './story.js';

const ENTRIES = 6;

export async function livePage(_, query, once) {
  const kept = await once('rows', () => ({}));
  return [
    html('h1.unseen', 'Live'),
    stats(),
    card('The chain, live', chain.status.devnet && controls(), picture(), legend()),
    html('div.columns',
      card('What happened', undefined, activity()),
      card('Latest blocks', link('blocks', 'All blocks'), newestBlocks(kept, recentBlocks(8).reverse()))),
  ];
}

function stats() {
  const {status} = chain;
  const [first, ...rest] = recentBlocks(6).filter(block => block.height > 0);
  const stopped = isStopped();
  const rate = rest.length && !stopped ? 1000 * sum(rest, block => block.transfer_count) / (rest.at(-1).time_ms - first.time_ms) : 0;
  return html('div.stats',
    stat('Confirmed', blockLink(status.height), ago(status.time_ms), stopped ? 'stopped' : 'confirmed'),
    stat('Anchored', blockLink(status.anchored_height), `${counted(status.height - status.anchored_height, 'block')} behind`, 'anchored'),
    stat('Final', blockLink(status.final_height), `${counted(status.height - status.final_height, 'block')} behind`, 'final'),
    stat('Transfers / s', rate > 0 && rate < 10 ? rate.toFixed(1) : number(Math.round(rate)), stopped ? 'no new blocks' : `last ${counted(rest.length, 'block')}`),
    stat('Producer', producerLink(status.producer), status.turn.attempt ? 'by hand-off' : 'by election', 'named'),
    stat('Base height', link(`base/${status.base.hash}`, number(status.base.height)), `one every ${duration(chain.genesis.base.interval_ms)}`));
}

function legend() {
  const entry = (kind, name, meaning) => html(`li.${kind}`, html('b', name), ` ${meaning}`);
  return html('ul.legend',
    entry('final', 'Final', `its anchor is ${FINAL_DEPTH} base blocks deep`),
    entry('anchored', 'Anchored', 'written into the base chain'),
    entry('confirmed', 'Confirmed', 'signed by 70% of weight, and saved'),
    entry('orphaned', 'Orphaned', 'its base block lost to a heavier fork'));
}

// activity gives reorgs and hand-offs the room first, since elections soon push them out.
function activity() {
  const entries = [...chain.tenures.map(tenureEntry), ...forks().filter(hasAllItsTenures).map(reorgEntry), ...withStalls(chain.interruptions).map(interruptionEntry)]
    .sort((a, b) => b.height - a.height);
  const notable = entries.filter(entry => entry.kind !== 'election').slice(0, ENTRIES - 1);
  const routine = entries.filter(entry => entry.kind === 'election').slice(0, ENTRIES - notable.length);
  const shown = entries.filter(entry => notable.includes(entry) || routine.includes(entry));
  if (shown.length === 0) return empty('Nothing yet', 'The first tenure has not begun.');
  return html('ol.activity', shown.map(({key, kind, symbol, title, text, timeMs}) => html(`li.${kind}`, {'data-key': key},
    html('span.symbol', icon(symbol)), html('p', html('b', title), ' ', text), html('time.muted', timeMs && ago(timeMs)))));
}

function interruptionEntry(gap) {
  const before = chain.tenures.findLast(tenure => factsOf(tenure).timeMs <= gap.began_ms);
  const entry = {key: `gap ${gap.began_ms}`, symbol: 'warning', timeMs: gap.began_ms, height: (before?.first_height ?? 0) + 0.5, text: describeInterruption(gap)};
  return gap.missing_signers || gap.isStall ? {...entry, kind: 'stopped', title: 'Outage.'} : {...entry, kind: 'pending', title: 'Pause.'};
}

// Only the newest tenures are read.
const hasAllItsTenures = ({blocks}) => chain.tenures.some(tenure => tenure.first_height === 1 || tenure.base_height < blocks[0].height);

function tenureEntry(tenure) {
  const entry = {key: tenure.first_height, height: tenure.first_height, timeMs: factsOf(tenure).timeMs};
  const producer = producerLink(tenure.producer);
  const began = handOff(tenure);
  if (began) {
    const text = [began.from ? producerLink(began.from) : 'A producer', ` ${began.failure}. `, producer, began.from === tenure.producer ? ' went on at block ' : ' took over at block ',
      blockLink(tenure.first_height), began.gapMs ? `, ${duration(began.gapMs)} after the last.` : '.',
      !began.from && began.before && [' The signers have not told this gateway who failed; ', producerLink(began.before), ' made the block before.']];
    return {...entry, kind: 'handoff', symbol: 'handoff', title: 'Hand-off.', text};
  }
  const base = tenure.base_height === undefined ? 'a base block' : ['base block ', link(`base/${tenure.turn.base}`, number(tenure.base_height))];
  const how = tenure.cause === 'switched' ? [' went on after a change of ', link('signers', 'the signers'), ' or ', link('settings', 'the settings'), ',']
    : inRing(tenure) ? ' stood in' : [tenure.turn.attempt ? ' stood in for the winner of ' : ' won ', base, tenure.orphaned && ', which is now orphaned,'];
  return {...entry, kind: 'election', symbol: 'star', title: 'Tenure.', text: [producer, how, ' and began at block ', blockLink(tenure.first_height), '.']};
}

function reorgEntry({blocks, tenures, adopter, fastBlocks, transfers}) {
  const held = counted(fastBlocks, 'fast block') + (transfers ? ` and ${counted(transfers, 'transfer')}` : '');
  const outcome = tenures.length === 0 ? 'It had made no fast blocks.'
    : adopter ? [producerLink(adopter.producer), ` adopted its ${held}, unchanged.`]
      : `Its ${held} stay confirmed, and the next tenure must adopt them.`;
  const before = tenures.at(-1) ?? chain.tenures.findLast(tenure => tenure.base_height <= blocks.at(-1).height);
  return {
    key: blocks[0].hash, kind: 'orphaned', symbol: 'fork', title: 'Reorg.', height: (before?.last_height ?? 0) + 0.25,
    timeMs: (adopter && factsOf(adopter).timeMs) ?? blocks.at(-1).time_ms,
    text: [`A fork of ${counted(blocks.length, 'base block')} lost. `, outcome],
  };
}
