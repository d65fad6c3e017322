// A user's program on the TypeScript packages. It orders payments until it is killed, and prints all that it is told.
//
//     node machine.mjs wallet|replica|plan|credits SDK KEY
//
// Machines share no state but the clock, from which they all draw the same names. A payment's memo is its name.

import { readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

const [role, sdk, keyNumber] = process.argv.slice(2);
const { Client, Genesis, PrivateKey } = await import(`${sdk}/typescript/dist/src/index.js`);
const genesis = new Genesis(readFileSync(process.env.QUILLWAY_GENESIS, "utf8"));
const client = new Client({ gateways: process.env.QUILLWAY_GATEWAYS.split(","), genesis });
const isEarlier = !client.readAs; // the release before has no closes, deadlines or plans
const [key, to] = [PrivateKey.dev(Number(keyNumber)), PrivateKey.dev(300).address];

const below = (n) => Math.floor(Math.random() * n);
const tell = (fields) => console.log(JSON.stringify(fields));
const someNumber = () => Math.floor(Date.now() / 700) - below(below(3) ? 2 : 200);
const orderOf = (n) => ({ ref: `order-${n}`, memo: `order-${n}`, to, amount: n % 13 ? 1500n : 10n ** 15n });
const someOrders = () => [...new Set(Array.from({ length: below(3) ? 1 : 6 }, someNumber))].map(orderOf);
const someBatch = (first = someNumber()) =>
  Array.from({ length: 120 }, (_, i) => `batch-${first - (first % 20) + i}`).map((ref) => ({ ref, memo: ref, to, amount: 1500n }));
const timeoutMs = () => [150, 1000, 8000, 8000][below(4)];

/** An error says that nothing was sent, which the chain can show only for a payment that nobody orders again. */
async function report(orders, call) {
  try {
    const outcomes = await call;
    for (const [i, { status, id, reason }] of outcomes.entries())
      tell({ name: orders[i].memo, status, id: id || undefined, reason });
    return outcomes;
  } catch (error) {
    for (const { memo, ref } of orders) tell({ name: memo, status: ref ? "refused" : "unsent", reason: String(error) });
    return [];
  }
}

async function repeat(work) {
  for (;;) await Promise.all([work(), sleep(300 + below(900))]);
}

async function runWallet() {
  const { FileStore } = await import(`${sdk}/typescript/dist/src/node.js`);
  const wallet = client.wallet(key, await FileStore.open("store.jsonl"));
  wallet.maxFee = 3n;
  const step = async () => {
    let orders = someOrders();
    if (isEarlier) return report(orders, wallet.sendAll(orders, { timeoutMs: timeoutMs() }));
    const memo = `lone-${crypto.randomUUID()}`;
    switch (below(10)) {
      case 0:
        return report(orders, wallet.closeRefs("cancelled", orders.map(({ ref }) => ref), { timeoutMs: timeoutMs() }));
      case 1:
        if (process.env.PUBLISH) return wallet.publish({ timeoutMs: 8000 }).catch(() => undefined);
        break;
      case 4:
        if (below(4) === 0) orders = someBatch();
        break;
      case 2:
        orders = [{ memo, to, amount: 1500n }];
        break;
      case 3:
        orders = [{ memo, to, amount: 1500n, ref: await wallet.newRef({ timeoutMs: 2000 }).catch(() => undefined) }];
    }
    if (below(3) === 0) for (const order of orders) order.expiresMs = [50, 400, 3000][below(3)];
    const [first] = await report(orders, wallet.sendAll(orders, { timeoutMs: timeoutMs() }));
    if (first?.status !== "pending") return;
    const deadline = { timeoutMs: timeoutMs() };
    const asking = below(2) ? wallet.cancel(first.transfer, deadline) : client.check(first.transfer, deadline);
    await report([{ memo: orders[0].memo, ref: "sent" }], Promise.all([asking]));
  };
  await Promise.all([repeat(step), repeat(step)]);
}

async function openDatabase() {
  const { Pool } = createRequire(`${sdk}/postgres/`)("pg");
  const { Account } = await import(`${sdk}/postgres/dist/src/index.js`);
  const pool = new Pool({ host: "127.0.0.1", user: "record", database: "postgres" }).on("error", () => undefined);
  if (!isEarlier) client.readAs({ signer: key });
  return { pool, account: await Account.open(pool, client, key.address) };
}

/** The configuration has the cursor's plan, or its name until the upgrade of the tables has made one. */
async function readPlan(pool) {
  const kept = readFileSync("../plan", "utf8").trim();
  if (isEarlier || kept.startsWith("{")) return kept;
  const [{ plan }] = (await pool.query("SELECT plan::text FROM quillway_cursors")).rows;
  writeFileSync("../plan", plan, { flag: "r+" });
  return plan;
}

async function runReplica() {
  const { pool, account } = await openDatabase();
  const plan = await readPlan(pool);
  account.onError = (error) => console.error(new Date(), String(error));
  const credit = (tx, { id }) => tx.query("INSERT INTO credits (id) VALUES ($1)", [id]);
  const order = (orders = someOrders()) => report(orders, account.sendAll(orders, { timeoutMs: timeoutMs() }));
  await Promise.all([
    account
      .pay((store) => Object.assign(client.wallet(key, store), { maxFee: 3n }))
      .catch((error) => tell({ status: "stopped", reason: String(error) })),
    repeat(() => account.receive(plan, credit).catch(account.onError)),
    repeat(order),
  ]);
}

const roles = {
  wallet: runWallet,
  replica: runReplica,
  async plan() {
    const { pool, account } = await openDatabase();
    await pool.query("CREATE TABLE credits (place bigserial, id text)");
    console.log(isEarlier ? "deposits" : await account.addCursor("deposits", { height: 0, index: 0 }));
  },
  async credits() {
    const { pool } = await openDatabase();
    tell((await pool.query("SELECT id FROM credits ORDER BY place")).rows.map(({ id }) => id));
  },
};
await roles[role]();
process.exit();
