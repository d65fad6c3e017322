// A third opinion, beside the nodes' and the audit's: a few wallets that write down all they are told,
// and a check of those notes against the chain that the gateways end up with.
'use strict'
const assert = require('node:assert/strict')
const { checkPayments } = require('./cashier')
const { checkHistory } = require('./historian')
const { Refs } = require('./refs')
const { NETWORK_ACCOUNT, SAVED, call, currencyOf, devAccount, parse, sign, sleep, until } = require('./wire')

const ACCOUNTS = 12 // the first devnet accounts, which other loads must leave alone

class Witness {
  // Each note is one answer. A reader waits for each answer before it asks again.
  notes = []
  #accounts = Array.from({ length: ACCOUNTS }, (_, i) => devAccount(i))
  keys = this.#accounts.map((account) => account.key)
  #stopping = false
  #running

  // Of each two rivals, one offers the first of the fees, and the other the last.
  constructor({ chain_id, gateways }, fees) {
    Object.assign(this, { chainID: chain_id, gateways, fees })
    this.#running = Promise.all([
      ...this.#accounts.map((_, i) => this.#pay(i)),
      ...gateways.map((gateway) => this.#read(`only ${gateway}, with no token`, () => gateway, false)),
      ...gateways.map((_, i) => this.#read(`rover ${i}`, (n) => gateways[(i + n) % gateways.length], true)),
      ...gateways.map((_, i) => this.#read(`rover ${i}, taking old answers`, (n) => gateways[(i + n) % gateways.length], true, '?allow_stale=true')),
    ])
  }

  stop() {
    this.#stopping = true
    return this.#running
  }

  // Every payment is a double spend: two transfers with one nonce, at two gateways.
  async #pay(i) {
    for (let nonce = 0; !this.#stopping; nonce++) {
      const to = this.#accounts[(i + nonce) % ACCOUNTS].key
      const rivals = [1, 2].map((amount) => sign(this.chainID, this.#accounts[i], { to, amount, nonce, fee: this.fees.at(1 - amount) }))
      await Promise.all(rivals.map((transfer, side) => this.#send(transfer, i + nonce + side)))
    }
  }

  async #send({ id, raw }, via) {
    for (; ; await sleep(200)) {
      const gateway = this.gateways[via++ % this.gateways.length]
      const { json, token } = await call(`${gateway}/v1/transfers?wait=confirmed&timeout=2s`, { body: { transfer: raw }, timeoutMs: 3000 })
      if (SAVED.includes(json.status)) return this.notes.push({ saved: id, raw, token, height: json.height, hash: json.block_hash, time: json.time_ms, heard: performance.now() })
      if (json.status === 'rejected' || json.retry === false) return this.notes.push({ refused: id, raw, why: json.reason ?? json.code })
      if (json.code === 'fee_too_low') this.notes.push({ underpriced: raw, needed: json.needed })
    }
  }

  async #read(reader, pick, keepsToken, query = '') {
    for (let n = 0, token; !this.#stopping; n++, await sleep(10)) {
      const account = n % 2 ? [...this.keys, NETWORK_ACCOUNT][(n >> 1) % (ACCOUNTS + 1)] : undefined
      const asked = performance.now()
      const reply = await call(pick(n) + (account ? `/v1/accounts/${account}` : '/v1/status') + query, { token, timeoutMs: 1500 })
      if (!reply.ok) continue
      if (keepsToken) token = reply.token
      const { height, hash, balance, nonce, final_height: final } = reply.json
      const age = query && /^height=\d+, age_ms=(\d+)$/.exec(reply.headers.get('Quillway-Stale'))
      this.notes.push({ reader, keepsToken, account, height, hash, balance, nonce, final, asked, ...(age && { ageMs: Number(age[1]) + 1 }) })
    }
  }
}

async function fetchChain(gateway, top) {
  const chain = []
  for (let height = 0; height <= top; height++) {
    const reply = await call(`${gateway}/v1/blocks/${height}?transfers=true`)
    assert(reply.ok, `P5: ${gateway} has lost block ${height}: ${reply.text}`)
    const { hash, parent, producer, status, time_ms: time, certificate, signed, transfers } = reply.json
    chain.push({ hash, parent, producer, status, time, signed, signers: certificate.signers, transfers: transfers ?? [] })
  }
  return chain
}

// sets are the replies of /v1/signers, one for each epoch, with that epoch's min_fee.
const setAt = (sets, height) => sets[sets.at(-1).switches.filter((s) => s.height < height).length]

function checkChains(chains, sets) {
  for (const chain of chains) {
    for (let height = 1; height < chain.length; height++) {
      const block = chain[height]
      assert.equal(block.parent, chain[height - 1].hash, `P2: block ${height} does not follow the one before`)
      assert.equal(block.hash, chains[0][height].hash, `P3: gateways differ at block ${height}`)
      assert.deepEqual(block.transfers, chains[0][height].transfers, `P3: gateways differ in block ${height}`)
      const { signers, total_weight } = setAt(sets, height)
      const weight = [...new Set(block.signers)].reduce((sum, i) => sum + signers[i].weight, 0)
      assert(10 * weight >= 7 * total_weight, `P4: block ${height} has ${weight} of ${total_weight}`)
    }
  }
}

// replay follows the witness's own accounts, and the network's. It gives each transfer's height, and their state after each block.
function replay(chainID, chain, sets, opening) {
  const own = Array.from({ length: ACCOUNTS }, (_, i) => devAccount(i).key)
  const balances = new Map([...own.map((key) => [key, opening]), [NETWORK_ACCOUNT, 0n]])
  const nonces = new Map()
  const refs = new Refs()
  const heights = new Map()
  const states = chain.map((block, height) => {
    const minFee = BigInt(setAt(sets, height).min_fee)
    for (const t of block.transfers.map((raw) => parse(chainID, raw))) {
      const nonce = nonces.get(t.from) ?? 0
      refs.take(t, nonce, height)
      nonces.set(t.from, nonce + 1)
      heights.set(t.id, height)
      if (currencyOf(t.from) > 0) continue // books.js has the other currencies' prices
      assert(t.fee >= minFee, `${t.id} paid less than the least fee of block ${height}`)
      balances.set(NETWORK_ACCOUNT, balances.get(NETWORK_ACCOUNT) + minFee)
      if (balances.has(t.from)) balances.set(t.from, balances.get(t.from) - t.amount - t.fee)
      if (balances.has(t.to)) balances.set(t.to, balances.get(t.to) + t.amount)
    }
    refs.endBlock(height)
    return new Map([...balances.keys()].map((key) => [key, { balance: String(balances.get(key)), nonce: nonces.get(key) ?? 0 }]))
  })
  return { heights, states, nonces, prices: sets.map((set) => set.min_fee) }
}

function checkNotes(notes, chainID, chain, { heights, states, nonces, prices }) {
  const shown = new Map()
  for (const note of notes) {
    const said = JSON.stringify(note)
    if (note.hash) assert.equal(chain[note.height]?.hash, note.hash, `P3: another block was shown: ${said}`)
    if (note.saved) assert.equal(heights.get(note.saved), note.height, `P1: not where it was confirmed: ${said}`)
    if (note.saved) assert.equal(chain[note.height].status, 'final', `P2: it never became final: ${said}`)
    if (note.saved) assert.equal(chain[note.height].time, note.time, `a confirmation has the wrong time: ${said}`)
    if (note.underpriced) assert(prices.includes(note.needed) && parse(chainID, note.underpriced).fee < BigInt(note.needed), `a wrong price: ${said}`)
    if (note.refused) {
      const { from, nonce } = parse(chainID, note.raw)
      assert(!heights.has(note.refused) && nonces.get(from) > nonce && note.why === 'nonce_used', `P5: wrongly refused for good: ${said}`)
    }
    if (note.account) assert.deepEqual({ balance: note.balance, nonce: note.nonce }, states[note.height]?.get(note.account), `P5: a wrong balance: ${said}`)
    if (note.reader) {
      const before = shown.get(note.reader) ?? { height: 0, final: 0 }
      assert(note.height >= before.height, `P3: an older state than block ${before.height}: ${said}`)
      assert(!note.keepsToken || !(note.final < before.final), `P2: final block ${before.final} was taken back: ${said}`)
      shown.set(note.reader, { height: note.height, final: note.final ?? before.final })
    }
  }
}

// checkRecency throws if a read lacked a block that had been confirmed before it was sent, or 2.5 s before that if it had a
// token. An old answer that was asked for may be as old as it says. It also throws if it would miss such a read.
function checkRecency(notes) {
  const saved = notes.filter((note) => note.saved) // in the order in which they were heard
  const isStale = (read) => read.asked - saved.find((note) => note.height > read.height)?.heard > Math.max(read.keepsToken ? 2500 : 0, read.ageMs ?? 0)
  for (const keepsToken of [false, true]) {
    const reads = notes.filter((note) => note.reader && note.keepsToken === keepsToken)
    assert.equal(reads.find(isStale), undefined, 'P5: an old answer')
    assert(isStale({ ...reads.at(-1), height: 0 }), 'a doctored read passed')
  }
}

// check throws if a promise was broken, or if doctored notes would have passed.
async function check({ notes, chainID, gateways }, history, payments, sets, opening) {
  const top = Math.max(...(await Promise.all(gateways.map(async (gateway) => (await call(`${gateway}/v1/status`)).json.height))))
  for (const gateway of gateways) await until(`${gateway} to have block ${top}`, async () => (await call(`${gateway}/v1/status`)).json.height >= top)
  const chains = await Promise.all(gateways.map((gateway) => fetchChain(gateway, top)))
  checkChains(chains, sets)
  const replayed = replay(chainID, chains[0], sets, opening)
  checkNotes(notes, chainID, chains[0], replayed)

  const saved = notes.find((note) => note.saved)
  const status = notes.findLast((note) => note.keepsToken && note.final > 0)
  const doctored = [
    [/P1/, { ...saved, saved: 'lost' }],
    [/P2/, { ...status, height: top, hash: undefined, final: 0 }],
    [/P3: another/, { ...status, hash: 'rival' }],
    [/P3: an older/, notes.find((note) => note.reader)],
    [/P5: a wrong/, { ...notes.findLast((note) => note.account), balance: '-1' }],
    [/P5: wrongly/, { ...notes.find((note) => note.refused), refused: saved.saved }],
  ]
  for (const [promise, note] of doctored) assert.throws(() => checkNotes([...notes, note], chainID, chains[0], replayed), promise)
  assert.throws(() => checkChains([chains[0].with(1, { ...chains[0][1], signers: [0] })], sets), /P4/)

  const count = (kind) => notes.filter((note) => note[kind]).length
  return {
    blocks: top, transfers: replayed.heights.size, double_spends: count('saved'), underpriced: count('underpriced'), reads: count('reader'), old_answers: count('ageMs'),
    ...checkHistory(history, chains[0]), ...checkPayments(payments, chainID, chains[0], replayed),
  }
}

module.exports = { ACCOUNTS, Witness, check, checkRecency, fetchChain }
