// Pays in one request, as the shipped clients do: with tags, singly or in batches, and with the proof in the reply.
// It also floods a gateway when it is asked to. Like the witness, it writes down all that it is told.
'use strict'
const assert = require('node:assert/strict')
const { randomBytes, randomInt } = require('node:crypto')
const { readBundle, readReceipt } = require('./proofs')
const { SAVED, call, devAccount, parse, sign, sleep, until } = require('./wire')

// Other loads must leave these devnet accounts alone.
const [FIRST_ACCOUNT, WALLETS, FLOODERS] = [9000, 4, 6]
// A client with under 16 transfers pending is not refused for a flood of others'.
const MOST_AT_ONCE = 6
const FLOOD_BATCH = 250

class Cashier {
  notes = []
  // A devnet's gateways trust this machine to name its clients, so each payer has an address of its own.
  #payers = Array.from({ length: WALLETS + FLOODERS }, (_, i) => ({ ...devAccount(FIRST_ACCOUNT + i), address: `10.0.${i}.1`, signed: [], taken: 0 }))
  #stopping = false
  #running

  constructor({ chain_id, gateways }, fee) {
    Object.assign(this, { chainID: chain_id, gateways, fee })
    this.#running = Promise.all(this.#payers.slice(0, WALLETS).map((payer) => this.#pay(payer)))
  }

  stop() {
    this.#stopping = true
    return this.#running
  }

  #sign = (payer, nonce) => sign(this.chainID, payer, { to: this.#payers[0].key, nonce, fee: this.fee, tag: randomBytes(8).toString('hex') })

  // Every payment has a twin at another gateway, which differs from it only in its tag.
  async #pay(payer) {
    for (let nonce = 0, count; !this.#stopping; nonce += count) {
      count = randomInt(2) ? 1 : randomInt(2, MOST_AT_ONCE + 1)
      await Promise.all([0, 1].map((side) => this.#settle(payer, Array.from({ length: count }, (_, i) => this.#sign(payer, nonce + i)), nonce + side)))
    }
  }

  async #settle(payer, open, via) {
    for (; open.length > 0; await sleep(200)) {
      const results = await this.#submit(payer, this.gateways[via++ % this.gateways.length], open, '?wait=confirmed&timeout=2s&proof=true')
      if (results.some((result) => result.code === 'overloaded')) this.notes.push({ crowdedOut: payer.address })
      open = open.filter((_, i) => !SAVED.includes(results[i].status) && !isForGood(results[i]))
    }
  }

  // #submit gives a result for each transfer, even if the whole request was refused.
  async #submit(payer, gateway, transfers, query = '') {
    const [route, body] = transfers.length === 1 ? ['', { transfer: transfers[0].raw }] : ['/batch', { transfers: transfers.map((t) => t.raw) }]
    const { status, headers, json } = await call(`${gateway}/v1/transfers${route}${query}`, { body, client: payer.address, timeoutMs: 3000 })
    const results = json.results ?? transfers.map(() => json)
    const confirmed = transfers.flatMap(({ raw }, i) => (SAVED.includes(results[i].status) ? [{ raw, height: results[i].height, hash: results[i].block_hash }] : []))
    const proved = json.receipt ? [readReceipt(json.receipt)] : json.bundle ? readBundle(json.bundle) : []
    if (confirmed.length + proved.length > 0) this.notes.push({ confirmed, proved, receipt: json.receipt })
    for (const [i, result] of results.entries()) if (isForGood(result)) this.notes.push({ refused: transfers[i].raw, why: result.reason ?? result.code })
    const shed = results.filter((result) => result.code === 'overloaded')
    if (shed.length > 0) this.notes.push({ shed: shed.length, status, retry: shed.every((result) => result.retry), after: headers.get('Retry-After') })
    return results
  }

  // flood offers a gateway all that it takes while a scene is played, and waits until all that it took is paid.
  // Nothing that was taken is sent again, unless the scene makes the gateway forget.
  async flood(gateway, scene, { forgets = false } = {}) {
    const [flooders, from] = [this.#payers.slice(WALLETS), this.notes.length]
    let over = false
    const offering = flooders.map(async (payer) => {
      for (; !over; await sleep(100)) await this.#offer(payer, gateway)
    })
    await until('the flood to be refused', () => this.notes.slice(from).some((note) => note.shed))
    await scene()
    over = true
    await Promise.all(offering)
    await Promise.all(flooders.map((payer) => until('all that a gateway took from a flood to be paid', async () => {
      const { nonce } = (await call(`${gateway}/v1/accounts/${payer.key}`, { timeoutMs: 2000 })).json
      if (forgets && nonce < payer.taken) await this.#submit(payer, gateway, payer.signed.slice(nonce, Math.min(nonce + FLOOD_BATCH, payer.taken)))
      return nonce >= payer.taken
    })))
  }

  async #offer(payer, gateway) {
    while (payer.signed.length < payer.taken + FLOOD_BATCH) payer.signed.push(this.#sign(payer, payer.signed.length))
    const results = await this.#submit(payer, gateway, payer.signed.slice(payer.taken))
    const firstRefused = results.findIndex((result) => !['pending', ...SAVED].includes(result.status))
    const taken = payer.signed.slice(payer.taken).slice(0, firstRefused < 0 ? results.length : firstRefused)
    if (taken.length > 0) this.notes.push({ taken: taken.map((t) => t.id) })
    payer.taken += taken.length
  }
}

