// Replays a devnet's whole state by docs/reference/formats.md: every currency, shared key, freeze and seizure.
// The headers' state roots show that it has every account right, so its sums are the chain's.
'use strict'
const assert = require('node:assert/strict')
const { Reader } = require('./proofs')
const { Refs } = require('./refs')
const { KIND, NETWORK_ACCOUNT, currencyOf, devAccount, isSignedByPolicy, marked, parse, policyAddress, sha256 } = require('./wire')

const NOBODY = '00'.repeat(32)
const ACCOUNT_BYTES = 48
const LEAF_BYTES = 8 * ACCOUNT_BYTES
const TREE_LEVELS = 28
const UNLISTED = Object.freeze({ balance: 0n, nonce: 0, frozen: false, unadmitted: false })

const feeAccount = (currency) => (currency === 0 ? NETWORK_ACCOUNT : marked(currency, Buffer.alloc(25)))
const isEmpty = ({ balance, nonce }) => balance === 0n && nonce === 0

// listedCurrencies reads tag 5 of the settings' `more`.
function listedCurrencies(more) {
  const r = new Reader(more)
  const key = () => r.hash().toString('hex')
  const currency = () => ({
    code: r.bytes().toString(), decimals: r.u8(), minFee: r.u64(), reserve: r.u64(), supply: r.u64(), issuer: key(), freezer: key(), seizer: key(), closed: r.u8() === 1,
  })
  const skip = { 1: () => r.list(r.hash), 2: r.hash, 3: () => r.list(() => r.take(36)), 4: () => r.take(8) }
  while (r.rest.length > 0) {
    const tag = r.u8()
    if (tag >= 5) return tag === 5 ? r.list(currency) : []
    skip[tag]()
  }
  return []
}

class Books {
  #accounts = new Map() // in the order in which they came to exist
  #refs = new Refs()

  constructor(chainID, { opening, settings }, keys) {
    this.chainID = chainID
    for (const key of keys) this.#credit(key, BigInt(opening.dev.balance))
    this.currencies = [{ supply: BigInt(opening.supply) }]
    this.#adopt({ minFee: BigInt(settings.min_fee), reserve: BigInt(settings.reserve), more: settings.more ?? '' })
  }

  get = (key) => this.#accounts.get(key) ?? UNLISTED

