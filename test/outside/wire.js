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
const PKCS8_ED25519 = hex('302e020100300506032b657004220420')

function devAccount(index) {
  const der = Buffer.concat([PKCS8_ED25519, sha256(`quillway/dev/${index}`)])
  const secret = crypto.createPrivateKey({ key: der, format: 'der', type: 'pkcs8' })
  const key = crypto.createPublicKey(secret).export({ format: 'der', type: 'spki' }).subarray(-32).toString('hex')
  return { secret, key }
}

function sign(chainID, from, { to, amount = 1, fee = 0, nonce = 0, validUntil = 0, memo = '', tag = '', version = tag ? 0x81 : 1 }) {
  const numbers = [amount, fee, nonce, validUntil].map(u64)
  const body = Buffer.concat([Buffer.of(version), hex(from.key), hex(to), ...numbers, Buffer.of(memo.length), Buffer.from(memo), hex(tag)])
  const message = Buffer.concat([Buffer.from(DOMAIN), hex(chainID), body])
  return { id: sha256(message).toString('hex'), raw: Buffer.concat([body, crypto.sign(null, message, from.secret)]).toString('hex') }
}

function parse(chainID, raw) {
  const bytes = hex(raw)
  const [amount, fee, nonce] = [65, 73, 81].map((at) => bytes.readBigUInt64BE(at))
  const id = sha256(DOMAIN, hex(chainID), bytes.subarray(0, -64)).toString('hex')
  return { id, from: raw.slice(2, 66), to: raw.slice(66, 130), amount, fee, nonce: Number(nonce) }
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

  async startDevnet(...flags) {
    this.devnet = this.quillway('devnet', '--dir', this.dir, ...flags)
    await Promise.race([this.devnet.must(), until('devnet.json', () => fs.existsSync(path.join(this.dir, 'devnet.json')))])
    return this.manifest()
  }
}

module.exports = { Lab, SAVED, call, devAccount, flood, parse, sha256, sign, sleep, until }
