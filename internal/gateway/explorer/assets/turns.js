// The page that shows whose turns fail, and whose complaints end them.

import {html} from './dom.js';
import {chain, factsOf, get} from './network.js';
import {ago, badge, card, date, empty, heading, number, producerLink, short, table, untrusted} from './parts.js';
import {FAILURES, describeInterruption, excuse, withStalls} from './story.js';

const LATEST = 30;
const HABIT = 3;
const WAKING_MS = 3000; // in which a gateway that was paused catches up

const describe = cause => FAILURES[cause] ?? 'lost its turn, for no cause that was seen';
const listed = items => html('span.actions', items);

function gatewayName(key) {
  const name = chain.settings?.gateways.find(gateway => gateway.key === key)?.name;
  return html('span', {title: key}, name ? untrusted(name) : html('code', short(key)));
}

function causesOf(handOffs) {
  const counts = [...Map.groupBy(handOffs, handOff => describe(handOff.cause))].sort((a, b) => b[1].length - a[1].length);
  return counts.map(([cause, all]) => `${cause} (${all.length})`).join(', ');
}

// when goes by the chain for a hand-off that the gateway saw only as it woke.
function when({turn, time_ms: seenMs}, interruptions) {
  if (!interruptions.some(gap => !gap.missing_signers && gap.began_ms <= seenMs && seenMs <= gap.ended_ms + WAKING_MS)) return ago(seenMs);
  const opened = chain.tenures.find(tenure => tenure.turn.rung === turn.rung && tenure.turn.attempt === turn.attempt);
  return opened && factsOf(opened).timeMs ? ago(factsOf(opened).timeMs) : 'during a pause';
}

const interruptionsCard = interruptions => interruptions.length > 0 && card('Outages and pauses', undefined, html('div.interruptions', table(interruptions, gap => gap.began_ms,
  ['When', gap => ago(gap.began_ms)],
  ['What happened', describeInterruption, 'sentence'])));

export async function turnsPage() {
  const {hand_offs: handOffs, producers, gateways, interruptions = [], since_ms: sinceMs} = await get('v1/hand-offs');
  const lostBy = ({key}) => handOffs.filter(handOff => handOff.producer === key && !handOff.unconfirmed && !excuse(handOff));
  const failuresOf = producer => lostBy(producer).filter(handOff => !handOff.again).length;
  const alone = ({key}) => handOffs.filter(handOff => handOff.gateways.length === 1 && handOff.gateways[0] === key);
  const suspect = member => member.suspect && [' ', badge('orphaned', 'suspect')];
  const about = `Since ${date(sinceMs)}, as this gateway saw it and as signers with over 30% of the weight told it. Nothing proves it, so compare with other gateways.`;
  if (handOffs.length === 0) return [heading('Failed turns', about), interruptionsCard(withStalls(interruptions)), html('section.card', empty('None on record', 'A gateway keeps this record for an hour, and loses it when it restarts.'))];
  return [
    heading('Failed turns', about),
    interruptionsCard(withStalls(interruptions)),
    card('Producers', undefined,
      html('p.note.muted', 'A suspect has failed at least three times, and more than all the others together. Turns in which it was silent or passed over within 30 s are one failure. ',
        'The signers can replace it if it is a standing producer.'),
      html('div.failing', table(producers.filter(producer => lostBy(producer).length > 0), producer => producer.key,
        ['Producer', producer => [producerLink(producer.key), failuresOf(producer) >= HABIT && suspect(producer)]],
        ['Failures', producer => number(failuresOf(producer)), 'right'],
        ['Turns lost', producer => number(lostBy(producer).length), 'right'],
        ['Why', producer => causesOf(lostBy(producer)), 'wide']))),
    gateways.length > 0 && card('Gateways that complained', undefined,
      html('p.note.muted', 'A suspect has complained of several producers when no other gateway did. It is overloaded, has a bad link, or lies. The signers can unlist it.'),
      html('div.complaining', table(gateways, gateway => gateway.key,
        ['Gateway', gateway => [gatewayName(gateway.key), suspect(gateway)]],
        ['Turns ended', gateway => number(gateway.turns), 'right'],
        ['Alone', gateway => number(alone(gateway).length), 'right'],
        ['Alone, of', gateway => listed([...new Set(alone(gateway).map(handOff => handOff.producer))].map(producerLink)), 'wide']))),
    card('Latest hand-offs', undefined, table(handOffs.slice(0, LATEST), ({turn}) => `${turn.rung} ${turn.base} ${turn.attempt}`,
      ['When', handOff => when(handOff, interruptions)],
      ['Producer', handOff => (handOff.unconfirmed ? html('span.muted', 'Not known') : producerLink(handOff.producer))],
      ['What happened', handOff => excuse(handOff) ?? (handOff.unconfirmed ? 'too few signers told this gateway' : describe(handOff.cause))],
      ['Complaints from', handOff => listed(handOff.gateways.map(gatewayName)), 'wide'])),
  ];
}
