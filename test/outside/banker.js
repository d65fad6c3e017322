// Plays everyone in docs/money.md at once, in every currency: co-signers, issuers, freezers, owners who race their own
// seizure, thieves and impostors. Like the witness, it writes down all that it is told.
'use strict'
const assert = require('node:assert/strict')
const { randomBytes, randomInt } = require('node:crypto')
const { CO_SIGNERS, barsTo, devFreezer, devIssuer } = require('./books')
const { readBalanceProof, readBundle, readReceipt } = require('./proofs')
const { SAVED, call, currencyOf, devAccount, isMalformed, isSigned, networkAccount, parse, sharedAccount, sign, sleep } = require('./wire')

// Other loads must leave the devnet accounts from here on alone.
const FIRST_ACCOUNT = 9100
const FEE = 25 // above the least of every currency, in every episode
const FLOAT = 1_000_000_000
const RIVALS_AT_A_NONCE = 4 // all that a gateway holds
const BARS = ['frozen', 'not_frozen', 'not_allowed']

const oneOf = (list) => list[randomInt(list.length)]
const oneIn = (n) => randomInt(n) === 0
const someSigners = ({ holders, needed }) => holders?.map((holder) => [Math.random(), holder]).sort(([a], [b]) => a - b).slice(0, needed).map(([, holder]) => holder)

// Each role has two candidates, between which switches pass it. The one that is off duty makes an impostor.
function peopleOf(number) {
  const keys = (first, count) => Array.from({ length: count }, (_, i) => devAccount(FIRST_ACCOUNT + first + i))
  const alone = (index) => (number === 0 ? keys(index, 1)[0] : sharedAccount(number, 1, keys(index, 1)))
  return {
    number,
    issuer: [devIssuer(number), sharedAccount(number, 3, keys(0, 5))],
    freezer: [devFreezer(number), alone(5)],
    treasury: sharedAccount(number, 3, [...keys(6, 1), ...CO_SIGNERS]),
    desk: alone(7),
    suspects: [alone(8), sharedAccount(number, 2, keys(9, 3))],
    newcomer: () => sharedAccount(number, 1, [...keys(12, 1), devAccount(randomInt(2 ** 40, 2 ** 41))]),
  }
}

class Banker {
  notes = []
  people = [0, 1, 2].map(peopleOf)
  keys = this.people.slice(0, 2).flatMap(({ suspects, treasury, issuer }) => [...suspects, treasury, issuer[0]].map((account) => account.key))
  #newest = { height: -1, currencies: [] }
  #sent = new Set()
  #closing = false
  #stopping = false
  #courts = []
  #running = []

  constructor({ chain_id, gateways }) {
    Object.assign(this, { chainID: chain_id, gateways })
    this.#keep(() => this.#watchCurrencies())
  }

  // stop hears one more case in each currency, so a seizure that can be kept out never lets it return.
  async stop() {
    this.#closing = true
    await Promise.all(this.#courts)
    this.#stopping = true
    await Promise.all(this.#running)
  }

  // freezeSpares freezes every freezer that is off duty.
  freezeSpares = () => Promise.all(this.#newest.currencies.map(({ number, reserve }) => {
    const people = this.people[number]
    const spare = this.#offDuty(people, 'freezer')
    return this.#bringAbout(spare, ({ frozen }) => frozen, () => this.#act(this.#onDuty(people, 'freezer'), { kind: 'freeze', to: spare.key, amount: reserve }))
  }))

