// Keeps the books of every account by docs/formats.md, and holds each block to the rules of money there. Its state root
// must be that of each header, so the nodes cannot differ from it in any balance, nonce or freeze.
'use strict'
const assert = require('node:assert/strict')
const { readSettings } = require('./proofs')
const { accountOf, currencyOf, devAccount, hasMark, isMalformed, networkAccount, parse, sha256, sharedAccount, sign } = require('./wire')

const [ACCOUNT_BYTES, LEAF_ACCOUNTS, TREE_LEVELS] = [48, 8, 28]
const EMPTY = { balance: 0n, nonce: 0, frozen: false }
const CO_SIGNERS = [1, 2, 3, 4].map((i) => devAccount(9_000_000_000 + i))
const isEmpty = ({ balance, nonce }) => balance === 0n && nonce === 0

const devIssuer = (currency) => sharedAccount(currency, 2, [101, 102, 103].map((i) => devAccount(100 * currency + i)))
const devFreezer = (currency) => sharedAccount(currency, 1, [104, 105].map((i) => devAccount(100 * currency + i)))

function openingKeys({ dev }) {
  const plain = Array.from({ length: dev.keyed }, (_, i) => devAccount(i))
  const [pesos, shared] = [plain.map((own) => sharedAccount(1, 1, [own])), plain.map((own) => sharedAccount(0, 3, [own, ...CO_SIGNERS]))]
  return [...plain, ...pesos, ...shared, devIssuer(0), devIssuer(1), devFreezer(0), devFreezer(1)].map((account) => account.key)
}

// barsTo lists the errors that a freeze or a role gives a transfer.
function barsTo(t, { issuer, freezer }, frozen) {
  const allowed = { pay: true, freeze: t.from === freezer, unfreeze: t.from === freezer, seize: t.policy && accountOf(t.policy, t.currency) === issuer }[t.kind]
  return [!allowed && 'not_allowed', t.kind === 'seize' ? !frozen && 'not_frozen' : frozen && 'frozen'].filter(Boolean)
}

class Books {
  heights = new Map()
  // Each account has its position, and its state after every block that touched it.
  #accounts = new Map()
  #order = []
  #tree = Array.from({ length: TREE_LEVELS + 1 }, () => [])
  #staleLeaves = new Set()
  #totals = []
  // The currencies that each block left in force.
  #currencies = []

  constructor(chainID, keys, balance, currencies) {
    this.chainID = chainID
    for (const key of keys) this.#credit(key, balance)
    this.#close(currencies)
  }

  accountAfter = (height, key) => this.#accounts.get(key)?.states.findLast((state) => state.height <= height) ?? EMPTY
  account = (key) => this.accountAfter(Infinity, key)
  currenciesAfter = (height) => this.#currencies[height]

  #change(key, change) {
    if (!this.#accounts.has(key)) this.#accounts.set(key, { position: this.#order.push(key) - 1, states: [] })
    const [{ position, states }, height] = [this.#accounts.get(key), this.#currencies.length]
    const state = { ...this.account(key), ...change, height }
    if (states.at(-1)?.height === height) states.pop()
    states.push(state)
    this.#staleLeaves.add(Math.floor(position / LEAF_ACCOUNTS))
  }

  #credit(key, amount) {
    this.#totals[currencyOf(key)] = (this.#totals[currencyOf(key)] ?? 0n) + amount
    this.#change(key, { balance: this.account(key).balance + amount })
  }

