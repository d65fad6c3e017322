// The rules for a transfer's place among its sender's, and the window of refs, by docs/reference/formats.md.
// The window has its full size, since no script here shrinks it.
'use strict'
const assert = require('node:assert/strict')
const { KIND, sha256 } = require('./wire')

const WINDOW_BLOCKS = 4096
const WINDOW_STUBS = 2 ** 24
const RUN_STUBS = 65_536

const word = (bytes, n) => Buffer.from(n.toString(16).padStart(2 * bytes, '0'), 'hex')

class Refs {
  #floor = 0
  #runs = []
  #open = [] // the stubs of the block that is being replayed
  #everUsed = new Set() // every wallet here makes true claims, so no ref may come twice, however far apart
  #fenced = new Set()

  isFenced = (key) => this.#fenced.has(key)

  // take throws unless a transfer may be its sender's next, in the block at a height.
  take(t, nonce, height) {
    assert(!t.tagged || t.kind === KIND.seize || !this.isFenced(t.from), `E200: ${t.id} has a tag, and its sender uses refs`)
    if (!t.stub) return assert.equal(t.nonce, nonce, `P2: ${t.id} is out of its sender's order`)
    assert(!this.#everUsed.has(t.stub), `E200: ${t.id} uses a ref again`)
    const isRemembered = t.since > 0 && t.since >= this.#floor
    assert(t.since < height && (t.nonce === nonce || (t.nonce < nonce && isRemembered)), `E200: ${t.id} has a claim that is too old, or about the future`)
    this.#everUsed.add(t.stub)
    this.#fenced.add(t.from)
    this.#open.push(t.stub)
  }

  endBlock(height) {
    while (this.#open.length > 0) {
      const stubs = this.#open.splice(0, RUN_STUBS)
      this.#runs.push({ height, count: stubs.length, hash: sha256(Buffer.from(stubs.join(''), 'hex')) })
    }
    const isOver = () => this.#runs[0].height <= height - WINDOW_BLOCKS || this.#runs.reduce((sum, run) => sum + run.count, 0) > WINDOW_STUBS
    while (this.#runs.length > 0 && isOver()) {
      this.#floor = this.#runs[0].height
      this.#runs = this.#runs.filter((run) => run.height > this.#floor)
    }
  }

  // hash gives the right child of the state tree's top.
  hash() {
    if (this.#everUsed.size === 0) return Buffer.alloc(32)
    const runs = this.#runs.flatMap(({ height, count, hash }) => [word(8, height), word(4, count), hash])
    return sha256('quillway/window/v1', word(8, this.#floor), word(4, this.#runs.length), ...runs)
  }
}

module.exports = { Refs }
