// What an outsider needs to talk to Quillway: the bytes of a transfer, HTTP/1.1, and the command line.
// It uses only Node's own library, and none of the project's code.
'use strict'
const { spawn } = require('node:child_process')
const crypto = require('node:crypto')
const fs = require('node:fs')
const net = require('node:net')
const os = require('node:os')
const path = require('node:path')
const { setTimeout: sleep } = require('node:timers/promises')

const sha256 = (...parts) => crypto.createHash('sha256').update(Buffer.concat(parts.map((p) => Buffer.from(p)))).digest()
const hex = (text) => Buffer.from(text, 'hex')
const u64 = (n) => hex(BigInt(n).toString(16).padStart(16, '0'))
const DOMAIN = 'quillway/transfer/v1'
const SAVED = ['confirmed', 'anchored', 'final']
const KIND = { pay: 1, freeze: 2, unfreeze: 3, seize: 4, admit: 5 }
const MARK = 'qwacct'
const NETWORK_ACCOUNT = Buffer.from('quillway/network-account'.padEnd(32, '\0')).toString('hex')
const PKCS8_ED25519 = hex('302e020100300506032b657004220420')
const SPKI_ED25519 = hex('302a300506032b6570032100')

function devAccount(index) {
  const der = Buffer.concat([PKCS8_ED25519, sha256(`quillway/dev/${index}`)])
  const secret = crypto.createPrivateKey({ key: der, format: 'der', type: 'pkcs8' })
  const key = crypto.createPublicKey(secret).export({ format: 'der', type: 'spki' }).subarray(-32).toString('hex')
  return { secret, key }
}

const marked = (currency, tail) => Buffer.concat([Buffer.from(MARK), Buffer.of(currency), tail]).toString('hex')
const currencyOf = (key) => (key.startsWith(Buffer.from(MARK).toString('hex')) ? hex(key)[MARK.length] : 0)
const policyAddress = (policy, currency) => marked(currency, sha256('quillway/policy/v1', policy).subarray(0, 25))

// policyAccount is the account from which any `needed` of the holders can send.
function policyAccount(currency, needed, unsorted) {
  const holders = unsorted.toSorted((a, b) => Buffer.compare(hex(a.key), hex(b.key)))
  const policy = Buffer.concat([Buffer.of(needed, holders.length), ...holders.map((holder) => hex(holder.key))])
  return { key: policyAddress(policy, currency), currency, policy, needed, holders }
}

// Of a policy, the keys from number firstKey on sign, round to the start. A seizure is signed `by` another than its sender.
function sign(chainID, from, { to, amount = 1, fee = 0, nonce = 0, validUntil = 0, memo = '', tag = '', kind = KIND.pay, version = tag ? 0x80 | kind : kind, by = from, firstKey = 0 }) {
  const numbers = [amount, fee, nonce, validUntil].map(u64)
  const body = Buffer.concat([Buffer.of(version), hex(from.key), hex(to), ...numbers, Buffer.of(memo.length), Buffer.from(memo), hex(tag), by.policy ?? hex('')])
  const message = Buffer.concat([Buffer.from(DOMAIN), hex(chainID), body])
  const { holders = [by], needed = 1 } = by
  const signers = Array.from({ length: needed }, (_, i) => (firstKey + i) % holders.length).sort()
  const who = by.policy ? Buffer.of(signers.reduce((bits, i) => bits | (1 << i), 0)) : hex('')
  const signatures = signers.map((i) => crypto.sign(null, message, holders[i].secret))
  return { id: sha256(message).toString('hex'), raw: Buffer.concat([body, who, ...signatures]).toString('hex') }
}

function parse(chainID, raw) {
  const bytes = hex(raw)
  const [amount, fee, nonce, validUntil] = [65, 73, 81, 89].map((at) => bytes.readBigUInt64BE(at))
  const [tagged, hasRef, dated] = [0x80, 0x40, 0x20].map((flag) => (bytes[0] & flag) !== 0)
  const memoEnd = 98 + bytes[97]
  const bodyEnd = memoEnd + (tagged ? 8 : 0) + (hasRef ? 24 : 0) + (dated ? 8 : 0)
  const policy = bytes.length > bodyEnd + 64 ? bytes.subarray(bodyEnd, bodyEnd + 2 + 32 * bytes[bodyEnd + 1]) : undefined
  const signedEnd = bodyEnd + (policy?.length ?? 0)
  const message = Buffer.concat([Buffer.from(DOMAIN), hex(chainID), bytes.subarray(0, signedEnd)])
  return {
    id: sha256(message).toString('hex'), kind: bytes[0] & 0x1f, from: raw.slice(2, 66), to: raw.slice(66, 130), amount, fee, nonce: Number(nonce), validUntil: Number(validUntil),
    tagged, deadline: dated ? Number(bytes.readBigUInt64BE(bodyEnd - 8)) : Infinity,
    ...(hasRef && { stub: sha256(bytes.subarray(1, 33), bytes.subarray(memoEnd, memoEnd + 16)).toString('hex', 0, 16), since: Number(bytes.readBigUInt64BE(memoEnd + 16)) }),
    ...(policy && { policy, message, who: bytes[signedEnd], signatures: bytes.subarray(signedEnd + 1) }),
  }
}

function isSignedByPolicy({ policy, message, who, signatures }) {
  const [needed, count] = policy
  const keys = Array.from({ length: count }, (_, i) => policy.subarray(2 + 32 * i, 34 + 32 * i)).filter((_, i) => (who >> i) & 1)
  const holds = (key, i) => crypto.verify(null, message, { key: Buffer.concat([SPKI_ED25519, key]), format: 'der', type: 'spki' }, signatures.subarray(64 * i, 64 * (i + 1)))
  return keys.length === needed && signatures.length === 64 * needed && keys.every(holds)
}

