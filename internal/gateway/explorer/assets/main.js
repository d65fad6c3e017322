// Chooses the page that the address names, and draws it again whenever the chain has been read.

import {basePage, blockPage, blocksPage} from './blocks.js';
import {currenciesPage} from './currencies.js';
import {html, show} from './dom.js';
import {networkBadge, notice, troubles} from './health.js';
import {livePage} from './live.js';
import {Problem, chain, follow, get} from './network.js';
import {empty, fitTables, link, linked, sentence, short, untrusted} from './parts.js';
import {passForm, passNote} from './pass.js';
import {referencePage} from './reference.js';
import {settingsPage} from './settings.js';
import {evidencePage, signersPage} from './signers.js';
import {accountPage, transferPage} from './transfers.js';
import {turnsPage} from './turns.js';

// A page is called with the rest of its path, its query, and once (see visit).
const PAGES = new Map([
  ['', livePage], ['blocks', blocksPage], ['block', blockPage], ['base', basePage], ['transfer', transferPage],
  ['account', accountPage], ['currencies', currenciesPage], ['signers', signersPage], ['settings', settingsPage],
  ['evidence', evidencePage], ['turns', turnsPage], ['api', referencePage], ['search', searchPage],
]);
const HEALTH_MS = 500;
const SHORTEST_ID = 8;
const REFINE_MS = 500; // for which a page stays up while another filter or part of it is fetched
const WRAPPING = /^[\s"'`<(\p{Pi}\p{Pf}\p{Cf}]+|[\s"'`>).,;\p{Pi}\p{Pf}\p{Cf}]+$/gu; // what comes with text that is copied from JSON or a message

const main = document.querySelector('main');
let current;

// visit begins a stay at one address. Its once fetches what cannot change a single time.
function visit() {
  const [path, query] = location.hash.replace(/^#\/?/, '').split('?');
  const [name, subject = ''] = path.split('/');
  const fetched = new Map();
  const once = async (key, fetch) => {
    if (!fetched.has(key)) fetched.set(key, await fetch());
    return fetched.get(key);
  };
  const stay = {path, name, draw: () => (PAGES.get(name) ?? missingPage)(subject, new URLSearchParams(query), once)};
  // While a gateway hangs, the last page must not pass for the answer to this one.
  const clear = () => stay === current && !stay.shown && show(main, html('section.card', html('p.muted.asking', 'Asking the gateway…')));
  const isRefined = current?.path === path;
  current = stay;
  if (isRefined) {
    setTimeout(clear, REFINE_MS);
  } else {
    clear();
    scrollTo(0, 0);
  }
  for (const tab of document.querySelectorAll('nav a')) {
    tab.ariaCurrent = [`#/${name}`, `#/${name}s`].includes(tab.hash) ? 'page' : null;
  }
  drawPage();
}

async function drawPage() {
  const stay = current;
  if (stay.drawing || !(chain.status || stay.name === 'api')) return;
  stay.drawing = true;
  let content;
  try {
    content = await stay.draw();
    stay.drawn = true;
  } catch (problem) {
    if (!(problem instanceof Problem)) throw problem;
    if (stay.drawn && problem.code === 'unreachable') return; // the notice above says that it is old
    content = html('section.card', problem.wantsPass ? passForm(problem) : empty(problem.retry ? 'Not available right now' : stay.name === 'transfer' && problem.code === 'not_found' ? 'Not known here' : 'Not found', sentence(problem.message)));
  } finally {
    stay.drawing = false;
  }
  if (stay !== current) return;
  stay.shown = true;
  show(main, html('div.page', {'data-key': stay.path}, content));
  fitTables();
  drawHealth();
}

function missingPage() {
  throw new Problem({code: 'not_found', detail: 'the explorer has no such page'});
}

async function searchPage(_, query) {
  const stay = current;
  const text = (query.get('q') ?? '').trim();
  const path = await find(text.toLowerCase().replace(WRAPPING, ''));
  if (!path) {
    return html('section.card', empty('Nothing matches', untrusted(text),
      " is not a block's height, an address, a signer's or producer's name, or the id of a transfer that this gateway knows. ",
      'A shortened id finds only what this tab has shown.'));
  }
  if (stay === current) location.replace(`#/${path}`);
  return [];
}

async function find(name) {
  const text = name.replace(/^(#|0x)/, '').replace(/[\s,\p{Cf}]/gu, ''); // numbers are grouped, and long ids are broken across lines
  if (text === '') return undefined;
  if (/^\d{1,15}$/.test(text)) return await findShortened(text, '') ?? `block/${text}`; // one id in 43 begins with eight digits
  if (/…|\.\.\./.test(text)) return findShortened(...text.split(/…|\.\.\./));
  if (text.startsWith('qw1')) return `account/${encodeURIComponent(text)}`;
  const {signers} = await get('v1/signers');
  const [producer] = [...chain.names].find(([, called]) => called.toLowerCase() === name) ?? [];
  if (producer) return `account/${producer}`;
  if (signers.some(signer => signer.name.toLowerCase().includes(name))) return `signers?${new URLSearchParams({q: name})}`;
  if (signers.some(signer => signer.key === text)) return `signers?q=${text}`;
  return /^[0-9a-f]{64}$/.test(text) ? findHash(text) : findShortened(text, '', signers);
}

// findShortened takes the start and the end of an id, as tables print them. It finds nothing if two things fit.
async function findShortened(start, end, signers) {
  if (start.length + end.length < SHORTEST_ID) return undefined;
  const known = [
    ...[...linked].map(path => [path.split('/')[1], path]),
    ...[...chain.blocks.values()].flatMap(block => [[block.hash, `block/${block.height}`], [block.producer, `account/${block.producer}`]]),
    ...chain.base.map(({hash}) => [hash, `base/${hash}`]),
    ...(signers ?? (await get('v1/signers')).signers).map(({key}) => [key, `signers?q=${key}`]),
  ];
  const found = new Map(known.filter(([id]) => id.startsWith(start) && id.endsWith(end)));
  return found.size === 1 ? found.values().next().value : undefined;
}

// Ids, hashes and keys all look alike, and any key is an account, so an unused one is no match.
async function findHash(hash) {
  const block = [...chain.blocks.values()].find(block => block.hash === hash);
  if (block) return `block/${block.height}`;
  if (chain.base.some(block => block.hash === hash)) return `base/${hash}`;
  const account = await get(`v1/accounts/${hash}`).catch(problem => {
    if (!problem.wantsPass) throw problem; // a customer's pass may yet read a transfer with this id
  });
  if (account && (account.balance !== '0' || account.nonce > 0)) return `account/${hash}`;
  try {
    return `transfer/${(await get(`v1/transfers/${hash}`)).id}`;
  } catch (problem) {
    if (problem.code !== 'not_found') throw problem;
    return undefined;
  }
}

// drawHealth does not wait for the gateway, whose silence may be the trouble.
function drawHealth() {
  const all = troubles();
  show(document.getElementById('alarms'), all.map(notice));
  show(document.getElementById('network'), networkBadge(all[0]));
  document.title = [all[0]?.word, main.querySelector('h1')?.firstChild.textContent.trim(), 'Quillway'].filter(Boolean).join(' · ');
}

function drawAll() {
  const {status} = chain;
  drawHealth();
  show(document.querySelector('footer'), status && html('p.muted',
    'Chain ', html('code', {title: status.chain_id}, short(status.chain_id)), ", as this gateway tells it. A receipt needs nobody's word: see the ", link('api', 'API'), '. ', passNote()));
  drawPage();
}

document.getElementById('search').onsubmit = event => {
  event.preventDefault();
  const query = new URLSearchParams(new FormData(event.target));
  if (query.get('q').trim()) location.hash = `#/search?${query}`;
};

const root = document.documentElement;
root.dataset.theme = localStorage.getItem('theme') ?? '';
document.getElementById('theme').onclick = () => {
  const dark = root.dataset.theme ? root.dataset.theme === 'dark' : matchMedia('(prefers-color-scheme: dark)').matches;
  root.dataset.theme = dark ? 'light' : 'dark';
  localStorage.setItem('theme', root.dataset.theme);
};

addEventListener('hashchange', visit);
addEventListener('resize', fitTables);
visit();
follow(drawAll);
setInterval(drawHealth, HEALTH_MS);
