// Issues an open and a closed currency, pays from shared keys, and freezes and seizes from a thief who races it.
// Like the witness, it writes down all that it is told. Its check holds those notes to a replay of the whole state.
'use strict'
const assert = require('node:assert/strict')
const { opener } = require('./books')
const { readReceipt } = require('./proofs')
const { KIND, SAVED, call, currencyOf, devAccount, parse, policyAccount, sign, until } = require('./wire')

// Other loads must leave this devnet account alone. The keys of policies have no money of their own.
const PATRON = 9100
const FIRST_HOLDER = 7_000_000
const [MIN_FEE, RESERVE, SUPPLY] = [20, 500, 1_000_000_000]
const CURRENCIES = [{ number: 1, code: 'MXN', closed: false }, { number: 2, code: 'PHP', closed: true }]
const PATIENCE_MS = 120_000

class Treasurer {
  notes = []
  robbed = [] // the accounts that it has left frozen
  #holders = FIRST_HOLDER
  #supply = SUPPLY
  #turns = 0
  #nonces = new Map()
  #stopping = false
  #running

  constructor({ chain_id, gateways }) {
    Object.assign(this, { chainID: chain_id, gateways })
    this.currencies = CURRENCIES.map(({ number, ...terms }) => ({
      number, ...terms, issuer: this.#open(number, 2, 3), freezer: this.#open(number, 1, 2), seizer: this.#open(number, 2, 2), treasury: this.#open(number, 3, 5),
    }))
  }

  #open = (currency, needed, keys) => policyAccount(currency, needed, Array.from({ length: keys }, () => devAccount(this.#holders++)))
  #gateway = () => this.gateways[this.#turns++ % this.gateways.length]

  // listing gives the flags of `settings propose` that list the currencies. The closed one leaves seizures to its issuer.
  listing() {
    const terms = this.currencies.map(({ code, closed, issuer, freezer, seizer }) =>
      `${code},decimals=0,min-fee=${MIN_FEE},reserve=${RESERVE},supply=${SUPPLY},issuer=${issuer.key},freezer=${freezer.key},${closed ? 'closed=yes' : `seizer=${seizer.key}`}`)
    return ['USD,decimals=0', ...terms].flatMap((text) => ['--currency', text])
  }

  // rise gives those that raise each supply once more.
  rise() {
    this.#supply += SUPPLY
    return this.currencies.flatMap(({ code }) => ['--currency', `${code},supply=${this.#supply}`])
  }

