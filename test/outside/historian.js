// Asks about the witness's past while the faults go on: event streams, history by time, bundles, receipts and
// old transfers, going to another gateway for every page. Like the witness, it writes down all that it is told.
'use strict'
const assert = require('node:assert/strict')
const { randomInt } = require('node:crypto')
const { readBundle, readReceipt } = require('./proofs')
const { call, sleep } = require('./wire')

const oneOf = (list) => list[randomInt(list.length)]
const placed = (t) => ({ height: t.height, hash: t.block_hash, index: t.index, raw: t.transfer })

class Historian {
  notes = []
  #witness
  #stopping = false
  #running

  constructor(witness) {
    this.#witness = witness
    const keys = witness.keys
    this.#running = Promise.all([
      ...[keys, keys.slice(0, 1), keys.slice(1, 4)].map((accounts) => this.#follow(accounts, 1, Infinity)),
      this.#keep(({ height }) => this.#follow([oneOf(keys)], height, 30)),
      ...[this.#period, this.#bundles, this.#lookUp].map((question) => this.#keep(question.bind(this))),
    ])
  }

  stop() {
    this.#stopping = true
    return this.#running
  }

  // #keep asks a question again and again, each time given some transfer that was confirmed.
  async #keep(question) {
    for (; !this.#stopping; await sleep(100)) {
      const saved = this.#witness.notes.filter((note) => note.saved)
      if (saved.length > 0) await question(oneOf(saved), oneOf(saved))
    }
  }

  // #ask tries gateways until one answers, or refuses for good.
  async #ask(path, options) {
    for (; ; await sleep(50)) {
      const reply = await call(oneOf(this.#witness.gateways) + path, { timeoutMs: 5000, ...options })
      if (reply.ok) return reply
      if (reply.json.retry === false) return void this.notes.push({ denied: path, answer: reply.text })
    }
  }

  // #follow drops its stream at any event, and resumes it anywhere. In between, it reads with the event's id as its token.
  async #follow(accounts, from, blocks) {
    const note = { stream: accounts, from, events: [], reads: [] }
    this.notes.push(note)
    for (let id, height = 0; !this.#stopping && height < from + blocks; await sleep(20)) {
      let wanted = randomInt(1, 60)
      for await (const event of events(`${oneOf(this.#witness.gateways)}/v1/events?from=${from}&account=${accounts}`, id)) {
        id = event.id
        if (['block', 'transfer'].includes(event.name)) height = event.data.height
        note.events.push({ name: event.name, ...placed(event.data), ...(event.name === 'block' && { hash: event.data.hash }) })
        if (--wanted === 0) break
      }
      const { ok, json } = await call(`${oneOf(this.#witness.gateways)}/v1/status?allow_stale=true`, { token: id, timeoutMs: 1500 })
      if (ok) note.reads.push({ after: note.events.length, height: json.height, final: json.final_height })
    }
  }

  async #period(...ends) {
    const [first, last] = ends.sort((a, b) => a.height - b.height)
    const note = { period: oneOf(this.#witness.keys), since: first.time + randomInt(2), until: last.time + randomInt(2), order: oneOf(['oldest', 'newest']), entries: [] }
    if (note.since >= note.until) return
    const path = `/v1/accounts/${note.period}/transfers?since=${note.since}&until=${note.until}&order=${note.order}&limit=${randomInt(10, 200)}`
    for (let cursor = '', token = last.token; cursor !== undefined;) {
      const reply = await this.#ask(path + (cursor && `&cursor=${cursor}`), { token })
      if (!reply) return
      note.entries.push(...reply.json.transfers.map(placed))
      ;[cursor, token] = [reply.json.next_cursor, reply.token]
    }
    this.notes.push(note)
  }

  async #bundles({ height, token }) {
    const note = { bundled: oneOf(this.#witness.keys), status: oneOf(['confirmed', 'final']), from: [height, 0], entries: [] }
    note.next = note.from
    for (let page = 0; page < 3; page++) {
      const query = `from_height=${note.next[0]}&from_index=${note.next[1]}&status=${note.status}&limit=${randomInt(1, 40)}`
      const reply = await this.#ask(`/v1/accounts/${note.bundled}/receipts?${query}`, { token })
      if (!reply) return
      note.entries.push(...readBundle(reply.json.bundle))
      ;[note.next, token] = [[reply.json.next_height, reply.json.next_index], reply.token]
    }
    this.notes.push(note)
  }

  // #lookUp asks after an old transfer in three ways. Sending it again needs no token: it may be pending, but never refused.
  async #lookUp({ saved: id, raw, token }) {
    const found = await this.#ask(`/v1/transfers/${id}`, { token })
    const receipt = await this.#ask(`/v1/transfers/${id}/receipt`, { token: found?.token })
    const again = await this.#ask('/v1/transfers', { body: { transfer: raw } })
    if (!found || !receipt || !again) return
    this.notes.push({ lookedUp: raw, status: found.json.status, again: again.json.status, entries: [placed(found.json), readReceipt(receipt.json.receipt)] })
  }
}

