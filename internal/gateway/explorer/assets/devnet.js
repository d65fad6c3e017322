// What only a devnet offers: paying from its well-known accounts, and setting off faults.

import {keyOf} from './address.js';
import {html} from './dom.js';
import {chain, get, heldPass, holdPass, post} from './network.js';
import {fromHex, icon, sentence, toHex, toast} from './parts.js';

const MAX_MEMO_BYTES = 64;
const TAGGED_PAYMENT = 0x81;
const TAG_BYTES = 8;
const ED25519_PKCS8_PREFIX = '302e020100300506032b657004220420'; // WebCrypto takes no bare seed
const FOLLOWER = 9_000_000_000; // the number of the key that every private devnet lists
const PASS_LIFE_MS = 86_400_000;

const BEGUN = {
  silence: 'The producer has gone silent. Watch the signers pass its turn on.',
  reorg: 'A heavier fork has replaced the top of the base chain. Watch it adopt the fast blocks.',
};

const dialog = document.getElementById('payment');
const form = dialog.querySelector('form');
const utf8 = text => new TextEncoder().encode(text);

export function controls() {
  return html('div.actions.controls',
    html('button', {id: 'silence', onclick: () => inject('silence')}, icon('mute'), 'Silence the producer'),
    html('button', {id: 'reorg', onclick: () => inject('reorg')}, icon('fork'), 'Set off a reorg'),
    html('button.primary', {id: 'pay', onclick: () => dialog.showModal()}, icon('send'), 'Send a payment'));
}

async function inject(fault) {
  try {
    await post(`v1/devnet/${fault}`);
    toast(BEGUN[fault]);
  } catch (problem) {
    toast(sentence(problem.message));
  }
}

form.elements.cancel.onclick = () => dialog.close();

form.onsubmit = async event => {
  event.preventDefault();
  const {send, problem} = form.elements;
  send.disabled = true;
  problem.value = '';
  try {
    const {id} = await post('v1/transfers', {transfer: await sign(Object.fromEntries(new FormData(form)))});
    dialog.close();
    location.hash = `#/transfer/${id}`;
  } catch (error) {
    problem.value = sentence(error.message);
  } finally {
    send.disabled = false;
  }
};

// sign makes a transfer as docs/reference/formats.md describes it.
async function sign({from, to, amount, memo}) {
  if (chain.settings.private && !heldPass()) holdPass(await followersPass());
  if (utf8(memo).length > MAX_MEMO_BYTES) throw new Error(`the memo is longer than ${MAX_MEMO_BYTES} bytes`);
  const sender = await devAccount(from);
  const {nonce} = await get(`v1/accounts/${sender.key}`);
  const body = [
    integer(TAGGED_PAYMENT, 1), sender.key, await receiver(to.trim().toLowerCase()),
    integer(amount, 8), integer(chain.settings.min_fee, 8), integer(nonce, 8), integer(0, 8),
    integer(utf8(memo).length, 1), toHex(utf8(memo)), toHex(crypto.getRandomValues(new Uint8Array(TAG_BYTES))),
  ].join('');
  return signed('transfer', body, sender);
}

// followersPass makes a wide pass for a plain key whose keys have never changed.
export async function followersPass() {
  const follower = await devAccount(FOLLOWER);
  return signed('pass', [follower.key, integer(Date.now() + PASS_LIFE_MS, 8), integer(0, 4), integer(1, 1), integer(0, 4), integer(0, 1)].join(''), follower);
}

const integer = (value, bytes) => BigInt(value).toString(16).padStart(2 * bytes, '0');

async function signed(kind, body, {secret}) {
  const message = fromHex(toHex(utf8(`quillway/${kind}/v1`)) + chain.status.chain_id + body);
  return body + toHex(new Uint8Array(await crypto.subtle.sign('Ed25519', secret, message)));
}

async function devAccount(index) {
  if (!crypto.subtle) throw new Error('the browser signs only on pages from localhost or over HTTPS');
  const seed = new Uint8Array(await crypto.subtle.digest('SHA-256', utf8(`quillway/dev/${BigInt(index)}`)));
  const secret = await crypto.subtle.importKey('pkcs8', fromHex(ED25519_PKCS8_PREFIX + toHex(seed)), 'Ed25519', true, ['sign']);
  const {x} = await crypto.subtle.exportKey('jwk', secret);
  return {secret, key: toHex(Array.from(atob(x.replaceAll('-', '+').replaceAll('_', '/')), letter => letter.charCodeAt(0)))};
}

async function receiver(text) {
  if (/^\d{1,12}$/.test(text)) return (await devAccount(text)).key;
  await get(`v1/accounts/${encodeURIComponent(text)}`); // the gateway checks the checksum
  return text.startsWith('qw1') ? keyOf(text) : text;
}
