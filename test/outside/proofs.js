// Reads receipts and bundles by docs/reference/formats.md. It follows each transfer's path to its header, and gives
// that header's hash. It does not check BLS signatures: its caller compares the hash with the chain's.
'use strict'
const assert = require('node:assert/strict')
const { sha256 } = require('./wire')

const HEADER_BYTES = 404
const TURN_BYTES = 52

class Reader {
  constructor(text, mark = '') {
    this.rest = Buffer.from(text, 'hex')
    assert.equal(this.take(mark.length).toString(), mark)
  }

  take(length) {
    assert(length <= this.rest.length, 'a proof is cut short')
    const taken = this.rest.subarray(0, length)
    this.rest = this.rest.subarray(length)
    return taken
  }

  u8 = () => this.take(1)[0]
  u32 = () => this.take(4).readUInt32BE()
  u64 = () => this.take(8).readBigUInt64BE()
  hash = () => this.take(32)
  bytes = () => this.take(this.u32())
  list = (item) => Array.from({ length: this.u32() }, item)
  maybe = (item) => this.take(1)[0] === 1 && item()
  end = () => assert.equal(this.rest.length, 0, 'bytes follow a proof')

  header = () => {
    const bytes = this.take(HEADER_BYTES)
    const hash = sha256('quillway/header/v1', bytes).toString('hex')
    const [producer, stateRoot] = [92, 168].map((at) => bytes.toString('hex', at, at + 32))
    return { hash, producer, stateRoot, ruleVersion: bytes.readUInt32BE(240), height: Number(bytes.readBigUInt64BE()), time: Number(bytes.readBigUInt64BE(124)), count: bytes.readUInt32BE(132), transferRoot: bytes.subarray(136, 168), history: bytes.subarray(200, 232) }
  }

  certificate = () => [this.bytes(), this.take(48)]
  member = () => [this.bytes(), this.hash(), this.bytes()]
  mandate = () => [this.take(TURN_BYTES), this.list(() => [this.hash(), this.bytes()]), this.take(8 + 32 + 1), this.certificate()]
  mark = () => [this.take(8 + 32 + 8 + 8), this.maybe(this.certificate)]
  signerSet = () => [this.take(8), this.list(() => [this.bytes(), this.take(32 + 96 + 48 + 8), this.bytes()])]

  settings = () => {
    const [, minFee, reserve, , , , more] = [this.take(4 + 8), this.u64(), this.u64(), this.u32(), this.list(this.member), this.list(this.member), this.bytes()]
    return { minFee, reserve, more: more.toString('hex') }
  }

  // signed gives settings only for a switch block.
  signed = () => {
    const [header, , change] = [this.header(), this.maybe(this.mandate), this.maybe(() => [this.take(8), this.maybe(this.signerSet), this.settings(), this.certificate()])]
    if (header.ruleVersion >= 4) this.mark()
    this.certificate()
    return { header, settings: change && change[2] }
  }

  // settlement checks that the block is in the history of the one that the base transaction anchors.
  settlement(header) {
    const top = this.maybe(this.header) || header
    const path = this.list(this.hash)
    if (top !== header) assert.deepEqual(climb(Buffer.from(header.hash, 'hex'), header.height, top.height, path), top.history)
    assert(this.bytes().includes(Buffer.from(top.hash, 'hex')), 'the base transaction anchors another block')
    this.u32()
    this.list(this.hash)
    const depth = this.list(() => this.take(80)).length
    this.hash()
    return depth
  }
}

const leftLeaves = (count) => 2 ** Math.floor(Math.log2(count - 1))
const leaf = (data) => sha256([0], data)
const node = (left, right) => sha256([1], left, right)

function climb(data, position, count, path) {
  if (count === 1) return path.length === 0 && leaf(data)
  const [left, below, sibling] = [leftLeaves(count), path.slice(0, -1), path.at(-1)]
  return position < left ? node(climb(data, position, left, below), sibling) : node(sibling, climb(data, position - left, count - left, below))
}

// rootOf uses up the hashes, which stand for the subtrees that hold none of the entries.
function rootOf(entries, first, count, hashes) {
  const inside = entries.filter(({ index }) => index >= first && index < first + count)
  if (inside.length === 0) return hashes.shift()
  if (count === 1) return leaf(inside[0].transfer)
  const left = leftLeaves(count)
  return node(rootOf(inside, first, left, hashes), rootOf(inside, first + left, count - left, hashes))
}

const proved = ({ height, hash }, { index, transfer }, depth) => ({ height, hash, index, raw: transfer.toString('hex'), depth: depth || 0 })

function readReceipt(text) {
  const r = new Reader(text, 'QWr1')
  const [transfer, index, path, header] = [r.bytes(), r.u32(), r.list(r.hash), r.header(), r.certificate()]
  assert.deepEqual(climb(transfer, index, header.count, path), header.transferRoot, 'a receipt does not lead to its header')
  const depth = r.maybe(() => r.settlement(header))
  r.list(r.hash) // the path to its signers' retirement
  r.list(r.signed)
  r.end()
  return proved(header, { index, transfer }, depth)
}

function readBundle(text) {
  const r = new Reader(text, 'QWu1')
  r.list(r.signed)
  const parts = r.list(() => {
    const [entries, hashes, header] = [r.list(() => ({ index: r.u32(), transfer: r.bytes() })), r.list(r.hash), r.header(), r.certificate()]
    assert.deepEqual([rootOf(entries, 0, header.count, hashes), hashes], [header.transferRoot, []], 'a bundle does not lead to its header')
    const depth = r.maybe(() => r.settlement(header))
    r.list(r.hash) // the path to its signers' retirement
    return entries.map((entry) => proved(header, entry, depth))
  })
  r.end()
  return parts.flat()
}

module.exports = { Reader, readBundle, readReceipt }
