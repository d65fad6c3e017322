// calls.go, with the TypeScript client.

import { readFileSync } from "node:fs";

import { Client, Genesis, PrivateKey } from "../../sdk/typescript/dist/src/index.js";
import { FileStore } from "../../sdk/typescript/dist/src/node.js";

const [dir, gateway, genesis, dev, size] = process.argv.slice(2);
const client = new Client({ gateways: [gateway], genesis: new Genesis(readFileSync(genesis, "utf8")) });
const [key, to] = [PrivateKey.dev(Number(dev)), PrivateKey.dev(Number(dev) + 1).address];
const payments = Array.from({ length: Number(size) }, (_, i) => ({ ref: `order-${i}`, to, amount: BigInt(1 + (i % 977)), memo: `invoice ${i}` }));
const patient = { timeoutMs: 600_000 };

async function time(name, call) {
  const [began, result] = [performance.now(), await call()];
  console.log(`ts ${name.padEnd(25)} ${size.padStart(7)} ${(performance.now() - began).toFixed(1).padStart(9)} ms`);
  return result;
}

const withWallet = (name, file, call) =>
  time(name, async () => {
    const store = await FileStore.open(`${dir}/${file}${dev}`);
    return call(client.wallet(key, store)).finally(() => store.close());
  });

async function count(stream, counts) {
  let left = payments.length;
  for await (const item of stream) if (counts(item) && --left === 0) return;
}

const { height } = await time("account, the first call", () => client.account(key.address));
let paid;
for (const name of ["sendAll", "sendAll again"]) {
  const outcomes = await withWallet(name, "store", (wallet) => wallet.sendAll(payments, patient));
  if (outcomes.some(({ status }) => status !== "confirmed")) throw new Error("not all were paid");
  paid = outcomes[outcomes.length >> 1];
}
await time("status", () => client.status());
await time("settings", () => client.settings());
await time("account", () => client.account(key.address));
await time("history", () => client.history(key.address, { limit: 1000 }));
await time("receipt", () => client.receipt(paid.id));
await time("lookup", () => client.lookup(paid.id));
await time("check", () => client.check(paid.transfer));
await time("statement", () => client.statement(key.address, patient));
await time("incoming", () => count(client.incoming(to), () => true));
await time("events", () => count(client.events({ accounts: [to], from: height }), ({ name }) => name === "transfer"));
await withWallet("send", "store", (wallet) => wallet.send({ to, amount: 5n }));
await withWallet("checkStore, with no book", "empty", (wallet) => wallet.checkStore(patient));