  #close(currencies) {
    assert.deepEqual(currencies.map((_, number) => this.#totals[number] ?? 0n), currencies.map(({ supply }) => supply), 'a currency does not add up to its supply')
    this.#currencies.push(currencies)
  }

  // execute follows the five steps under "The state". switched is the currencies of the block's switch, if it has one.
  execute({ producer, transfers: raws }, switched) {
    const [transfers, currencies] = [raws.map((raw) => parse(this.chainID, raw)), this.#currencies.at(-1)]
    for (const t of transfers) this.#move(t, currencies[t.currency])
    this.#shareFees(transfers, producer, currencies)
    for (const { kind, to } of transfers) if (kind.endsWith('freeze')) this.#change(to, { frozen: kind === 'freeze' })
    if (switched) this.#switch(currencies, switched)
    this.#close(switched ?? currencies)
  }

  #move(t, currency) {
    const [height, sender] = [this.#currencies.length, this.account(t.from)]
    const demand = (holds, broken) => holds || assert.fail(`${broken}: ${t.kind} ${t.id}, in block ${height}`)
    demand(currency && !isMalformed(t), 'a transfer is malformed')
    demand(t.nonce === sender.nonce, "P2: a transfer is out of its sender's order")
    demand(t.validUntil === 0 || t.validUntil >= height, 'a transfer had expired')
    const [bar] = barsTo(t, currency, sender.frozen)
    demand(!bar, `a transfer passed although it was ${bar}`)
    demand(t.fee >= currency.minFee, 'a transfer paid less than the least fee')
    demand(sender.balance >= t.amount + t.fee + currency.reserve, 'a sender kept less than the reserve')
    demand(!isEmpty(this.account(t.to)) || (t.amount >= currency.reserve && t.amount > 0n), 'an account was opened with less than the reserve')
    this.#credit(t.from, -t.amount - t.fee)
    this.#change(t.from, { nonce: t.nonce + 1 })
    this.#credit(t.to, t.amount)
    this.heights.set(t.id, height)
  }

  #shareFees(transfers, producer, currencies) {
    const fees = currencies.map(() => 0n)
    for (const t of transfers) fees[t.currency] += t.fee
    const tips = fees[0] - currencies[0].minFee * BigInt(transfers.filter((t) => t.currency === 0).length)
    const earned = hasMark(producer) || (isEmpty(this.account(producer)) && tips < currencies[0].reserve) ? 0n : tips
    fees[0] -= earned
    for (const [number, share] of fees.entries()) if (share > 0n) this.#credit(networkAccount(number), share)
    if (earned > 0n) this.#credit(producer, earned)
  }

  #switch(before, after) {
    for (const [number, { code, decimals, supply }] of before.entries()) {
      assert(after[number]?.code === code && after[number].decimals === decimals && after[number].supply >= supply, `a switch changed what ${code} means`)
    }
    for (const [number, { supply, issuer, freezer }] of after.entries()) {
      const rise = supply - (before[number]?.supply ?? 0n)
      if (rise > 0n) this.#credit(issuer, rise)
      if (this.account(freezer).frozen) this.#change(freezer, { frozen: false })
    }
  }