// events yields a stream's whole events, for two seconds at most.
async function* events(url, lastID) {
  try {
    const reply = await fetch(url, { headers: lastID ? { 'Last-Event-ID': lastID } : {}, signal: AbortSignal.timeout(2000) })
    let text = ''
    for await (const piece of reply.body.pipeThrough(new TextDecoderStream())) {
      const whole = (text + piece).split('\n\n')
      text = whole.pop()
      for (const [, id, name, data] of whole.map((event) => event.match(/^id: (.*)\nevent: (.*)\ndata: (.*)$/)).filter(Boolean)) {
        yield { id, name, data: JSON.parse(data) }
      }
    }
  } catch {
    // Its caller resumes a stream that failed.
  }
}

const line = ({ height, hash, index, raw }) => `${height} ${hash} ${index ?? 'block'} ${raw ?? ''}`
const isBefore = (entry, [height, index]) => entry.height < height || (entry.height === height && entry.index < index)

function checkStream({ stream, from, events, reads }, chain, entriesOf) {
  const told = events.filter((event) => ['block', 'transfer'].includes(event.name))
  const blocks = chain.slice(from, (told.at(-1)?.height ?? 0) + 1).map(({ hash }, i) => ({ height: from + i, hash }))
  const due = [...entriesOf(stream).filter((entry) => entry.height >= from), ...blocks].sort((a, b) => a.height - b.height)
  assert.deepEqual(told.map(line), due.slice(0, told.length).map(line), `a stream from ${from} missed or repeated something`)
  const shown = [{ height: 0, final: 0 }]
  for (const { name, height } of events) {
    const before = shown.at(-1)
    assert(name !== 'final' || height >= before.final, `P2: a stream took final block ${before.final} back to ${height}`)
    shown.push({ height: Math.max(before.height, height ?? 0), final: name === 'final' ? height : before.final })
  }
  for (const read of reads) {
    const { height, final } = shown[read.after]
    assert(read.height >= height && read.final >= final, `P3: ${JSON.stringify(read)} is older than events of block ${height}, final ${final}`)
  }
}

function checkNote(note, chain, entriesOf) {
  const said = JSON.stringify({ ...note, entries: undefined, events: undefined, reads: undefined })
  assert(!note.denied, `P5: something that was confirmed is denied: ${said}`)
  if (note.stream) checkStream(note, chain, entriesOf)
  if (note.period) {
    const due = entriesOf([note.period]).filter(({ height }) => chain[height].time >= note.since && chain[height].time < note.until)
    assert.deepEqual(note.entries.map(line), (note.order === 'oldest' ? due : due.reverse()).map(line), `a period's history is wrong: ${said}`)
  }
  if (note.bundled) {
    const due = entriesOf([note.bundled]).filter((entry) => !isBefore(entry, note.from) && isBefore(entry, note.next))
    assert.deepEqual(note.entries.map(line), due.map(line), `bundles missed or repeated something: ${said}`)
    assert(note.status !== 'final' || note.entries.every((entry) => entry.depth === 6), `a bundle is not final: ${said}`)
  }
  if (note.lookedUp) {
    for (const { height, hash, index, raw } of note.entries) {
      assert.deepEqual([hash, raw, raw], [chain[height]?.hash, chain[height]?.transfers[index], note.lookedUp], `P1: a transfer has moved: ${said}`)
    }
    assert(note.status !== 'final' || note.entries[1].depth === 6, `P2: a receipt took final back: ${said}`)
    assert.notEqual(note.again, 'rejected', `P5: a confirmed transfer was rejected: ${said}`)
  }
}

// checkHistory throws if an answer was wrong, or if doctored notes would have passed.
function checkHistory(notes, chain) {
  const entries = chain.flatMap(({ hash, transfers }, height) => transfers.map((raw, index) => ({ height, hash, index, raw })))
  const byAccount = new Map()
  const entriesOf = (accounts) => {
    const names = ({ raw }) => accounts.includes(raw.slice(2, 66)) || accounts.includes(raw.slice(66, 130))
    if (!byAccount.has(String(accounts))) byAccount.set(String(accounts), entries.filter(names))
    return byAccount.get(String(accounts))
  }
  for (const note of notes) checkNote(note, chain, entriesOf)

  const [stream] = notes
  const [period, bundled, lookedUp] = ['period', 'bundled', 'lookedUp'].map((kind) => notes.find((note) => note[kind] && note.entries.length > 1))
  const doctored = [
    [/a stream from/, { ...stream, events: stream.events.toSpliced(stream.events.findIndex((event) => event.raw), 1) }],
    [/P2: a stream/, { ...stream, events: [...stream.events, { name: 'final', height: 0 }] }],
    [/P3/, { ...stream, reads: [{ after: stream.events.length, height: 1, final: 0 }] }],
    [/a period's/, { ...period, entries: period.entries.slice(1) }],
    [/bundles missed/, { ...bundled, entries: bundled.entries.slice(1) }],
    [/P1/, { ...lookedUp, entries: [{ ...lookedUp.entries[0], index: -1 }] }],
  ]
  for (const [promise, note] of doctored) assert.throws(() => checkNote(note, chain, entriesOf), promise)

  const count = (kind) => notes.filter((note) => note[kind]).length
  const total = (field) => notes.reduce((sum, note) => sum + (note[field]?.length ?? 0), 0)
  return { events: total('events'), reads_after_events: total('reads'), periods: count('period'), bundles: count('bundled'), receipts: count('lookedUp') }
}

module.exports = { Historian, checkHistory }
