// One replica of a service, for the tests in test/postgres. replica_test.go there describes it, and is its twin in Go.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { Approval, Client, Genesis, Pocket, PrivateKey, type Store, StoreBehindError } from "@tallyport/quillway";
import pg from "pg";

import { Account, type Credit } from "../src/index.js";

const { DATABASE_URL, GATEWAYS, GENESIS, PAYER, SHOP, PLAN, KEYLESS, REFUSES, SIGN_MS, EVEN_IF_FROZEN } = process.env;
const client = new Client({ gateways: GATEWAYS!.split(","), genesis: new Genesis(readFileSync(GENESIS!, "utf8")) });
const [key, shop] = [PrivateKey.dev(Number(PAYER)), PrivateKey.dev(Number(SHOP)).address];
client.readAs({ signer: PrivateKey.dev(Number(SHOP)) });
for (let i = 0; i < Number(process.env.READERS ?? 0); i++) client.readAs({ signer: PrivateKey.dev(10 + i) });
// With $CONNECTIONS the pool opens so many at once, and keeps them.
const connections = Number(process.env.CONNECTIONS ?? 0);
const pool = new pg.Pool({ connectionString: DATABASE_URL, max: connections || 6, min: connections });
for (const connection of await Promise.all(Array.from({ length: connections }, () => pool.connect())))
  connection.release();
pg.types.setTypeParser(pg.types.builtins.INT8, Number); // as many services do
const log = (error: unknown) => console.error(String(error));

async function open(address: string): Promise<Account> {
  for (; ; await sleep(100)) {
    const account = await Account.open(pool, client, address).catch(log);
    if (account) return Object.assign(account, { onError: log });
  }
}

const [payer, receiver] = [await open(key.address), await open(shop)];
const keyService = {
  publicKey: key.publicKey,
  async sign(message: Uint8Array) {
    if (REFUSES && Buffer.from(message).includes(REFUSES)) throw new Error("over the limit");
    return sleep(Number(SIGN_MS ?? 0), key.sign(message));
  },
};
if (process.env.RECONCILES)
  await payer
    .withStore(async (store) => {
      const [wallet, behind, ref] = [client.wallet(key, store), new StoreBehindError(0, 1), process.env.NAMES];
      const paid = ref ? [{ ref, transfer: (await wallet.missing(behind)).missing[0]!.transfer }] : [];
      await wallet.reconcile(behind, paid);
    })
    .catch(log);
if (process.env.PUBLISHES) await payer.withStore((store) => client.wallet(key, store).publish());
if (!KEYLESS) void payer.pay((store) => client.wallet(SIGN_MS || REFUSES ? keyService : key, store)); // if it throws, the process ends

for (const account of process.env.ALSO_PAYS?.split(" ") ?? []) {
  const [number, currency] = account.split(":").map(Number) as [number, number];
  const newWallet = (store?: Store) => client.wallet({ currency, signers: [PrivateKey.dev(number)] }, store);
  void open(newWallet().address).then((account) => account.pay(newWallet));
}

function revive(this: { to: string }, name: string, value: string): unknown {
  if (name === "approval") return Approval.parse(this.to, value);
  return name === "pocket" ? Pocket.parse(value) : name === "expiresAt" ? new Date(value) : value;
}

const credit: Credit = (tx, { transfer }) =>
  tx.query("INSERT INTO credits (ref) VALUES ($1)", [new TextDecoder().decode(transfer.memo)]);
void (async () => {
  for (; PLAN; await sleep(100)) await receiver.receive(PLAN, credit).catch(log);
})();

for await (const line of createInterface({ input: process.stdin })) {
  const [ref, amount, order = "{}", deadline = "{}"] = line.split(" ") as [string, string, string?, string?];
  payer
    .send(
      {
        ref,
        to: shop,
        amount: BigInt(amount),
        memo: ref,
        evenIfFrozen: ref === EVEN_IF_FROZEN,
        ...JSON.parse(order, revive),
      },
      { timeoutMs: Infinity, ...JSON.parse(deadline) },
    )
    .then(
      ({ status, id }) => process.stdout.write(`${ref} ${status} ${id ?? "-"}\n`),
      (error: Error) => process.stdout.write(`${ref} error ${error.name}\n`),
    );
}
process.exit();
