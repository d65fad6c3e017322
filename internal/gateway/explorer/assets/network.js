// Talks to the gateway, and keeps what is known of the recent chain.

const BASE_HEIGHTS = 20;
const TENURES = 60;
const BLOCKS = 240;
const MAX_PAGE = 1000; // of blocks
const RECORD_MS = 1000; // between readings of the hand-offs
const TIMEOUT_MS = 15_000;
const QUIET_MS = 1000; // a base block with no anchor brings no event, and nor does an alarm
const GAP_MS = 10_000; // between readings, as when a browser has slowed a hidden tab
const SILENCE_MS = 15_000; // after which a stream counts as broken, since a browser never notices that by itself
const REST_MS = 200; // between readings, however fast events come

// A Problem is a refusal by the gateway, or a failure to reach it.
export class Problem extends Error {
  constructor({code, detail, retry}) {
    super(detail);
    Object.assign(this, {code, retry, wantsPass: code === 'needs_pass' || code === 'not_yours'});
  }
}

// Behind a load balancer each reply may be from another gateway. The read token keeps any of them
// from showing an older state than the last.
let seen = '';
const TOKEN_FORM = /^[0-9a-f]{16}-([1-9a-f][0-9a-f]{0,31})?$/;
const staleAnswers = new WeakSet(); // those that too few signers vouched for
let gatewayNowMs; // by its clock, at its last reply, since the reader's may be wrong

// A token is a height and a base work. Replies overtake each other, so keep the greater of each.
function remember(token) {
  if (!TOKEN_FORM.test(token)) return; // every other gateway would refuse it, or it would outrank newer ones
  const greater = (a = '', b = '') => (a.length > b.length || (a.length === b.length && a > b) ? a : b);
  const ours = seen.split('-');
  seen = token.split('-').map((part, i) => greater(part, ours[i])).join('-');
}

// In an outage a gateway refuses reads of the present. The explorer has to show the outage, so it takes old answers, and says so.
const evenIfOld = path => (path.startsWith('v1/') && !/^v1\/(genesis|devnet)/.test(path) ? `${path}${path.includes('?') ? '&' : '?'}allow_stale=true` : path);

// A private network shows accounts and transfers only to a pass. It stays in this tab, and is put in no address.
export const heldPass = () => sessionStorage.getItem('pass');
export const holdPass = pass => (pass ? sessionStorage.setItem('pass', pass) : sessionStorage.removeItem('pass'));

export const get = (path, token = seen) => request(evenIfOld(path), {}, token);
export const post = (path, body = {}) => request(path, {method: 'POST', body: JSON.stringify(body)});

export const getFile = path => request(path, {}, seen, reply => reply.blob());

async function request(path, options, token = seen, read = reply => reply.json()) {
  const headers = {'Quillway-Seen': token, ...heldPass() && {'Quillway-Pass': heldPass()}};
  let reply, body;
  try {
    reply = await fetch(path, {...options, headers, signal: AbortSignal.timeout(TIMEOUT_MS)});
    body = await (reply.ok ? read(reply) : reply.json());
  } catch {
    throw new Problem({code: 'unreachable', detail: 'the gateway does not answer', retry: true});
  }
  gatewayNowMs = Date.parse(reply.headers.get('Date')) || Date.now();
  if (!reply.ok) throw new Problem(body);
  if (reply.headers.has('Quillway-Stale')) staleAnswers.add(body);
  if (reply.headers.has('Quillway-Seen')) remember(reply.headers.get('Quillway-Seen'));
  return body;
}

