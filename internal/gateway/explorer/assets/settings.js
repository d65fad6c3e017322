// The page of the network's settings.

import {html} from './dom.js';
import {chain} from './network.js';
import {blockLink, card, copyable, duration, empty, facts, heading, link, money, number, short, stat, table, untrusted} from './parts.js';

export function settingsPage() {
  const {settings} = chain;
  const [first] = settings.currencies;
  return [
    heading('Settings', 'The rules that this network has chosen. Only 70% of signer weight can change them.'),
    html('div.stats',
      stat('Currencies', link('currencies', number(settings.currencies.length)), 'each with its own prices'),
      stat('Least fee', money(first.min_fee, first), first.code ? `for a transfer in ${first.code}` : 'for each transfer'),
      stat('Block interval', duration(settings.block_interval_ms), `with ${duration(settings.slack_ms)} of slack`),
      stat('Largest block', number(settings.max_block_bytes), 'bytes of transfers'),
      stat('Rule version', number(settings.rule_version), `this gateway knows up to ${chain.status.newest_rule_version}`)),
    card('Standing producers', html('span.muted', 'Next in line after each winner, without bidding'), members(settings.standing)),
    card('Listed gateways', html('span.muted', 'Served first; their backlog ends a turn'),
      settings.gateways.length === 0 ? empty('None', 'No gateway is listed.') : members(settings.gateways,
        ['Promised a second', member => number(settings.gateway_rates[settings.gateways.indexOf(member)]), 'right'])),
    ...settings.rule_version < 2 ? [] : [card('Keepers', html('span.muted', `Signers drop a block once ${settings.copies || 'all'} of these have archived it`),
      settings.keepers.length === 0 ? empty('None', 'Signers keep every block.') : members(settings.keepers))],
    settings.private && card('Followers', html('span.muted', 'They read everything, as the members do'),
      settings.followers ? table(settings.followers, key => key, ['Key', key => copyable(key), 'sentence']) : empty('None', 'Only members read everything.')),
    html('section.card', facts(
      ['Who can read', settings.private ? 'Private: each customer reads only her own account' : 'Open: anyone reads everything'],
      ['In force since', settings.since_height > 1 ? ['the switch in block ', blockLink(settings.since_height - 1)] : 'the genesis'],
      ['This gateway runs', untrusted(chain.status.version)])),
  ];
}

const members = (list, ...more) => table(list, member => member.key,
  ['Name', member => untrusted(member.name), 'clipped'],
  ['Key', member => html('code', {title: member.key}, short(member.key))],
  ['Address', member => untrusted(member.address), 'wide'], ...more);