const isForGood = (result) => result.status === 'rejected' || result.retry === false

function checkNote(note, chainID, chain, { heights, nonces }) {
  const said = () => JSON.stringify({ ...note, receipt: undefined }).slice(0, 2000)
  const demand = (holds, promise) => holds || assert.fail(`${promise}: ${said()}`)
  for (const { raw, height, hash } of note.confirmed ?? []) {
    demand(heights.get(parse(chainID, raw).id) === height && chain[height].hash === hash, 'P1: these bytes are not where they were confirmed')
  }
  for (const { raw, height, hash, index } of note.proved ?? []) {
    demand(chain[height]?.hash === hash && chain[height].transfers[index] === raw, 'a proof in a reply is not of the chain')
    demand(note.confirmed.some((told) => told.raw === raw), 'a proof in a reply is of another payment')
  }
  if (note.refused) {
    const { id, from, nonce } = parse(chainID, note.refused)
    demand(!heights.has(id) && nonces.get(from) > nonce && note.why === 'nonce_used', 'P5: wrongly refused for good')
  }
  if (note.shed) demand(note.retry && (note.status === 200 || (note.status === 429 && note.after > 0)), 'a refusal for load does not say to come back')
  if (note.taken) demand(note.taken.every((id) => heights.has(id)), 'a transfer that was taken was never paid')
  demand(!note.crowdedOut, 'a small wallet was refused for load')
}

// checkPayments throws if an answer was wrong, or if doctored notes would have passed.
function checkPayments(notes, chainID, chain, replayed) {
  for (const note of notes) checkNote(note, chainID, chain, replayed)

  const [single, batch] = [notes.find((note) => note.receipt), notes.find((note) => note.proved?.length > 1)]
  const twin = notes.find((note) => note.refused).refused
  const doctored = [
    [/P1/, { confirmed: [{ ...single.confirmed[0], raw: twin }] }],
    [/not of the chain/, { ...batch, proved: [{ ...batch.proved[0], hash: 'rival' }] }],
    [/another payment/, { ...single, proved: batch.proved }],
    [/P5/, { refused: single.confirmed[0].raw, why: 'nonce_used' }],
    [/come back/, { shed: 1, retry: true, status: 429, after: null }],
    [/never paid/, { taken: [parse(chainID, twin).id] }],
  ]
  for (const [promise, note] of doctored) assert.throws(() => checkNote(note, chainID, chain, replayed), promise)

  const total = (amount) => notes.reduce((sum, note) => sum + (amount(note) ?? 0), 0)
  return {
    proofs_in_replies: total((note) => note.proved?.length), twins_refused: total((note) => note.refused && 1),
    taken_in_floods: total((note) => note.taken?.length), refused_for_load: total((note) => note.shed),
  }
}

module.exports = { Cashier, checkPayments }