  #keep(act) {
    this.#running.push((async () => {
      for (; !this.#stopping; await sleep(randomInt(50, 500))) await act()
    })())
  }

  async #watchCurrencies() {
    const { ok, json } = await call(`${oneOf(this.gateways)}/v1/currencies`, { timeoutMs: 1500 })
    if (!ok) return
    this.notes.push({ circulation: json.currencies, height: json.height })
    if (json.height <= this.#newest.height) return
    const listed = json.currencies.slice(this.#newest.currencies.length)
    this.#newest = json
    if (!this.#closing) this.#courts.push(...listed.map(({ number }) => this.#serve(this.people[number])))
  }

  #onDuty = (people, role) => people[role].find((account) => account.key === this.#newest.currencies[people.number][role])
  #offDuty = (people, role) => people[role].find((account) => account !== this.#onDuty(people, role))

  async #serve(people) {
    for (const account of [people.desk, people.treasury, ...people.suspects, ...people.freezer]) {
      await this.#bringAbout(account, ({ balance }) => balance > 0, () => this.#act(this.#onDuty(people, 'issuer'), { to: account.key, amount: FLOAT }))
    }
    for (const act of [this.#coSign, this.#issueAndRedeem, this.#freezeAndRelease, this.#seize, this.#pretend]) this.#keep(() => act.call(this, people))
    for (const suspect of people.suspects) this.#keep(() => this.#spend(people, suspect))
    for (let last = false; !last;) {
      last = this.#closing
      await this.#hearCase(people)
    }
  }

  // One order goes to each gateway, signed by other keys. One time in three, a copy has a false signature.
  async #coSign({ treasury, desk }) {
    const before = await this.#read(treasury.key)
    const order = { to: desk.key, amount: randomInt(1, 1000), nonce: before.nonce, tag: randomBytes(8).toString('hex'), memo: 'm'.repeat(oneOf([0, 64])) }
    const copies = this.gateways.map(() => this.#sign(treasury, order))
    if (oneIn(3)) copies.unshift(forged(copies.pop()))
    await Promise.all(copies.map((copy, i) => this.#send(copy, before, { gateway: this.gateways[(i + before.nonce) % copies.length], isCopy: true })))
  }

  #issueAndRedeem(people) {
    const [issuer, { treasury, suspects }] = [this.#onDuty(people, 'issuer'), people]
    return oneIn(2) ? this.#act(issuer, { to: treasury.key, amount: randomInt(1, 1000) }) : this.#act(oneOf(suspects), { to: issuer.key, amount: randomInt(1, 1000) })
  }

  #spend({ desk }, suspect) {
    const validUntil = oneIn(3) ? this.#newest.height + randomInt(1, 6) : 0
    return this.#act(suspect, ...Array.from({ length: randomInt(1, 4) }, () => ({ to: desk.key, validUntil })))
  }

  // Two in a row often share a block. The freezer that is off duty is never released, but by the switch that names it.
  #freezeAndRelease(people) {
    const { reserve } = this.#newest.currencies[people.number]
    const order = () => {
      if (oneIn(8)) return { kind: 'freeze', to: oneOf([this.#offDuty(people, 'freezer'), people.newcomer()]).key, amount: reserve }
      return { kind: oneOf(['freeze', 'unfreeze']), to: oneOf([...people.suspects, ...people.suspects, this.#onDuty(people, 'issuer')]).key, amount: randomInt(2) }
    }
    return this.#act(this.#onDuty(people, 'freezer'), ...Array.from({ length: randomInt(1, 3) }, order))
  }

  #seize(people) {
    return this.#act(oneOf(people.suspects), { kind: 'seize', by: this.#onDuty(people, 'issuer'), to: people.desk.key, amount: randomInt(1, 1000) })
  }

  async #pretend(people) {
    const [issuer, freezer, suspect] = [this.#onDuty(people, 'issuer'), this.#onDuty(people, 'freezer'), oneOf(people.suspects)]
    const abroad = this.people[people.number === 0 ? 1 : 0]
    const [from, fields, alter = (transfer) => transfer] = oneOf([
      [suspect, { kind: 'seize', by: oneOf([this.#offDuty(people, 'issuer'), people.freezer[0], abroad.issuer[0]]) }],
      [oneOf([this.#offDuty(people, 'freezer'), issuer, people.treasury]), { kind: oneOf(['freeze', 'unfreeze']), to: suspect.key }],
      [suspect, { kind: 'seize', by: issuer }, forged],
      [suspect, { kind: 'seize', by: issuer, signers: issuer.holders.slice(0, issuer.needed - 1) }],
      [issuer, { kind: 'seize', by: issuer }],
      [people.treasury, { by: people.freezer[0] }],
      [people.treasury, { to: abroad.desk.key }],
      [freezer, { kind: 'freeze', to: oneOf([freezer.key, networkAccount(people.number)]) }],
    ])
    const before = await this.#read(from.key)
    await this.#send(alter(this.#sign(from, { to: people.desk.key, nonce: before.nonce, ...fields })), before)
  }

  // A thief fills nonce 1 at every gateway, and the owner has a payment waiting at nonce 2. The account is frozen,
  // and the issuer must get nonces 1 and 0, sent in that order. The owner's payment must outlast the freeze, and be paid at its end.
  async #hearCase(people) {
    const [account, to] = [people.newcomer(), people.desk.key]
    const order = (kind) => this.#act(this.#onDuty(people, 'freezer'), { kind, to: account.key, amount: 0 })
    const opened = await this.#bringAbout(account, ({ balance }) => balance > 0, () => this.#act(people.desk, { to: account.key, amount: 1_000_000 }))
    const owed = this.#sign(account, { to, amount: 100_000, nonce: 2 })
    await Promise.all(this.gateways.map(async (gateway) => {
      for (let i = 0; i < RIVALS_AT_A_NONCE; i++) await this.#send(this.#sign(account, { to, amount: 400_000, nonce: 1, fee: FEE + 100 }), opened, { gateway, wait: false })
      await this.#send(owed, opened, { gateway, wait: false })
    }))
    const frozen = await this.#bringAbout(account, ({ frozen }) => frozen, () => order('freeze'))
    await this.#lookUp(owed, frozen)
    const seize = (nonce, before) => this.#send(this.#sign(account, { kind: 'seize', by: this.#onDuty(people, 'issuer'), to, amount: 440_000, nonce }), before, { wait: nonce === before.nonce })
    while ((await seize(1, frozen)).answer?.status !== 'pending') await sleep(200)
    const seized = await this.#bringAbout(account, ({ nonce }) => nonce >= 2, (before) => seize(before.nonce, before))
    await this.#lookUp(owed, seized)
    await this.#bringAbout(account, ({ nonce }) => nonce > 2, (before) => (before.frozen ? order('unfreeze') : this.#send(owed, before)))
    this.notes.push({ heard: owed.id })
  }

  // #bringAbout acts until an account is as wanted.
  async #bringAbout({ key }, isWanted, act) {
    for (let state = await this.#read(key); ; await sleep(100)) {
      if (isWanted(state)) return state
      const after = await act(state)
      state = await this.#read(key, (after ?? state).token)
    }
  }

  #sign = (from, fields) => sign(this.chainID, from, { fee: FEE, tag: randomBytes(8).toString('hex'), signers: someSigners(fields.by ?? from), ...fields })

  // #act sends transfers at an account's next nonces, once each. Others may be sending at those nonces too.
  async #act(from, ...transfers) {
    const [before, gateway] = [await this.#read(from.key), oneOf(this.gateways)]
    return (await Promise.all(transfers.map((fields, i) => this.#send(this.#sign(from, { ...fields, nonce: before.nonce + i }), before, { gateway })))).at(-1)
  }

  async #read(account, token, gateway = oneOf(this.gateways)) {
    for (; ; gateway = oneOf(this.gateways)) {
      const reply = await call(`${gateway}/v1/accounts/${account}?proof=${oneIn(8)}`, { token, client: clientOf(account), timeoutMs: 2000 })
      if (reply.ok) {
        const { proof, ...told } = reply.json
        this.notes.push({ account, ...told, proven: proof && readBalanceProof(proof) })
        return { ...told, account, token: reply.token }
      }
      await sleep(200)
    }
  }

  async #send({ id, raw }, before, { gateway = oneOf(this.gateways), wait = true, isCopy = false } = {}) {
    const isNew = !isCopy && !this.#sent.has(id)
    this.#sent.add(id)
    const [route, body] = oneIn(3) ? ['/batch', { transfers: [raw] }] : ['', { transfer: raw }]
    const url = `${gateway}/v1/transfers${route}${wait ? '?wait=confirmed&timeout=1500ms&proof=true' : ''}`
    return this.#ask(url, body, gateway, before, { sent: raw, isNew, isCopy })
  }

  async #lookUp({ id, raw }, before) {
    await Promise.all(this.gateways.map((gateway) => this.#ask(`${gateway}/v1/transfers/${id}`, undefined, gateway, before, { sent: raw, isLookUp: true })))
  }

  // #ask puts a request between two reads that are chained by tokens. So its answer must have been true at some height between theirs.
  async #ask(url, body, gateway, before, note) {
    const { status: http, json, token } = await call(url, { body, token: before.token, client: clientOf(before.account), timeoutMs: 3000 })
    if (http === 0) return before
    const after = await this.#read(before.account, token ?? before.token, gateway)
    const { receipt, ...answer } = json.results?.[0] ?? json
    const [proved] = receipt ? [readReceipt(receipt)] : json.bundle ? readBundle(json.bundle) : []
    const t = parse(this.chainID, note.sent)
    // The last fields are those that a historian asks about.
    const saved = SAVED.includes(answer.status) && isSigned(t) && { saved: t.id, raw: note.sent, token, height: answer.height, time: answer.time_ms }
    this.notes.push({ ...note, first: before.height, last: after.height, http, answer, proved, receipt, ...saved })
    return { ...after, answer }
  }
}

// A devnet's gateways trust this machine to name its clients.
const clientOf = (account) => `10.1.${currencyOf(account)}.${parseInt(account.slice(-2), 16)}`
const forged = ({ id, raw }) => ({ id, raw: raw.slice(0, -128) + (raw.at(-128) === '0' ? '1' : '0') + raw.slice(-127) })
const span = (first, last) => Array.from({ length: last - first + 1 }, (_, i) => first + i)

function checkAnswer({ sent, first, last, http, answer, proved, isNew, isCopy, isLookUp }, chain, books, demand) {
  const t = parse(books.chainID, sent)
  const [height, why] = [books.heights.get(t.id), answer.status === 'rejected' ? answer.reason : answer.code]
  const flaw = isMalformed(t) ? 'malformed' : !isSigned(t) && 'bad_signature'
  const bars = span(first, last).map((h) => barsTo(t, books.currenciesAfter(h)[t.currency] ?? {}, books.accountAfter(h, t.from).frozen))
  demand(last >= first, 'P3: a read is older than the one before')
  if (SAVED.includes(answer.status)) {
    demand(answer.id === t.id && height === answer.height && chain[height].hash === answer.block_hash, 'P1: not where it was confirmed')
    demand(chain[height].status === 'final', 'P2: it never became final')
  }
  if (proved) {
    demand(chain[proved.height]?.hash === proved.hash && chain[proved.height].transfers[proved.index] === proved.raw, 'a proof in a reply is not of the chain')
    demand(parse(books.chainID, proved.raw).id === t.id, 'a proof in a reply is of another transfer')
  }
  if (BARS.includes(why)) {
    demand(answer.retry === true && answer.status !== 'rejected' && [200, 409].includes(http), 'a freeze or a role was given as a reason for good')
    demand(bars.some((then) => then.includes(why)), 'a refusal for a freeze or a role was never true')
  } else if (answer.status === 'rejected' || answer.retry === false) {
    const isTrue = { nonce_used: books.accountAfter(last, t.from).nonce > t.nonce, expired: t.validUntil > 0 && t.validUntil <= last }[why]
    // A gateway that was never given a transfer, or has restarted, does not know it.
    demand(why === flaw || (height === undefined && isTrue) || (isLookUp && why === 'not_found' && !(height <= first)), 'P5: wrongly refused for good')
  }
  if (answer.status === 'pending') {
    demand(!isNew || bars.some((then) => then.length === 0), 'a gateway took a new transfer that a freeze or a role barred')
    demand(!flaw || isCopy, 'a gateway took a forgery')
  }
  if (isLookUp && http === 200) demand(answer.kind === t.kind && answer.currency === t.currency && answer.amount === String(t.amount), 'a transfer is shown wrongly')
}

function checkNote(note, chain, books) {
  const demand = (holds, promise) => holds || assert.fail(`${promise}: ${JSON.stringify({ ...note, receipt: undefined })}`)
  if (note.sent) checkAnswer(note, chain, books, demand)
  if (note.account) {
    const { balance, nonce, frozen } = books.accountAfter(note.height, note.account)
    const isRight = (told) => told.balance === String(balance) && told.nonce === nonce && told.frozen === frozen
    demand(note.height < chain.length && isRight(note) && note.currency === currencyOf(note.account), 'P5: a wrong account')
    if (note.proven) demand(isRight(note.proven) && note.proven.key === note.account && note.proven.hash === chain[note.height].hash, 'a wrong proof of an account')
  }
  if (note.circulation) {
    const held = (key) => books.accountAfter(note.height, key).balance
    const due = books.currenciesAfter(note.height).map(({ code, supply, issuer, freezer }, number) => {
      const [unissued, fees] = [held(issuer), held(networkAccount(number))]
      return [code, issuer, freezer, supply, unissued, fees, supply - unissued - fees]
    })
    const told = note.circulation.map((c) => [c.code, c.issuer, c.freezer, c.supply, c.unissued, c.fees, c.circulating])
    demand(due.join(';') === told.join(';'), 'the money in circulation is wrong')
  }
  if (note.heard) demand(books.heights.has(note.heard), 'a payment did not outlast a freeze')
}

const checkSignatures = (transfers) => transfers.forEach((t) => assert(isSigned(t), `${t.kind} ${t.id} is in a block without the signatures that it needs`))

// checkMoney throws if an answer was wrong, if doctored notes would have passed, or if there was no note to doctor.
function checkMoney(notes, chain, books) {
  for (const note of notes) checkNote(note, chain, books)
  const sent = new Map(notes.filter((note) => note.sent).map((note) => parse(books.chainID, note.sent)).map((t) => [t.id, t]))
  const senders = new Set([...sent.values()].map((t) => t.from))
  const inBlocks = chain.flatMap((block) => block.transfers).filter((raw) => senders.has(raw.slice(2, 66))).map((raw) => ({ ...parse(books.chainID, raw), raw })).filter((t) => sent.has(t.id))
  checkSignatures(inBlocks)

  const find = (what, test) => notes.findLast(test) ?? assert.fail(`the run had no ${what}`)
  const [frozen, notFrozen, notAllowed] = BARS.map((code) => find(code, (note) => note.answer?.code === code && note.isNew && note.first === note.last))
  const paid = find('confirmed seizure', (note) => note.proved && sent.get(note.saved)?.kind === 'seize')
  const copy = find("receipt with other co-signers' copy", (note) => note.saved && note.proved && note.proved.raw !== note.sent)
  const forgery = find('forgery', (note) => note.answer?.code === 'bad_signature' && !note.isCopy)
  const shown = find('payment that waited through a freeze', (note) => note.isLookUp && note.answer.status === 'pending')
  const [proof, circulation] = [find('proof of a frozen account', (note) => note.proven?.frozen), find('circulation', (note) => note.circulation)]
  const answered = (note, answer) => ({ ...note, answer, proved: undefined })
  const doctored = [
    [/P1/, answered(notAllowed, { ...paid.answer, id: parse(books.chainID, notAllowed.sent).id, height: -1 })],
    [/P1/, answered(copy, { ...copy.answer, height: copy.answer.height + 1 })],
    [/not of the chain/, { ...copy, proved: { ...copy.proved, raw: copy.sent } }],
    [/another transfer/, { ...paid, proved: copy.proved }],
    [/reason for good/, answered(frozen, { status: 'rejected', reason: 'frozen' })],
    [/reason for good/, answered(notFrozen, { ...notFrozen.answer, retry: false })],
    [/reason for good/, answered(notAllowed, { ...notAllowed.answer, retry: false })],
    [/never true/, answered(frozen, notFrozen.answer)],
    [/P5: wrongly/, answered(shown, { status: 'rejected', reason: 'nonce_used' })],
    [/P5: wrongly/, answered(copy, { code: 'nonce_used', retry: false })],
    [/barred/, answered(frozen, { status: 'pending' })],
    [/took a forgery/, { ...answered(forgery, { status: 'pending' }), isNew: false }],
    [/shown wrongly/, answered(shown, { ...shown.answer, kind: 'seize' })],
    [/P5: a wrong account/, { ...proof, frozen: false }],
    [/wrong proof/, { ...proof, proven: { ...proof.proven, frozen: false } }],
    [/circulation is wrong/, { ...circulation, circulation: circulation.circulation.map((currency) => ({ ...currency, circulating: currency.supply })) }],
    [/outlast/, { heard: 'lost' }],
  ]
  for (const [promise, note] of doctored) assert.throws(() => checkNote(note, chain, books), promise)
  assert.throws(() => checkSignatures([parse(books.chainID, forgery.sent)]), /without the signatures/)

  const tally = (names) => names.reduce((counts, name) => ({ ...counts, [name]: (counts[name] ?? 0) + 1 }), {})
  const sought = (kind) => new Set([...sent.values()].filter((t) => t.kind === kind).map((t) => `${t.from} ${t.nonce}`))
  const [byOwners, byIssuers] = [sought('pay'), sought('seize')]
  const races = inBlocks.filter((t) => [byOwners, byIssuers].every((nonces) => nonces.has(`${t.from} ${t.nonce}`)))
  return {
    kinds: tally(inBlocks.map((t) => t.kind)), currencies: tally(inBlocks.map((t) => t.currency)), races_won: tally(races.map((t) => t.kind)),
    answers: tally(notes.filter((note) => note.sent).map(({ answer }) => answer.code ?? answer.status)),
    cases: notes.filter((note) => note.heard).length, reads: notes.filter((note) => note.account).length,
  }
}

// linesOf lists what an account's statement must show, as kind, height and the change in its balance.
function linesOf(key, chain, books) {
  return chain.flatMap(({ transfers, switches }, height) => {
    const lines = transfers.filter((raw) => raw.includes(key)).map((raw) => parse(books.chainID, raw)).filter((t) => [t.from, t.to].includes(key)).map((t) => {
      const [sends, gets] = [t.from === key, t.to === key]
      const kind = { pay: sends ? (gets ? 'self' : 'sent') : 'received', seize: sends ? 'seized' : 'seizure' }[t.kind] ?? t.kind
      return `${kind} ${height} ${(gets ? t.amount : 0n) - (sends ? t.amount + t.fee : 0n)}`
    })
    const [before, after] = [height - 1, height].map((h) => books.currenciesAfter(h)?.[currencyOf(key)])
    const rise = switches && after?.issuer === key ? after.supply - (before?.supply ?? 0n) : 0n
    return rise > 0n ? [...lines, `supply ${height} ${rise}`] : lines
  })
}

// checkStatement holds what "quillway statement --json" says to the replay, and throws too if a doctored one would have passed.
function checkStatement(key, statement, chain, books) {
  const due = linesOf(key, chain, books)
  const check = ({ opening, movements, closing, frozen }) => {
    assert.deepEqual(movements.map((m) => `${m.kind} ${m.height} ${BigInt(m.in) - BigInt(m.out) - BigInt(m.fee)}`), due, `the statement of ${key} has wrong lines`)
    const [first, last] = [books.accountAfter(0, key), books.account(key)]
    assert.deepEqual([opening, closing, frozen], [String(first.balance), String(last.balance), last.frozen], `the statement of ${key} has wrong totals`)
  }
  check(statement)
  assert.throws(() => check({ ...statement, movements: [...statement.movements, { kind: 'supply', height: 1, in: 1, out: 0, fee: 0 }] }), /wrong lines/)
  assert.throws(() => check({ ...statement, frozen: !statement.frozen }), /wrong totals/)
  return due.length
}

module.exports = { Banker, checkMoney, checkStatement }