  #leaf(index) {
    const leaf = Buffer.alloc(LEAF_ACCOUNTS * ACCOUNT_BYTES)
    for (const [i, key] of this.#order.slice(index * LEAF_ACCOUNTS, (index + 1) * LEAF_ACCOUNTS).entries()) {
      const { balance, nonce, frozen } = this.account(key)
      leaf.write(key, i * ACCOUNT_BYTES, 'hex')
      leaf.writeBigUInt64BE(balance, i * ACCOUNT_BYTES + 32)
      leaf.writeBigUInt64BE(BigInt(nonce) | (BigInt(frozen) << 63n), i * ACCOUNT_BYTES + 40)
    }
    return leaf
  }

  checkRoot(stateRoot) {
    let stale = this.#staleLeaves
    this.#staleLeaves = new Set()
    for (const index of stale) this.#tree[0][index] = sha256(this.#leaf(index))
    for (let level = 1; level <= TREE_LEVELS; level++) {
      const below = this.#tree[level - 1]
      stale = new Set([...stale].map((index) => index >> 1))
      for (const index of stale) this.#tree[level][index] = sha256(below[2 * index], below[2 * index + 1] ?? Buffer.alloc(32))
    }
    const count = Buffer.alloc(8)
    count.writeBigUInt64BE(BigInt(this.#order.length))
    const root = sha256('quillway/state/v1', count, this.#tree[TREE_LEVELS][0]).toString('hex')
    assert.equal(stateRoot, root, `the accounts after block ${this.#currencies.length - 1} are not those of a replay`)
  }
}

// checkForgeries shows that each rule can fail. On small books of their own, it plays blocks of which the last breaks one.
function checkForgeries(chainID, producer) {
  const [issuer, freezer, owner, thief, stranger] = [devIssuer(0), devFreezer(0), devAccount(0), sharedAccount(0, 1, [devAccount(1)]), devAccount(2)]
  const dollars = { code: 'USD', decimals: 2, minFee: 1n, reserve: 100n, supply: 4000n, issuer: issuer.key, freezer: freezer.key }
  const open = (currency) => new Books(chainID, [issuer, freezer, owner, thief].map((account) => account.key), 1000n, [currency])
  const pay = (from, fields) => sign(chainID, from, { to: issuer.key, fee: 1, ...fields }).raw
  const freeze = pay(freezer, { kind: 'freeze', to: owner.key })
  const forgeries = [
    [/was frozen/, [freeze], [pay(owner)]],
    [/was not_frozen/, [pay(owner, { kind: 'seize', by: issuer })]],
    [/was not_frozen/, [freeze, pay(owner, { kind: 'seize', by: issuer })]],
    [/was not_allowed/, [freeze], [pay(owner, { kind: 'seize', by: thief })]],
    [/was not_allowed/, [pay(thief, { kind: 'freeze', to: owner.key })]],
    [/was not_allowed/, [freeze], [pay(thief, { kind: 'unfreeze', to: owner.key })]],
    [/malformed/, [pay(owner, { to: devIssuer(1).key })]],
    [/malformed/, [pay(issuer, { by: thief })]],
    [/malformed/, [pay(issuer, { signers: issuer.holders.slice(0, 1) })]],
    [/P2/, [pay(issuer)], [pay(issuer, { signers: issuer.holders.slice(1) })]],
    [/expired/, [], [pay(owner, { validUntil: 1 })]],
    [/least fee/, [pay(owner, { fee: 0 })]],
    [/kept less/, [freeze], [pay(owner, { kind: 'seize', by: issuer, amount: 901 })]],
    [/opened with less/, [pay(freezer, { kind: 'freeze', to: stranger.key, amount: 0 })]],
  ]
  for (const [broken, ...blocks] of forgeries) {
    const books = open(dollars)
    for (const transfers of blocks.slice(0, -1)) books.execute({ producer, transfers })
    assert.throws(() => books.execute({ producer, transfers: blocks.at(-1) }), broken)
  }
  assert.throws(() => open({ ...dollars, supply: 4001n }), /does not add up/)
  assert.throws(() => open(dollars).execute({ producer, transfers: [] }, [{ ...dollars, supply: 3999n }]), /changed what USD means/)
}

// replay gives the books of a chain. settings has the raw settings of each epoch, which the headers must name.
function replay({ opening }, chainID, chain, settings) {
  const byHash = new Map(settings.map(readSettings).map(({ hash, currencies }) => [hash, currencies]))
  const currenciesAfter = (block) => byHash.get(block.nextSettings) ?? assert.fail(`block ${block.hash} names settings that no gateway showed`)
  const books = new Books(chainID, openingKeys(opening), BigInt(opening.dev.balance), currenciesAfter(chain[0]))
  for (const [height, block] of chain.entries()) {
    if (height > 0) books.execute(block, block.switches ? currenciesAfter(block) : undefined)
    books.checkRoot(block.stateRoot)
  }
  assert.throws(() => books.checkRoot(chain[0].stateRoot), /not those of a replay/)
  checkForgeries(chainID, chain[1].producer)
  return books
}

module.exports = { CO_SIGNERS, barsTo, devFreezer, devIssuer, replay }
