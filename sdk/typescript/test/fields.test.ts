// Nothing that a caller, a file or a gateway says is dropped or rounded.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  Client,
  Genesis,
  InvalidPaymentError,
  Order,
  Pocket,
  Policy,
  PrivateKey,
  Trade,
  Transfer,
} from "../src/index.js";
import { genesis, hanging, signed, simulate } from "./simulated.js";

const key = PrivateKey.dev(1);
const payment = { to: PrivateKey.dev(2).address, amount: 5n };
const HUGE = 2n ** 62n + 1n;

test("a field that no call would heed is refused before anything is asked", async (t) => {
  const { client, heard } = simulate(t, { gateway: hanging });
  const [wallet, takers] = [client.wallet(key), Policy.of(1, [key.publicKey])];
  const terms = { home: key.address, payee: payment.to, takers };
  const leg = { pocket: new Pocket(terms), amount: 1n };
  const stray = { currncy: "MXN" };
  await assert.rejects(wallet.send({ ...payment, ...{ currency: "MXN" } }), InvalidPaymentError);
  const calls = [
    () => wallet.sendAll([payment, { ...payment, ...stray }]),
    () => wallet.send(payment, { signal: undefined, ...stray }),
    () => wallet.prepare({ to: payment.to, ...stray }),
    () => client.order({ ...payment, from: key.address, ...stray }),
    () => client.trade(leg, { ...leg, ...stray }),
    () => client.trade(leg, leg, { blocks: 1, ...stray }),
    () => client.submit([signed(1, 0)], { wait: "confirmed", ...stray }),
    () => client.account(key.address, { allowStale: true, ...stray }),
    () => client.receipt("00".repeat(32), { wait: "confirmed", ...stray }),
    () => client.history(key.address, { limit: 1, ...stray }),
    () => client.statement(key.address, { since: 1, ...stray }),
    () => client.incoming(key.address, { wait: "confirmed", ...stray }).next(),
    () => client.events({ from: 1, ...stray }),
    () => client.wallet({ signers: [key], ...stray }),
    () => new Client({ genesis, gateways: ["http://gateway"], ...stray }),
    () => new Pocket({ ...terms, ...stray }),
    () => new Genesis({ ...genesis.file, settings: { ...genesis.file.settings, ...stray } }),
    () => Transfer.sign(genesis.chainId, key, { ...payment, nonce: 0, ...stray }),
    () => Order.create(genesis.chainId, key.address, undefined, { ...payment, nonce: 0, ...stray }),
  ];
  for (const call of calls) await assert.rejects(async () => call(), /"currncy" is no field of/, String(call));
  await assert.rejects(client.order({ kind: "take", ...leg, from: key.address }), /a take is from its pocket/);
  assert.equal(heard.length, 0);
});

test("a file has no field that would look as if it counted", () => {
  const order = Order.create(genesis.chainId, key.address, undefined, { ...payment, nonce: 0 });
  const text = JSON.stringify(order);
  assert.equal(Order.parse(text).amount, 5n);
  assert.throws(() => Order.parse(text.replace("{", '{"amount":"1",')), /"amount" is no field/);
  assert.throws(() => Order.parse(text.replace("{", '{"\\u0075nsigned" :"00",')), /is repeated/);
  assert.throws(() => Trade.parse(`{"legs":[${text},${text}],"unsigned":"00"}`), /"unsigned" is no field/);
});

test("a devnet's genesis may have fields that only its root covers", () => {
  const [{ opening }, dev] = [genesis.file, { keyed: 1, balance: "1", money: true, gap: 2 }];
  assert.ok(new Genesis({ ...genesis.file, opening: { ...opening, dev } }));
});

test("no number of 64 bits is rounded", async (t) => {
  const transfer = Transfer.sign(genesis.chainId, key, { ...payment, nonce: 0, validUntil: HUGE });
  assert.equal(Transfer.parse(transfer.hex).validUntil, HUGE);
  assert.match(Order.ofUnsigned(genesis.chainId, transfer.unsigned).describe(genesis), RegExp(`block ${HUGE}\\.`));
  assert.throws(
    () => Transfer.sign(genesis.chainId, key, { ...payment, nonce: 0, validUntil: Number(HUGE) }),
    /rounded/,
  );

  const entry = `{"transfer":"${transfer.hex}","valid_until":${HUGE},"status":"confirmed","height":1}`;
  const { client } = simulate(t, {
    gateway: ({ path }) =>
      new Response(
        path === "/v1/events" ? `id: 1.1.1\nevent: transfer\ndata: ${entry}\n\n` : `{"transfers":[${entry}]}`,
      ),
  });
  assert.equal((await client.history(key.address)).transfers[0]!.valid_until, String(HUGE));
  for await (const { data } of client.events()) {
    assert.equal(data.valid_until, String(HUGE));
    break;
  }
});

test("submit gives other tasks their turn while it checks a long list, and heeds its signal", async () => {
  let asked = 0;
  const client = new Client({ genesis, gateways: ["http://gateway"], fetch: async () => (asked++, Response.error()) });
  const good = signed(1, 0);
  const forged = Transfer.parse(good.bytes.map((byte, i) => (i === good.bytes.length - 40 ? byte ^ 1 : byte)));
  const transfers = [...Array<Transfer>(500).fill(good), forged];
  const ending = new AbortController();
  setImmediate(() => ending.abort());
  const outcomes = await client.submit(transfers, { signal: ending.signal });
  assert.ok(outcomes.every(({ status }) => status === "pending"));
  await assert.rejects(client.submit(transfers), /did not sign/);
  assert.equal(asked, 0);
});
