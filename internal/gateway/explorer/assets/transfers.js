// The pages of a transfer and of an account.

import {addressOf} from './address.js';
import {html} from './dom.js';
import {chain, get, getFile, heldPass, statusOf} from './network.js';
import {
  FINAL_DEPTH, accountLink, badge, blockLink, card, copyable, counted, currencyOf, date, duration, empty, facts, fromHex, heading, icon, link, memo, money,
  number, pager, producerName, raw, sentence, stamp, stat, table, toHex, toast, untrusted,
} from './parts.js';
import {heldStill} from './still.js';

const PAGE = 25;
const CANCELLED = toHex(new TextEncoder().encode('cancelled')); // with which the memo of such a close begins
const REJECTIONS = {
  expired: 'It expired.',
  nonce_used: 'Another transfer used its nonce.',
  ref_used: 'Another transfer paid or closed its ref.',
  lapsed: 'It was signed too long ago for the ledger to know that its ref is unused.',
  fenced: 'It has a tag, and its sender now uses refs.',
  keys_changed: "The account's keys have changed since it was signed.",
  wrong_keys: "It is signed with keys that are not the account's.",
};

// A payment needs no label. For each other kind: its badge's colour, its name, and what it does.
const KINDS = {
  freeze: ['handoff', 'Freeze', "From the next block on, the receiver's owner cannot send."],
  unfreeze: ['final', 'Unfreeze', "From the next block on, the receiver's owner can send again."],
  admit: ['final', 'Admission', "From the next block on, the receiver's owner can send, unless it has been frozen or seized."],
  bulk: ['anchored', 'Bulk', 'It signs for many payments, and moves nothing itself. Each row follows it in its block, as a transfer of its own.'],
  skipped: ['orphaned', 'Skipped', 'A row of a bulk transfer that was not paid. Its sender paid only the fee.'],
  rekey: ['anchored', 'New keys', "From the next block on, the receiver has the keys that its master approved here."],
  seize: ['orphaned', 'Seizure', "The seizer sends it from a frozen account, in the owner's place."],
  hold: ['anchored', 'Hold', 'The money waits in a pocket for its takers. What is left at the deadline goes back to the sender.'],
  take: ['final', 'Take', "The pocket's takers pay its payee."],
  cancel: ['handoff', 'Cancelled', "The pocket's takers send the money back to its home. It is no deposit."],
  return: ['handoff', 'Refund', "The pocket's deadline has passed, so all that is left goes back to its home. It is no deposit."],
  exchange: ['final', 'Exchange', 'One of two transfers from pockets, which their block has side by side. Neither can happen alone.'],
};

const kindOf = ({kind, refund}) => KINDS[refund && kind !== 'return' ? 'cancel' : kind];
const kindBadge = transfer => kindOf(transfer) !== undefined && badge(...kindOf(transfer).slice(0, 2));
const amountCell = (transfer, amount) => html('span.amount', kindBadge(transfer), amount);

const idColumn = ['Transfer', transfer => link(`transfer/${transfer.id}`, html('code', transfer.id.slice(0, 8), html('span.wide', `…${transfer.id.slice(-6)}`)))];
const memoColumn = ['Memo', transfer => memo(transfer.memo), 'wide.clipped'];

export function transferTable(transfers) {
  return table(transfers, transfer => transfer.id, idColumn,
    ['From', transfer => accountLink(transfer.from_address), 'wide'],
    ['To', transfer => accountLink(transfer.to_address), 'wide'],
    ['From, to', transfer => html('span.stacked', accountLink(transfer.from_address), accountLink(transfer.to_address)), 'narrow'],
    memoColumn,
    ['Amount', transfer => amountCell(transfer, html('span', money(transfer.amount, transfer.currency))), 'right']);
}

