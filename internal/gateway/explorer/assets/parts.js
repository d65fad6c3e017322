// The small pieces that every page is made of.

import {html, svg} from './dom.js';
import {chain} from './network.js';

export const FINAL_DEPTH = 6;
export const QUORUM = 0.7;
const REFUND_MEMO = /^726566756e643a(.{64}).{32}$/; // "refund:", an id and a name's hash
const MAX_LINKED = 10_000;

// Amounts come as decimal strings, and may be too large for a Number.
export const number = value => BigInt(value).toLocaleString('en-US');

// money writes an amount of a currency's smallest unit with its decimals and its code: 1,234.50 USD. It takes the
// currency or its number. The settings may be a moment older than the amount, and lack its currency.
export function money(amount, currency) {
  const {code, decimals} = typeof currency === 'object' ? currency : currencyOf(currency);
  const unit = 10n ** BigInt(decimals);
  const fraction = decimals > 0 ? `.${String(BigInt(amount) % unit).padStart(decimals, '0')}` : '';
  return `${number(BigInt(amount) / unit)}${fraction} ${code}`.trim();
}

export const currencyOf = number => chain.settings?.currencies[number] ?? {code: `units of currency ${number}`, decimals: 0};

export const counted = (n, noun) => `${number(n)} ${noun}${n === 1 ? '' : 's'}`;
export const percent = share => `${(100 * share).toFixed(share < 0.01 ? 2 : 1)}%`;
export const sentence = text => `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
export const date = ms => new Date(ms).toLocaleString(undefined, {dateStyle: 'medium', timeStyle: 'long'});

// stamp is a date for a table, in two parts that a phone puts on two lines.
export function stamp(ms) {
  const at = new Date(ms);
  return html('time.stacked', {datetime: at.toISOString(), title: date(ms)},
    html('span', at.toLocaleDateString(undefined, {dateStyle: 'medium'})), ' ', html('span', at.toLocaleTimeString(undefined, {timeStyle: 'medium'})));
}

export function duration(ms) {
  if (ms > 0 && ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 60_000) return `${Number((ms / 1000).toFixed(ms < 10_000 ? 1 : 0))} s`;
  if (ms < 3_600_000) return `${Math.floor(ms / 60_000)} min`;
  return ms < 172_800_000 ? `${Math.floor(ms / 3_600_000)} h` : `${Math.floor(ms / 86_400_000)} days`;
}

export function ago(ms) {
  const age = Date.now() - ms;
  return age < 1000 ? 'just now' : `${duration(age - age % 1000)} ago`;
}

export const toHex = bytes => Array.from(bytes, byte => byte.toString(16).padStart(2, '0')).join('');
export const fromHex = hex => Uint8Array.from(hex.match(/../g) ?? [], pair => parseInt(pair, 16));
export const short = text => `${text.slice(0, 8)}…${text.slice(-6)}`;

// untrusted shows what a stranger wrote, so that it can neither hide nor reorder the text around it.
export const untrusted = text => html('bdi', harmless(text));
export const harmless = text => text.replace(/[\p{Cc}\p{Bidi_Control}]/gu, '\ufffd');

export function memo(hex) {
  if (!hex) return html('span.muted', '–');
  const [text, refunded] = [textOf(hex), hex.match(REFUND_MEMO)?.[1]];
  if (text !== undefined) return html('span.memo', untrusted(text));
  return refunded ? html('span.memo', 'refund of ', link(`transfer/${refunded}`, html('code', short(refunded)))) : html('code.memo', `0x${hex}`);
}

function textOf(hex) {
  try {
    const text = new TextDecoder('utf-8', {fatal: true}).decode(fromHex(hex));
    return /\p{Cc}/u.test(text) ? undefined : text;
  } catch {
    return undefined;
  }
}

const ICONS = {
  anchor: 'M8 5v9M8 5a1.5 1.5 0 1 0 0-3 1.5 1.5 0 0 0 0 3M5.5 7.5h5M2.5 9.5C3 12.5 5.5 14 8 14s5-1.5 5.5-4.5',
  check: 'm3 8.5 3.2 3.2L13 5',
  copy: 'M5.5 5.5h8v8h-8zM10.5 5.5v-3h-8v8h3',
  fork: 'M1.5 5h13M4 5c4 0 2 6.5 6.5 6.5h4',
  handoff: 'M2 5.5h11l-3-3M14 10.5H3l3 3',
  mute: 'M2 6v4h2.5L8 13V3L4.5 6zM11 6l4 4M15 6l-4 4',
  send: 'M14 2 7 9M14 2 9.5 14 7 9 2 6.5z',
  star: 'm8 2 1.8 3.9 4.2.5-3.1 2.9.8 4.2L8 11.4l-3.7 2.1.8-4.2L2 6.4l4.2-.5z',
  warning: 'M8 2 14.5 13.5h-13zM8 6.5v3M8 11.5v.1',
};

export function icon(name, place) {
  return svg('svg.icon', {viewBox: '0 0 16 16', width: 16, height: 16, 'aria-hidden': true, ...place}, svg('path', {d: ICONS[name]}));
}

// producerName is the one that the settings give, or else the start of the key. To fit in so many
// letters it loses its middle, since names often differ only at the end.
export function producerName(key, letters = 24) {
  const name = [...harmless(chain.names.get(key) || key.slice(0, 8))];
  if (name.length <= letters) return name.join('');
  return letters < 4 ? '' : [...name.slice(0, Math.floor(letters / 2)), '…', ...name.slice(1 - Math.ceil(letters / 2))].join('');
}

export function producerColour(key) {
  const founder = chain.genesis.ranking.findIndex(producer => producer.key === key);
  return `hue-${(founder >= 0 ? founder : parseInt(key.slice(0, 4), 16)) % 6}`;
}

// linked has the transfers and accounts that this tab has shown, latest last, so that search can find one by its short form.
export const linked = new Set();

export function link(path, ...text) {
  if (/^(transfer|account)\/\w+$/.test(path)) {
    linked.delete(path);
    if (linked.add(path).size > MAX_LINKED) linked.delete(linked.values().next().value);
  }
  return html('a', {href: `#/${path}`}, text);
}

