// One replica of a service, for the tests in test/postgres. replica_test.go there describes it, and is its twin in Go.

import { readFileSync, writeSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import pg from "pg";

import { Client, Genesis, PrivateKey, type Signer } from "../src/index.js";
import { PostgresStore } from "../src/postgres.js";

const { DATABASE_URL, GATEWAYS, GENESIS, PAYER, SHOP, PATIENCE_MS } = process.env;
const client = new Client({
  gateways: GATEWAYS!.split(","),
  genesis: new Genesis(readFileSync(GENESIS!, "utf8")),
  patienceMs: Number(PATIENCE_MS) || undefined,
});
const [key, shop] = [PrivateKey.dev(Number(PAYER)), PrivateKey.dev(Number(SHOP)).address];
const pool = new pg.Pool({ connectionString: DATABASE_URL, max: 4 });
const say = (reply: object) => writeSync(1, JSON.stringify(reply) + "\n");

let trap: { at: string; signal: number } | undefined;
let signingMs = 0;
function pass(place: string): void {
  if (trap?.at !== place) return;
  const { signal } = trap;
  trap = undefined;
  say({ event: "trapped" });
  process.kill(process.pid, signal);
}

async function open(address: string): Promise<PostgresStore> {
  for (; ; await sleep(100)) {
    const store = await PostgresStore.open(pool, client.genesis.chainId, address).catch(console.error);
    if (store) return store;
  }
}

const store = await open(key.address);
const lock = store.lock.bind(store);
store.lock = async (...args) => {
  const held = await lock(...args);
  return { ...held, save: (records) => held.save(records).then(() => pass("saved")) };
};
const signer: Signer = {
  publicKey: key.publicKey,
  async sign(message) {
    pass("signing");
    if (signingMs > 0) await sleep(signingMs);
    return key.sign(message);
  },
};
const wallet = client.wallet(signer, store);

async function pay(refs: string[]): Promise<void> {
  try {
    const payments = refs.map((ref) => ({ ref, to: shop, amount: 500n, memo: ref }));
    const outcomes = await wallet.sendAll(payments, { timeoutMs: 60_000 });
    for (const [i, { status, id }] of outcomes.entries()) say({ ref: refs[i], status, id });
  } catch (error) {
    for (const ref of refs) say({ ref, error: String(error) });
  }
}

async function receive(): Promise<void> {
  const deposits = await open(shop);
  for (; ; await sleep(100)) {
    await deposits
      .receive(client, { name: "credits" }, async (db, { transfer }) => {
        await db.query("INSERT INTO credits (memo) VALUES ($1)", [new TextDecoder().decode(transfer.memo)]);
        pass("crediting");
      })
      .catch(console.error);
  }
}

say({ event: "ready" });
for await (const line of createInterface(process.stdin)) {
  const command = JSON.parse(line);
  [trap, signingMs] = [command.trap ?? trap, command.signing_ms ?? signingMs];
  if (command.receive) void receive();
  if (command.pay) void pay(command.pay);
}
process.exit();