// progress shows how far a transfer or a block has come.
export function progress({status, height, depth, waiting_for: waitingFor}) {
  const steps = [
    ['confirmed', status === 'pending' ? `Not saved yet; waiting for: ${waitingFor ?? 'block'}` : ['Saved in block ', blockLink(height)]],
    ['anchored', depth > 0 ? 'Written into the base chain' : 'Waiting for a base block'],
    ['final', depth >= FINAL_DEPTH ? `${number(depth)} base blocks deep` : `${depth} of ${FINAL_DEPTH} base blocks deep`],
  ];
  const reached = steps.findIndex(([name]) => name === status);
  return html('ol.card.progress', steps.map(([name, note], i) => html(`li.${name}.${i <= reached ? 'reached' : ''}`,
    html('span.symbol', i <= reached && icon('check')), html('p', html('b', name), html('span.muted', note)))));
}

// validUntil reads the signed bytes, since a number in JSON is rounded above 2^53.
const validUntil = hex => `0x${hex.slice(2 * 89, 2 * 97)}`;

// receiptButton keeps a pass out of its address, which a reader may copy and send on.
function receiptButton({id}) {
  const target = {href: `v1/transfers/${id}/receipt`, download: 'receipt.json'};
  const save = file => {
    const href = URL.createObjectURL(file);
    html('a', {...target, href}).click();
    URL.revokeObjectURL(href);
  };
  const onclick = () => getFile(target.href).then(save, problem => toast(sentence(problem.message)));
  return heldPass() ? html('button', {onclick, id: 'receipt'}, 'Download receipt') : html('a.button', target, 'Download receipt');
}

const party = address => copyable(address, link(`account/${address}`, html('code', address)));

// totalOf adds up the rows of a bulk transfer, which follow its optional fields and the rest of its head.
function totalOf({transfer, rows, deadline_ms: deadline, generation}) {
  const bytes = new DataView(fromHex(transfer).buffer);
  let [at, total] = [122 + (deadline ? 8 : 0) + (generation ? 4 : 0) + 62, 0n];
  for (let row = 0; row < rows; row++) {
    const memoLength = bytes.getUint8(at + 40);
    total += bytes.getBigUint64(at + 32);
    at += 41 + (memoLength & 0x7f) + (memoLength & 0x80 ? 16 : 0);
  }
  return total;
}

const bulkFacts = transfer => [
  ['Rows', number(transfer.rows), transfer.skipped > 0 && `, of which ${number(transfer.skipped)} went unpaid`],
  ['Total of its rows', html('b', money(totalOf(transfer), transfer.currency))],
];

const keyFacts = ({new_generation: generation, new_spender: spender, new_master: master}) => [
  ['Change', `Number ${number(generation)} of its keys`],
  ['Spender', describePolicy(spender, addressOf)],
  ['Master', master ? describePolicy(master, addressOf) : 'Stays as it was'],
];

async function whyRejected({reason, winner}, once) {
  const rival = winner && await once('winner', () => get(`v1/transfers/${winner}`)).catch(() => undefined);
  if (!rival) return REJECTIONS[reason];
  if (!rival.close) return 'Another transfer paid its ref.';
  return rival.memo.startsWith(CANCELLED) ? 'It was cancelled.' : ['Its ref was closed: ', memo(rival.memo), '.'];
}