// chain is what every page may read. Its status is absent until the first reading.
export const chain = {
  genesis: undefined,
  status: undefined, // as of the blocks below
  heard: undefined, // the newest status, the age that its tip had then, and whether it was stale
  asked: undefined, // since when the reading that is under way has had no reply
  settings: undefined,
  names: new Map(), // of the producers that are or were standing ones, by key
  base: [], // lowest first, of every fork
  baseAgeMs: 0, // of the newest base block, at the last reading
  tenures: [], // oldest first
  failed: new Map(), // the hand-off that opened each rung, as far as the gateway remembers
  interruptions: [], // outages, and the gateway's own pauses, newest first
  signers: undefined, // the set in force, once one of them has been missing
  blocks: new Map(), // by height, lowest first. A block never changes, but its status does: see statusOf.
  problem: undefined, // why the last reading failed
};

export function statusOf(height) {
  if (height <= chain.status.final_height) return 'final';
  return height <= chain.status.anchored_height ? 'anchored' : 'confirmed';
}

export const recentBlocks = count => [...chain.blocks.values()].slice(-count);

// answered passes on a reply to a reading, and starts the wait for the next one afresh.
function answered(reply) {
  chain.asked &&= performance.now();
  return reply;
}

async function read() {
  chain.asked = performance.now();
  chain.genesis ??= await get('v1/genesis').then(answered);
  const status = await readStatus().then(answered);
  hear(status);
  if (chain.status && chain.status.chain_id !== status.chain_id) location.reload();
  try {
    await readRecent(status);
  } finally {
    chain.status = status; // its alarms matter most when nothing else can be read
  }
}

// A gateway that has halted, or that now serves another chain, may never reach the token. Only with no token does it say so.
async function readStatus() {
  try {
    return await get('v1/status');
  } catch (problem) {
    if (problem.code !== 'behind' && problem.code !== 'halted') throw problem;
    const status = await get('v1/status', '');
    if (status.halted || (chain.status && chain.status.chain_id !== status.chain_id)) return status;
    throw problem; // it only lags
  }
}

// hear dates the first tip that the page sees by the block's own time, so that an outage shows at
// once; and later ones by when they came, since a producer's clock may lag. After a long gap it does
// not know when a tip came, and goes by the block's time again.
function hear(status) {
  const [before, now] = [chain.heard, performance.now()];
  const newMs = before && now - before.atMs < GAP_MS ? now : now - Math.max(0, gatewayNowMs - status.time_ms);
  const cameMs = before?.status.height === status.height ? before.cameMs : newMs;
  chain.heard = {status, cameMs, atMs: now, tipAgeMs: now - cameMs, stale: staleAnswers.has(status)};
}

async function readSettings(epoch, height) {
  if (chain.settings?.epoch === epoch) return;
  chain.settings = {...await get(`v1/settings?height=${height}`).then(answered), epoch};
  for (const {key, name} of [...chain.genesis.settings.standing, ...chain.settings.standing]) chain.names.set(key, name);
}

async function readSigners({signer_epoch: epoch, missing_signers: missing}) {
  if (missing && chain.signers?.epoch !== epoch) chain.signers = {...await get('v1/signers').then(answered), epoch};
}

let recordReadAt = -Infinity;

async function readHandOffs() {
  if (performance.now() - recordReadAt < RECORD_MS) return;
  const {hand_offs: handOffs, interruptions = []} = await get('v1/hand-offs').then(answered);
  [chain.interruptions, recordReadAt] = [interruptions, performance.now()];
  chain.failed = new Map(handOffs.filter(handOff => !handOff.unconfirmed || handOff.missing_signers).map(handOff => [handOff.turn.rung, handOff]));
}

// wholeForks leaves out a lost fork once its start is below the heights that were read. The rest would pass for a shallower one.
function wholeForks(blocks) {
  const kept = new Map();
  for (const block of blocks) if (!block.orphaned || kept.has(block.parent)) kept.set(block.hash, block);
  return [...kept.values()];
}

