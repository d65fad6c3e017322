import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, type Period, PrivateKey, toAddress, type Wallet } from "../src/index.js";
import { OPENING, PATIENCE_MS, startDevnet } from "./devnet.js";

test("statements add up under fees and a reserve", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet(..."--producers 1 --min-fee 2 --reserve 50".split(" "));
  t.after(() => devnet.stop());
  const { gateways, genesis } = devnet;
  const client = devnet.connect();
  const [payer, shop] = [client.wallet(PrivateKey.dev(0)), client.wallet(PrivateKey.generate())];
  const pay = (from: Wallet, to: Wallet, amount: bigint, fee: bigint) => from.send({ to: to.address, amount, fee });
  const books = async (address: string, period: Period = {}, through = client) => {
    const { opening, movements, closing, complete } = await through.statement(address, period);
    assert.equal(
      movements.reduce((balance, m) => balance + m.in - m.out - m.fee, opening),
      closing,
    );
    return [opening, movements.length, closing, complete];
  };
  await pay(payer, shop, 1000n, 12n); // too little to create the producer's account
  const second = await pay(payer, shop, 500n, 62n);
  await pay(shop, shop, 7n, 5n);
  const fourth = await pay(shop, payer, 100n, 2n);

  assert.deepEqual(await books(shop.address), [0n, 4, 1393n, true]);
  const period = { since: new Date(second.timeMs!), until: fourth.timeMs };
  assert.deepEqual(await books(shop.address, period), [1000n, 2, 1495n, true]);
  assert.deepEqual(await books(shop.address, { since: fourth.timeMs }), [1495n, 1, 1393n, true]);
  assert.deepEqual(await books(shop.address, { since: fourth.timeMs! + 86_400_000 }), [1393n, 0, 1393n, false]);
  assert.deepEqual(await books(payer.address), [OPENING, 3, OPENING - 1474n, true]);
  assert.equal((await client.history(shop.address, period)).transfers.length, 2);

  const producer = toAddress(genesis.settings.standing[0]!.key);
  assert.deepEqual(await books(producer), [0n, 2, 63n, true]);
  assert.deepEqual(await books(producer, { since: second.timeMs! + 1 }), [60n, 1, 63n, true]);
  // The same holds if the genesis lists the producer with a balance of 0.
  genesis.file.opening.accounts += 100;
  const empty = { height: 1, index: 0, balance: "0", nonce: 0 };
  assert.equal((await devnet.connect().statement(producer, { from: empty })).movements.length, 2);
  genesis.file.opening.accounts -= 100;

  const hole = { first_height: 1, last_height: fourth.height!, lost: true };
  for (const text of ["/tenures", "transfers=true"]) {
    const withHole: typeof fetch = async (url, init) =>
      String(url).includes(text)
        ? Response.json({ code: "unavailable", detail: "it has a hole", retry: true, hole }, { status: 503 })
        : fetch(url, init);
    await assert.rejects(books(producer, {}, new Client({ gateways, genesis, fetch: withHole })), { hole });
  }

  const skippingTo = (height: number) => {
    const skip: typeof fetch = (url, init) =>
      fetch(String(url).replace("from_height=1&", `from_height=${height}&`), init);
    return new Client({ gateways, genesis, fetch: skip, patienceMs: 1000 });
  };
  await assert.rejects(books(shop.address, {}, skippingTo(second.height!)), /credits of 1000 are missing/);
  await assert.rejects(books(shop.address, {}, skippingTo(fourth.height!)), { name: "OmissionError" });
  await assert.rejects(books(payer.address, {}, skippingTo(second.height!)), /lacks some/);
});