export async function transferPage(id, _, once) {
  const transfer = await get(`v1/transfers/${encodeURIComponent(id)}`);
  const receipt = transfer.height && receiptButton(transfer);
  return [
    heading(['Transfer ', badge(transfer.status)], copyable(transfer.id), receipt),
    transfer.status === 'rejected'
      ? html('div.notice.orphaned', icon('warning'), html('p', html('b', 'It can never be confirmed. '), await whyRejected(transfer, once),
        transfer.winner && [' ', link(`transfer/${transfer.winner}`, 'See that transfer.')]))
      : progress(transfer),
    card('Details', undefined, facts(
      ['Kind', transfer.kind in KINDS ? [kindBadge(transfer), ` ${kindOf(transfer)[2]}`] : transfer.close ? 'A close. It pays nothing, and proves that its ref will never be paid.' : 'Payment'],
      ...transfer.kind === 'bulk' ? bulkFacts(transfer) : [['Amount', html('b', money(transfer.amount, transfer.currency))]],
      transfer.time_ms && ['Time', date(transfer.time_ms)],
      ['From', party(transfer.from_address)],
      ['To', party(transfer.to_address)],
      ...transfer.kind === 'rekey' ? keyFacts(transfer) : [],
      transfer.hold_seconds && ['Held for', `${number(transfer.hold_seconds)} s`],
      ['Memo', memo(transfer.memo)],
      ['Fee', money(transfer.fee, transfer.currency), transfer.kind === 'bulk' && ' for each row'],
      transfer.ref && ['Ref', copyable(transfer.ref)],
      ['Nonce', number(transfer.nonce), transfer.since && [', which was its sender’s after block ', blockLink(transfer.since)]],
      transfer.deadline_ms && ['Deadline', date(transfer.deadline_ms)],
      ['Valid until', transfer.valid_until ? `Block ${number(validUntil(transfer.transfer))}` : 'No limit'],
      transfer.height && ['Block', blockLink(transfer.height), `, at position ${number(transfer.index)}`],
    ), raw('The signed transfer, in hex', transfer.transfer)),
  ];
}

export async function accountPage(given, query, once) {
  const address = encodeURIComponent(given.toLowerCase());
  const filter = query.get('memo') ?? '';
  const search = new URLSearchParams({limit: PAGE, cursor: query.get('cursor') ?? ''});
  if (filter) search.set('memo', toHex(new TextEncoder().encode(filter)));
  const [account, history] = await Promise.all([
    get(`v1/accounts/${address}`),
    get(`v1/accounts/${address}/transfers?${search}`).catch(problem => ({transfers: [], problem})),
  ]);
  const currency = currencyOf(account.currency);
  const terms = account.deadline && await once('terms', () => termsOf(address)).catch(() => undefined);
  const kept = await once('rows', () => ({}));
  const rows = historyTable(address, history, filter, kept);
  if (kept.rows === history.transfers) kept.cursor = history.next_cursor;
  const at = parameters => `account/${address}?${new URLSearchParams(parameters)}`;
  const onsubmit = event => {
    event.preventDefault();
    location.hash = `#/${at(new FormData(event.target))}`;
  };
  return [
    heading([account.deadline ? 'Pocket ' : 'Account ', chain.names.has(address) && badge('anchored', untrusted(producerName(address))), roleBadge(address, currency)], copyable(address)),
    account.frozen && html('div.notice.handoff', icon('warning'),
      html('p', html('b', 'This account is frozen. '), `Its owner cannot send${currency.closed ? ', perhaps because it has yet to be admitted' : ''}. It can still be paid, and the seizer of ${currency.code} may take what it holds.`)),
    html('div.stats',
      stat('Balance', money(account.balance, currency), ['after block ', blockLink(account.height)], 'balance'),
      account.deadline && stat('Deadline', `Block ${number(account.deadline)}`, pocketState(account)),
      stat('Nonce', number(account.nonce), 'one for each transfer sent, and for each row of a bulk one')),
    account.rekeyed && keysCard(address, !filter && !query.get('cursor') ? history.transfers : []),
    account.deadline && card('Terms', undefined, facts(
      ['Deadline', deadlineOf(account)],
      terms && ['Home', party(addressOf(terms.home)), html('p.muted', 'It funds the pocket, and gets back what is left.')],
      terms && ['Payee', party(addressOf(terms.payee))],
      terms && ['Takers', describePolicy(terms.pocket.slice(2 * 65))])), // after the home, the payee and the pocket's number
    card('History',
      html('div.actions',
        html('form', {onsubmit}, html('input', {name: 'memo', type: 'search', value: filter, placeholder: 'Exact memo', 'aria-label': 'Filter by memo'})),
        pager(['Newest', query.has('cursor') && at({memo: filter})], ['Older', kept.cursor && at({memo: filter, cursor: kept.cursor})])),
      rows,
      html('p.note.muted', 'The rows are transfers only. A balance also holds what the genesis gave the account, any supply that it got as an issuer, ',
        "and any fees that it got as a producer or as the network's account.")),
  ];
}