export const blockLink = height => link(`block/${height}`, number(height));
// An address is known by its end, since all the policies of a currency begin alike.
export const accountLink = address => link(`account/${address}`, html('code', `qw1…${address.slice(-11)}`));
export const producerLink = key => html(`a.producer.${producerColour(key)}`, {href: `#/account/${key}`, title: key}, untrusted(producerName(key)));
export const badge = (kind, text = kind) => html(`span.badge.${kind}`, text);

let toastTimer;

export function toast(text) {
  const element = document.getElementById('toast');
  element.textContent = text;
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => { element.textContent = ''; }, 6000);
}

// copyable shows a long value in full. The clipboard is only to be had over HTTPS or on loopback.
export function copyable(text, shown = html('code', text)) {
  const onclick = () => navigator.clipboard.writeText(text).then(() => toast('Copied.'), () => toast('The browser refused to copy it.'));
  return html('span.copyable', shown, navigator.clipboard && html('button.plain', {onclick, 'aria-label': 'Copy'}, icon('copy')));
}

export function heading(title, about, ...beside) {
  return html('div.heading', html('div', html('h1', title), about && html('p.muted', about)), html('div.actions', beside));
}

export function card(title, beside, ...content) {
  return html('section.card', {'data-key': title}, html('header', html('h2', title), beside), content);
}

export const stat = (label, value, note, kind = '') => html(`div.stat.${kind}`, html('span.label', label), html('strong', value), html('span.muted', note));
export const empty = (title, ...text) => html('div.empty', html('h2', title), html('p.muted', text));
export const raw = (label, hex) => html('details.raw', html('summary', label), copyable(hex));

// facts takes pairs of a label and a value.
export function facts(...pairs) {
  return html('dl.facts', pairs.filter(Boolean).map(([label, ...value]) => html('div', html('dt', label), html('dd', value))));
}

// A column is [title, cell, classes]. The class "wide" leaves it out on a small screen, and "narrow" everywhere else.
export function table(rows, key, ...columns) {
  return html('div.table', html('table',
    html('thead', html('tr', columns.map(([title, , classes = '']) => html(`th.${classes}`, title)))),
    html('tbody', rows.map(row => html('tr', {'data-key': key(row)},
      columns.map(([title, cell, classes = '']) => html(`td.${classes}`, {'data-label': title}, cell(row))))))));
}

// fitTables folds the rows of each table that is too wide. At its edge a number would be cut off, and read as another.
export function fitTables() {
  for (const table of document.querySelectorAll('.table')) {
    table.classList.remove('folded');
    table.classList.toggle('folded', table.scrollWidth > table.clientWidth);
  }
}

// pager takes pairs of a label and a path; those with no path lead nowhere, and are left out.
export function pager(...pairs) {
  return html('div.actions', pairs.map(([label, path]) => path && html('a.button', {href: `#/${path}`}, label)));
}