async function readRecent(status) {
  const top = status.halted ? status.final_height : status.height;
  const missing = Math.min(BLOCKS, top - (recentBlocks(1)[0]?.height ?? -1));
  const before = top + 1;
  const [base, {tenures}, {blocks}] = await Promise.all([
    get(`v1/base?limit=${BASE_HEIGHTS}`).then(answered),
    get(`v1/tenures?limit=${TENURES}&before=${before}`).then(answered),
    missing > 0 ? get(`v1/blocks?limit=${missing}&before=${before}`).then(answered) : {blocks: []},
    readSettings(status.signer_epoch, before),
    readSigners(status).catch(() => {}), // the notice of an outage must not wait for the names
    readHandOffs(),
  ]);
  chain.base = wholeForks(base.blocks);
  chain.baseAgeMs = gatewayNowMs - (base.blocks.findLast(block => !block.orphaned)?.time_ms ?? gatewayNowMs);
  chain.tenures = tenures.reverse();
  for (const block of blocks.reverse()) chain.blocks.set(block.height, block);
  chain.blocks = new Map([...chain.blocks].slice(-BLOCKS));
  keepFacts();
}

// With quick blocks, chain.blocks spans only seconds. So what the story says of older ones is kept by tenure.
let facts = new Map();
let learning;

// factsOf returns what is known of a tenure: when it began, how long after the block before, and an orphaned one's transfers.
export const factsOf = tenure => facts.get(tenure.first_height) ?? {};

// keepFacts asks for one thing at a time, so that no reading waits for it.
function keepFacts() {
  facts = new Map(chain.tenures.map(tenure => [tenure.first_height, factsOf(tenure)]));
  learning ??= learnAll().catch(() => sleep(QUIET_MS)).finally(() => { learning = undefined; });
}

async function learnAll() {
  for (const tenure of chain.tenures.toReversed()) await learn(tenure, factsOf(tenure));
}

async function learn({first_height: first, last_height: last, orphaned}, known) {
  if (known.timeMs === undefined) {
    const [before, opening] = await blocksBetween(first - 1, first);
    Object.assign(known, {timeMs: opening.time_ms, gapMs: first > 1 && opening.time_ms - before.time_ms, before: first > 1 && before.producer});
  }
  while (orphaned && (known.counted ?? 0) < last) {
    const low = (known.counted ?? first - 1) + 1;
    const blocks = await blocksBetween(low, Math.min(last, low + MAX_PAGE - 1));
    known.transfers = blocks.reduce((total, block) => total + block.transfer_count, known.transfers ?? 0);
    known.counted = blocks.at(-1).height;
  }
}

async function blocksBetween(low, high) {
  if (chain.blocks.has(low) && chain.blocks.has(high)) {
    const held = [...chain.blocks.values()].filter(({height}) => low <= height && height <= high);
    if (held.length === high - low + 1) return held;
  }
  const {blocks} = await get(`v1/blocks?limit=${high - low + 1}&before=${high + 1}`);
  if (blocks.length !== high - low + 1) throw new Problem({code: 'not_found', detail: 'this gateway lacks some of those blocks'});
  return blocks.reverse();
}

// follow reads the chain for ever, and calls changed after each reading. Events only say when to
// read, so one that is lost costs a second and can never leave the picture wrong.
export async function follow(changed) {
  let events, wake, heardAt;
  const hear = () => { heardAt = performance.now(); wake(); };
  for (;;) {
    const woken = new Promise(resolve => { wake = resolve; });
    // A hidden tab still reads, since its title must stay true. But a browser has only six connections to a host, for all its tabs.
    if (document.hidden || performance.now() - heardAt > SILENCE_MS) events?.close();
    if (!document.hidden && (!events || events.readyState === EventSource.CLOSED)) [events, heardAt] = [listen(hear), performance.now()];
    chain.problem = await read().catch(problem => problem);
    chain.asked = undefined;
    changed();
    await sleep(REST_MS);
    await Promise.race([woken, sleep(QUIET_MS)]);
  }
}

function listen(wake) {
  const events = new EventSource(evenIfOld('v1/events'));
  for (const name of ['block', 'anchor', 'final', 'reorg']) events.addEventListener(name, wake);
  return events;
}

const sleep = ms => new Promise(resolve => setTimeout(resolve, ms));