// call never throws: a connection that fails or times out has status 0.
async function call(url, { body, token, client, timeoutMs = 45_000 } = {}) {
  try {
    const reply = await fetch(url, {
      method: body === undefined ? 'GET' : 'POST',
      body: typeof body === 'object' ? JSON.stringify(body) : body,
      headers: { 'Content-Type': 'application/json', ...(token && { 'Quillway-Seen': token }), ...(client && { 'X-Forwarded-For': client }) },
      signal: AbortSignal.timeout(timeoutMs),
    })
    const text = await reply.text()
    const json = reply.headers.get('Content-Type')?.includes('json') ? JSON.parse(text) : {}
    return { status: reply.status, ok: reply.ok, headers: reply.headers, token: reply.headers.get('Quillway-Seen'), text, json }
  } catch (error) {
    return { status: 0, ok: false, text: String(error), json: {} }
  }
}

// flood sends a gateway more bodies at once than it has room for, from clients that read nothing until they
// have sent everything. It counts the HTTP statuses that they hear, and the errors of those that hear none.
async function flood(gateway) {
  const [clients, bodyBytes] = [60, 7 << 20]
  const { hostname, port } = new URL(gateway)
  const body = Buffer.from('{"transfers":["00"]}'.padStart(bodyBytes))
  const sockets = Array.from({ length: clients }, () => net.connect(port, hostname).pause().setTimeout(45_000))
  const heard = sockets.map((socket) => new Promise((resolve) => {
    socket.on('data', (data) => resolve(data.toString().split(' ')[1])).on('error', (error) => resolve(error.code))
    for (const event of ['close', 'timeout']) socket.on(event, () => resolve(event))
  }))
  const send = (data) => Promise.all(sockets.map((socket) => new Promise((resolve) => socket.write(data, resolve))))
  await send(`POST /v1/transfers/batch HTTP/1.1\r\nHost: ${hostname}\r\nContent-Length: ${bodyBytes}\r\n\r\n`)
  await send(body.subarray(0, -1))
  await sleep(2000)
  await send(body.subarray(-1))
  for (const socket of sockets) socket.resume()
  const answers = {}
  for (const answer of await Promise.all(heard)) answers[answer] = (answers[answer] ?? 0) + 1
  for (const socket of sockets) socket.destroy()
  return answers
}

async function until(what, done, patienceMs = 60_000) {
  for (const deadline = Date.now() + patienceMs; Date.now() < deadline; await sleep(100)) {
    const result = await done()
    if (result) return result
  }
  throw new Error(`waited ${patienceMs / 1000} s for ${what}`)
}

// A Lab is a temporary folder and the processes started in it. None outlives the script.
class Lab {
  folder = fs.mkdtempSync(path.join(os.tmpdir(), 'quillway-outside-'))
  dir = path.join(this.folder, 'net')
  program = process.env.QUILLWAY ? path.resolve(process.env.QUILLWAY) : path.join(this.folder, 'bin', 'quillway')
  #children = new Set()

  static async run(script) {
    const lab = new Lab()
    for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(130))
    process.on('exit', () => lab.#children.forEach((child) => child.kill()))
    try {
      if (!process.env.QUILLWAY) await lab.#start('go', ['build', '-o', lab.program, './cmd/quillway'], path.join(__dirname, '../..')).must()
      await script(lab)
      await lab.devnet?.stop()
      if (!process.env.KEEP) fs.rmSync(lab.folder, { recursive: true })
      process.exit(0)
    } catch (error) {
      console.error(`FAILED: ${error.stack}\nThe logs and records are in ${lab.folder}`)
      process.exit(1)
    }
  }

  #start(program, args, cwd, env) {
    const child = spawn(program, args.map(String), { cwd, env: { ...process.env, ...env }, stdio: ['ignore', 'pipe', 'pipe'] })
    const output = { out: '', err: '' }
    child.stdout.on('data', (data) => (output.out += data))
    child.stderr.on('data', (data) => (output.err += data))
    this.#children.add(child)
    const ended = new Promise((resolve) => child.on('close', (code) => resolve({ code, ...output })))
    ended.then(() => this.#children.delete(child))
    const must = async () => {
      const { code, out, err } = await ended
      if (code !== 0) throw new Error(`${args.join(' ')}: exit ${code}\n${out.slice(-3000)}${err.slice(-3000)}`)
      return out
    }
    const json = async () => JSON.parse((await must()).trim().split('\n').at(-1))
    return { ended, output, must, json, stop: (signal) => (child.kill(signal), must()) }
  }

  quillway(...args) {
    return this.quillwayAt(this.folder, ...args)
  }

  // quillwayAt runs a command as the user whose home that is, with what that user's commands have remembered.
  quillwayAt(home, ...args) {
    return this.#start(this.program, args, this.folder, { HOME: home, XDG_CONFIG_HOME: home, XDG_CACHE_HOME: home })
  }

  manifest() {
    return JSON.parse(fs.readFileSync(path.join(this.dir, 'devnet.json')))
  }

  genesis() {
    return JSON.parse(fs.readFileSync(path.join(this.dir, 'genesis.json')))
  }

  async startDevnet(...flags) {
    this.devnet = this.quillway('devnet', '--dir', this.dir, ...flags)
    await Promise.race([this.devnet.must(), until('devnet.json', () => fs.existsSync(path.join(this.dir, 'devnet.json')))])
    return this.manifest()
  }
}

module.exports = {
  KIND, Lab, NETWORK_ACCOUNT, SAVED, call, currencyOf, devAccount, flood, isSignedByPolicy, marked, parse, policyAccount, policyAddress, sha256, sign, sleep, until,
}