  #change(key, fields) {
    this.#accounts.set(key, { ...this.get(key), ...fields })
  }

  #credit(key, amount) {
    if (amount > 0n) this.#change(key, { balance: this.get(key).balance + amount })
  }

  #adopt({ minFee, reserve, more }) {
    const [first = this.currencies[0], ...others] = listedCurrencies(more)
    const next = [{ ...first, minFee, reserve }, ...others]
    next.forEach(({ supply, issuer, freezer }, number) => {
      const rise = supply - (this.currencies[number]?.supply ?? 0n)
      assert(rise >= 0n, `D97: the supply of currency ${number} fell`)
      this.#credit(issuer, rise)
      if (this.get(freezer).frozen) this.#change(freezer, { frozen: false, unadmitted: false })
    })
    this.currencies = next
  }

  #checkAuthority(t, number) {
    const { issuer, freezer, seizer } = this.currencies[number]
    const signer = t.policy && policyAddress(t.policy, number)
    assert(!t.policy || isSignedByPolicy(t), `${t.id} lacks its policy's signatures`)
    assert.equal(this.get(t.from).frozen, t.kind === KIND.seize, `D98: ${t.id} is from the party that may not send`)
    if (t.kind === KIND.seize) {
      assert(signer === (seizer === NOBODY ? issuer : seizer) && t.from !== issuer && t.from !== signer, `${t.id} is no lawful seizure`)
    } else if (t.policy || number > 0) {
      assert.equal(signer, t.from, `${t.id} is signed by another policy`)
    }
    if (t.kind !== KIND.pay && t.kind !== KIND.seize) assert.equal(t.from, freezer, `${t.id} is not the freezer's`)
  }

  #pay(t, number, { height, time }) {
    const { minFee, reserve, issuer, freezer, closed } = this.currencies[number]
    const sender = this.get(t.from)
    const opens = isEmpty(this.get(t.to)) && t.to !== t.from
    assert.equal(currencyOf(t.to), number, `${t.id} crosses currencies`)
    this.#refs.take(t, sender.nonce, height)
    assert((t.validUntil === 0 || t.validUntil >= height) && t.deadline >= time, `${t.id} has expired`)
    const closes = t.stub && t.kind === KIND.pay && t.amount === 0n
    assert(!closes || (t.to === t.from && t.fee === minFee), `${t.id} is no lawful close`)
    assert(t.fee >= minFee && sender.balance >= t.amount + t.fee + (closes ? 0n : reserve), `${t.id} is underpriced or overdrawn`)
    assert(!opens || (t.amount >= reserve && t.amount > 0n), `${t.id} opens an account with too little`)
    this.#change(t.from, { balance: sender.balance - t.amount - t.fee, nonce: sender.nonce + 1, unadmitted: false })
    this.#credit(t.to, t.amount)
    if (opens && closed && ![issuer, freezer, feeAccount(number)].includes(t.to)) this.#change(t.to, { frozen: true, unadmitted: true })
  }

  #shareFees(transfers, producer) {
    const [{ minFee, reserve }] = this.currencies
    const fees = this.currencies.map(() => 0n)
    let tips = 0n
    for (const { from, fee } of transfers) {
      const number = currencyOf(from)
      fees[number] += number === 0 ? minFee : fee
      if (number === 0) tips += fee - minFee
    }
    const earns = !isEmpty(this.get(producer)) || tips >= reserve
    if (!earns) fees[0] += tips
    fees.forEach((sum, number) => this.#credit(feeAccount(number), sum))
    if (earns) this.#credit(producer, tips)
  }

  // apply gives the block's transfers. A root takes every account, so it is worked out only where money's rules were used, or on request.
  apply({ signed, transfers: raws }, checksRoot) {
    const { header, settings } = new Reader(signed).signed()
    const transfers = raws.map((raw) => parse(this.chainID, raw))
    for (const t of transfers) {
      this.#checkAuthority(t, currencyOf(t.from))
      this.#pay(t, currencyOf(t.from), header)
    }
    this.#refs.endBlock(header.height)
    this.#shareFees(transfers, header.producer)
    for (const { kind, to } of transfers) {
      const counts = kind === KIND.freeze || kind === KIND.unfreeze || (kind === KIND.admit && this.get(to).unadmitted)
      if (counts) this.#change(to, { frozen: kind === KIND.freeze, unadmitted: false })
    }
    if (settings) this.#adopt(settings)
    if (checksRoot || settings || transfers.some((t) => t.policy)) {
      assert.equal(this.#root(), header.stateRoot, `D73: the replay of block ${header.height} gives another state root`)
      const sums = this.currencies.map(() => 0n)
      for (const [key, { balance }] of this.#accounts) sums[currencyOf(key)] += balance
      assert.deepEqual(sums, this.currencies.map(({ supply }) => supply), `D97: after block ${header.height} the balances are not the supplies`)
    }
    return transfers
  }

  #root() {
    const state = Buffer.alloc(Math.ceil(this.#accounts.size / 8) * LEAF_BYTES)
    let at = 0
    for (const [key, { balance, nonce, frozen, unadmitted }] of this.#accounts) {
      state.write(key, at, 'hex')
      state.writeBigUInt64BE(balance, at + 32)
      state.writeBigUInt64BE(BigInt(nonce) | (frozen ? 1n << 63n : 0n) | (unadmitted ? 1n << 62n : 0n) | (this.#refs.isFenced(key) ? 1n << 60n : 0n), at + 40)
      at += ACCOUNT_BYTES
    }
    let level = Array.from({ length: state.length / LEAF_BYTES }, (_, i) => sha256(state.subarray(i * LEAF_BYTES, (i + 1) * LEAF_BYTES)))
    for (let k = 0; k < TREE_LEVELS - 1; k++) level = Array.from({ length: Math.ceil(level.length / 2) }, (_, i) => sha256(level[2 * i], level[2 * i + 1] ?? Buffer.alloc(32)))
    const count = Buffer.alloc(8)
    count.writeBigUInt64BE(BigInt(this.#accounts.size))
    return sha256('quillway/state/v1', count, sha256(level[0], this.#refs.hash())).toString('hex')
  }

  // circulation is what /v1/currencies should say.
  circulation() {
    return this.currencies.map(({ supply, issuer }, number) => {
      const [unissued, fees] = [issuer, feeAccount(number)].map((key) => this.get(key).balance)
      return { number, supply: String(supply), unissued: String(unissued), fees: String(fees), circulating: String(supply - unissued - fees) }
    })
  }
}

// opener gives a function that opens fresh books, on a devnet whose accounts all have keys.
function opener(chainID, genesis) {
  const keys = Array.from({ length: genesis.opening.accounts }, (_, i) => devAccount(i).key)
  return () => new Books(chainID, genesis, keys)
}

module.exports = { opener }
