// Says in words whether all is well, on every page.

import {html} from './dom.js';
import {chain} from './network.js';
import {QUORUM, duration, icon, link, number, sentence, sum, untrusted} from './parts.js';

const LATE_MS = 3000; // beyond the block interval; about what a hand-off takes
const SILENT_MS = 3000; // that the gateway may take to answer
const NAMED = 5; // of the signers that are missing
const PATIENT_BASE_INTERVALS = 6; // by chance, so many pass with no base block once in 400 blocks

// troubles returns what is wrong, the worst first. Each has a word for the badge and the page's title.
export function troubles() {
  const {heard, asked, problem} = chain;
  const silent = asked !== undefined && performance.now() - asked > SILENT_MS;
  const unheard = silent ? 'the gateway does not answer' : problem?.message;
  const status = heard?.status;
  const stopped = isStopped();
  const trouble = (kind, word, title, text) => ({kind, word, title, text});
  return [
    status?.halted && trouble('orphaned', 'Halted', 'This gateway has halted.', 'It serves only what is final. Do not act on anything newer.'),
    ...(status?.alarms ?? []).map(alarm => trouble('orphaned', 'Alarm', `Alarm: ${alarm.kind.replaceAll('_', ' ')}.`, sentence(alarm.detail))),
    unheard && trouble('handoff', 'Not live', 'Not live.', `${sentence(unheard)} What you see may be old. This page keeps trying.`),
    stopped && trouble('orphaned', 'Outage', 'Outage: no payment is being confirmed here.',
      [`The last block, ${number(status.height)}, came ${duration(heard.tipAgeMs)} ago. What was confirmed stays confirmed. `, absentees(status)]),
    status?.cut_off && trouble('orphaned', 'Cut off', 'This gateway is cut off.', 'It cannot reach the chain, which may have gone on without it. Try another gateway.'),
    heard?.stale && !status.halted && trouble('handoff', 'Stale', 'What you see may be old.',
      `Too few signers vouch that block ${number(status.height)} is the newest, so balances may have changed, and transfers may be missing.`),
    status?.base_lags && trouble('handoff', 'Behind', 'This gateway is behind the base chain.', 'Payments may be anchored or final already, though it does not show them so. Try another gateway.'),
    status && chain.baseAgeMs > PATIENT_BASE_INTERVALS * chain.genesis.base.interval_ms + LATE_MS && trouble('handoff', 'Not final', 'Finality has stopped.',
      `The last base block came ${duration(chain.baseAgeMs)} ago. Confirmed payments stay confirmed, but none becomes anchored or final until more come.`),
    status && isLate(status.backlog_ms) && trouble('handoff', 'Backlog', 'Backlog: wallets are waiting.',
      `${stopped ? 'The' : 'Blocks are flowing, but the'} oldest payment at this gateway has waited ${duration(status.backlog_ms)}.`),
  ].filter(Boolean);
}

function absentees({missing_signers: missing, signer_epoch: epoch}) {
  const absent = chain.signers?.epoch === epoch ? chain.signers.signers.filter(signer => missing?.includes(signer.index)) : [];
  const missingWeight = absent.length > 0 ? sum(absent, signer => signer.weight) / chain.signers.total_weight : 0;
  if (absent.length === (missing?.length ?? 0) && 1 - missingWeight >= QUORUM) return ['This gateway hears enough signers, so the producers may be down. ', link('turns', 'See their turns.')];
  const names = absent.sort((a, b) => b.weight - a.weight).slice(0, NAMED).map(signer => signer.name || signer.key.slice(0, 8));
  const more = absent.length > NAMED ? ` and ${absent.length - NAMED} more` : '';
  return [names.length > 0 && ['Missing: ', untrusted(names.join(', ')), `${more}. `], link('signers', 'See the signers.')];
}

const isLate = ms => !chain.heard.status.halted && ms > chain.heard.status.block_interval_ms + LATE_MS;
export const isStopped = () => Boolean(chain.heard) && isLate(chain.heard.tipAgeMs);

export const notice = ({kind, word, title, text}) => html(`div.notice.${kind}`, {'data-key': word}, icon('warning'), html('p', html('b', title), ' ', text));

// networkBadge has the network's name while all is well, and otherwise the word for what is not.
export function networkBadge(worst) {
  if (worst) return html(`span.badge.pulse.${worst.kind}`, worst.word);
  return chain.heard && html('span.badge.pulse.final', untrusted(chain.genesis.name));
}