  // start plays rounds in each currency until stop, and at least one.
  start() {
    const repeat = async (round) => {
      do await round()
      while (!this.#stopping)
    }
    this.#running = Promise.all([
      repeat(() => this.#shareKeys()),
      ...this.currencies.map((currency) => this.#found(currency).then(() => repeat(() => this.#chaseThief(currency)))),
    ])
  }

  stop() {
    this.#stopping = true
    return this.#running
  }

  async #shareKeys() {
    const [patron, joint] = [devAccount(PATRON), this.#open(0, 2, 3)]
    await this.#pay(patron, { to: joint.key, amount: 1000 })
    const { token } = await this.#pay(joint, { to: patron.key, amount: 400 })
    await this.#read(joint, token)
  }

  async #found({ issuer, freezer, treasury, closed }) {
    await Promise.all([freezer, treasury].map(({ key }) => this.#pay(issuer, { to: key, amount: SUPPLY / 10 })))
    if (closed) await this.#pay(freezer, { kind: KIND.unfreeze, to: treasury.key, amount: 0 })
  }

  async #chaseThief({ number, closed, issuer, freezer, seizer, treasury }) {
    const [victim, heir] = [this.#open(number, 1, 1), this.#open(number, 1, 2)]
    const steal = (nonce, amount) => this.#settle(sign(this.chainID, victim, { to: treasury.key, amount, nonce, fee: MIN_FEE }))
    await this.#read(victim, (await this.#pay(treasury, { to: victim.key, amount: 10_000 })).token)
    if (closed) await this.#pay(freezer, { kind: KIND.admit, to: victim.key, amount: 0 })
    const racing = steal(0, 1000)
    await this.#pay(freezer, { kind: KIND.freeze, to: victim.key, amount: 0 })
    const { token } = await this.#pay(freezer, { kind: KIND.admit, to: victim.key, amount: 0 }) // which must not release it
    const { balance, nonce } = await this.#read(victim, token)
    const late = steal(nonce, 2000)
    const seizure = { kind: KIND.seize, by: closed ? issuer : seizer, to: heir.key, amount: balance - RESERVE - MIN_FEE, fee: MIN_FEE, nonce }
    const [seized] = await Promise.all([this.#pay(victim, seizure), racing, late])
    assert((await late).refused, 'D98: a frozen account has sent')
    this.robbed.push(victim)
    await Promise.all([victim, heir].map((account) => this.#read(account, seized.token)))
    this.notes.push({ circulation: await this.#ask('/v1/currencies', seized.token) })
  }

  // #pay sends one transfer to two gateways, signed by other keys at each if its policy has keys to spare.
  async #pay(from, fields) {
    const nonce = this.#nonces.get(from.key) ?? 0
    this.#nonces.set(from.key, nonce + 1)
    const copies = [0, 1].map((firstKey) => sign(this.chainID, from, { nonce, fee: MIN_FEE + 1, firstKey, ...fields }))
    const notes = await Promise.all(copies.map((copy) => this.#settle(copy)))
    for (const note of notes) assert(note.saved, `a lawful transfer was refused: ${JSON.stringify(note)}`)
    return notes[0]
  }

  async #settle({ id, raw }) {
    const note = await until(`the fate of ${raw}`, async () => {
      const { json, token } = await call(`${this.#gateway()}/v1/transfers?wait=confirmed&timeout=2s&proof=true`, { body: { transfer: raw }, timeoutMs: 3000 })
      if (SAVED.includes(json.status)) return { saved: id, token, height: json.height, hash: json.block_hash, receipt: json.receipt }
      return (json.status === 'rejected' || json.retry === false) && { refused: id, why: json.reason ?? json.code }
    }, PATIENCE_MS)
    this.notes.push(note)
    return note
  }

  #ask = (route, token) => until(`an answer to ${route}`, async () => {
    const reply = await call(this.#gateway() + route, { token, timeoutMs: 3000 })
    return reply.ok && reply.json
  }, PATIENCE_MS)

  async #read({ key }, token) {
    const { height, balance, nonce, frozen, currency } = await this.#ask(`/v1/accounts/${key}`, token)
    this.notes.push({ account: key, height, shown: { balance, nonce, frozen, currency } })
    return { balance, nonce }
  }
}

const heightOf = (note) => note.height ?? note.circulation?.height

// checkNotes gives every transfer of the chain, by its id.
function checkNotes(notes, chain, books) {
  const paid = new Map()
  for (const note of notes) assert(note.refused || heightOf(note) < chain.length, `P1: the chain ends before ${JSON.stringify(note)}`)
  chain.forEach((block, height) => {
    for (const t of books.apply(block, height === 0 || height === chain.length - 1)) paid.set(t.id, { ...t, height })
    for (const note of notes.filter((note) => heightOf(note) === height)) {
      const said = JSON.stringify(note)
      if (note.saved) assert(paid.get(note.saved)?.height === height && note.hash === block.hash, `P1: not where it was confirmed: ${said}`)
      if (note.receipt) {
        const { hash, raw } = readReceipt(note.receipt)
        assert.deepEqual([hash, parse(books.chainID, raw).id], [block.hash, note.saved], `D10: the receipt of another transfer: ${said}`)
      }
      if (note.circulation) assert.deepEqual(note.circulation.currencies, books.circulation(), `D97: a wrong circulation: ${said}`)
      if (note.account) {
        const { balance, nonce, frozen } = books.get(note.account)
        assert.deepEqual(note.shown, { balance: String(balance), nonce, frozen, currency: currencyOf(note.account) }, `D9: a wrong account: ${said}`)
      }
    }
  })
  for (const note of notes) assert(!note.refused || (!paid.has(note.refused) && note.why === 'nonce_used'), `D6: wrongly refused for good: ${JSON.stringify(note)}`)
  return [...paid.values()]
}

// checkMoney throws if a promise was broken, or if doctored notes or a doctored chain would have passed.
function checkMoney({ notes, chainID }, genesis, chain) {
  const open = opener(chainID, genesis)
  const paid = checkNotes(notes, chain, open())
  const counts = Object.fromEntries(Object.entries(KIND).map(([name, kind]) => [name, paid.filter((t) => t.policy && t.kind === kind).length]))
  assert(Object.values(counts).every((count) => count > 0), `a kind is missing: ${JSON.stringify(counts)}`)

  const { height } = paid.find((t) => t.kind === KIND.seize)
  const [start, read, { circulation }] = [chain.slice(0, height + 1), notes.find((note) => note.account), notes.find((note) => note.circulation)]
  assert.throws(() => checkNotes([{ ...read, shown: { ...read.shown, frozen: !read.shown.frozen } }], chain, open()), /D9:/)
  assert.throws(() => checkNotes([{ circulation: { ...circulation, height: 0 } }], start, open()), /D97: a wrong/)
  assert.throws(() => checkNotes([], start.with(height, { ...start[height], transfers: [] }), open()), /D73/)
  return counts
}

module.exports = { MIN_FEE, Treasurer, checkMoney }