// keysCard takes the newest transfers, since no route gives an account's keys.
function keysCard(address, newest) {
  const change = newest.find(transfer => transfer.kind === 'rekey' && [transfer.to, transfer.to_address].includes(address));
  return card('Keys', change && link(`transfer/${change.id}`, 'The last change'),
    change ? facts(...keyFacts(change)) : html('p.note.muted', 'Its keys have changed, so its address no longer names them. The last row marked "New keys" in its history does.'));
}

// termsOf returns a transfer that carries a pocket's terms. Every hold and take does.
async function termsOf(address) {
  return (await get(`v1/accounts/${address}/transfers?limit=${PAGE}`)).transfers.find(transfer => transfer.pocket);
}

// describePolicy reads how many keys are needed, how many there are, and those keys.
function describePolicy(policy, name = key => key) {
  const [needed, keys] = [fromHex(policy)[0], policy.slice(2 * 2).match(/.{64}/g)];
  return [`${needed} of ${counted(keys.length, 'key')}`, keys.map(key => html('p', copyable(name(key))))];
}

function deadlineOf({deadline, height}) {
  if (deadline <= height) return ['Block ', blockLink(deadline), ', which has passed'];
  const leftMs = (deadline - height) * chain.status.block_interval_ms;
  return `Block ${number(deadline)}: in about ${duration(leftMs)}, or later if blocks come late`;
}

function pocketState({frozen, height, deadline, balance}) {
  if (frozen) return 'frozen, so it cannot be taken or refunded';
  if (height < deadline) return 'open to its takers until then';
  return balance === '0' ? 'passed, and nothing is left' : 'passed, so the rest is on its way home';
}

function roleBadge(address, currency) {
  const role = ['issuer', 'freezer', 'seizer'].find(role => address === currency[role] || address === currency[`${role}_address`]);
  return role && badge('anchored', `${currency.code} ${role}`);
}

function historyTable(address, {transfers, problem, next_cursor: more}, filter, kept) {
  if (transfers.length === 0) kept.rows = transfers;
  if (problem) return empty('Not available here', problem.message);
  if (transfers.length === 0 && filter) {
    return empty('No match for that memo', more ? 'An older transfer may have it.' : 'A memo must match exactly. Clear the filter to see all its transfers.');
  }
  if (transfers.length === 0) return empty('No transfers', more ? 'There may be older ones.' : 'Those that it sends or receives appear here once confirmed.');
  const sent = transfer => address === transfer.from || address === transfer.from_address;
  const sign = transfer => (transfer.from === transfer.to ? '±' : sent(transfer) ? '−' : '+');
  const amount = transfer => amountCell(transfer,
    transfer.amount !== '0' && html(sent(transfer) || transfer.refund ? 'span' : 'span.gain', sign(transfer), money(transfer.amount, transfer.currency)));
  const fee = transfer => sent(transfer) && transfer.fee !== '0' && `−${money(transfer.fee, transfer.currency)}`; // only the sender pays it
  const status = transfer => badge(kept.rows === transfers ? transfer.status : statusOf(transfer.height));
  const ahead = ([shown]) => transfers[0].height > shown.height && counted(transfers[0].height - shown.height, 'block');
  return heldStill(kept, transfers, rows => table(rows, transfer => transfer.id,
    ['Time', transfer => link(`transfer/${transfer.id}`, stamp(transfer.time_ms))],
    [...idColumn, 'wide'],
    ['Status', status, 'wide'],
    ['Block', transfer => blockLink(transfer.height), 'wide'],
    ['With', transfer => html('span.stacked', accountLink(sent(transfer) ? transfer.to_address : transfer.from_address), html('span.narrow', status(transfer)))],
    memoColumn,
    ['Amount', transfer => html('span.stacked', amount(transfer), fee(transfer) && html('span.narrow.muted', `fee ${fee(transfer)}`)), 'right'],
    ['Fee', transfer => fee(transfer) || html('span.muted', '–'), 'right.wide']), ahead);
}
