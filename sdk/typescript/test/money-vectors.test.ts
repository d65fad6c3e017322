// The shared vectors of rule version 2: currencies, policies, orders and amounts.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Reader } from "../src/codec.js";
import {
  BeforeCurrenciesError,
  fromHex,
  Genesis,
  InvalidError,
  Order,
  parseAddress,
  Policy,
  PrivateKey,
  toHex,
  Transfer,
  Verifier,
} from "../src/index.js";
import { readSettings } from "../src/settings.js";
import { here } from "./devnet.js";

const vectors = JSON.parse(readFileSync(here("../../client/testdata/money.json"), "utf8"));
const genesis = new Genesis(vectors.genesis);
const settings = Reader.whole(fromHex(vectors.settings), readSettings);

test("policies and their addresses", () => {
  for (const { needed, devs, policy, currency, key, address } of vectors.policies) {
    const keys = devs.map((i: number) => PrivateKey.dev(i).publicKey);
    const made = Policy.of(needed, keys);
    assert.deepEqual([made.hex, toHex(made.account(currency)), made.address(currency)], [policy, key, address]);
    assert.deepEqual(Policy.parse(policy), made);
  }
  for (const policy of vectors.bad_policies) assert.throws(() => Policy.parse(policy), InvalidError, policy);
});

test("orders of every kind are signed to the same files and bytes", async () => {
  for (const o of vectors.orders) {
    const [amount, fee, memo, tag] = [BigInt(o.amount), BigInt(o.fee), fromHex(o.memo), fromHex(o.tag)];
    const terms = { kind: o.kind, to: o.to, amount, fee, nonce: o.nonce, validUntil: o.valid_until, memo, tag };
    const order = Order.create(genesis.chainId, o.from, o.policy && Policy.parse(o.policy), terms);
    for (const i of o.signer_devs) await order.sign(PrivateKey.dev(i));
    assert.deepEqual([order.toJSON(), order.id(genesis.chainId)], [o.order, o.id], o.name);
    for (const signed of [order, Order.parse(o.order)]) assert.equal(signed.transfer().hex, o.transfer, o.name);
  }
  for (const { name, order } of vectors.bad_orders) assert.throws(() => Order.parse(order), InvalidError, name);
});

test("odd transfers under policies get the nodes' verdict", () => {
  for (const { name, transfer, verdict } of vectors.transfers) {
    if (verdict === "malformed") assert.throws(() => Transfer.parse(transfer), InvalidError, name);
    else assert.equal(Transfer.parse(transfer).verify(genesis.chainId), verdict === "valid", name);
  }
});

test("the currencies in the settings", () => {
  const hex = (address?: string) => address && toHex(parseAddress(address));
  assert.equal(toHex(settings.hash), vectors.settings_hash);
  assert.deepEqual(
    settings.currencies.map((c) =>
      [c.code, c.decimals, c.minFee, c.reserve, c.supply, c.closed, ...[c.issuer, c.freezer, c.seizer].map(hex)].join(),
    ),
    vectors.currencies.map((c: Record<string, unknown>) =>
      [
        c.code,
        c.decimals,
        c.min_fee,
        c.reserve,
        c.supply,
        !!c.closed,
        c.issuer,
        c.freezer,
        c.seizer ?? c.issuer,
      ].join(),
    ),
  );
});

test("amounts are read, refused and written as in Go", () => {
  for (const { currency: number, text, amount, written } of vectors.amounts) {
    const currency = settings.currencies[number]!;
    if (!written) assert.throws(() => currency.parse(text), InvalidError, text);
    else
      assert.deepEqual(
        [currency.parse(text), currency.parse(written), currency.format(BigInt(amount))],
        [BigInt(amount), BigInt(amount), written],
        text,
      );
  }
});

test("an account's proof shows a freeze, and nothing from before its currency", async () => {
  for (const { name, account, proof, proves } of vectors.accounts) {
    const checking = new Verifier(genesis).balance(proof, account);
    if (!proves) await assert.rejects(checking, BeforeCurrenciesError, name);
    else {
      const { balance, nonce, frozen } = await checking;
      assert.deepEqual({ balance: String(balance), nonce, frozen }, proves, name);
    }
  }
});

test("receipts of every kind", async () => {
  for (const { proof, ...want } of vectors.receipts) {
    const { id, transfer } = await new Verifier(genesis).receipt(proof);
    assert.deepEqual({ id, kind: transfer.kind, currency: transfer.currency }, want);
  }
});

const keys = [0, 1, 2].map((i) => PrivateKey.dev(i));
const policy = Policy.of(
  2,
  keys.map((key) => key.publicKey),
);
const terms = { to: Policy.of(1, [keys[0]!.address]).address(1), amount: 5n, nonce: 0, tag: new Uint8Array(8) };
const draft = (more = {}) => Order.create(genesis.chainId, policy.address(1), policy, { ...terms, ...more });

test("an order takes no stranger's signature, and no copy of another order", async () => {
  await assert.rejects(draft().sign(PrivateKey.dev(3)), /not one of the keys/);
  assert.throws(() => draft({ amount: 6n }).merge(draft()), /different orders/);
  assert.throws(() => Order.create(genesis.chainId, policy.address(1), undefined, terms), /policy does not follow/);
});

test("a transfer is the same payment as another only if they differ in nothing but the fee", () => {
  assert.ok(draft().isSamePayment(draft({ fee: 9n })));
  for (const change of [{ kind: "unfreeze" }, { amount: 6n }, { memo: "a" }, { validUntil: 7 }])
    assert.ok(!draft().isSamePayment(draft(change)), Object.keys(change)[0]);
});

test("an order is described only in money that is known to be its own", () => {
  assert.match(draft().describe(genesis, settings), /^Pay 0\.05 MXN from/);
  assert.throws(() => draft().describe(genesis), /do not list currency 1/);
  const foreign = Order.create("00".repeat(32), policy.address(1), policy, terms);
  assert.throws(() => foreign.describe(genesis, settings), /is for chain/);
  assert.match(draft({ memo: "a\nIt never" }).describe(genesis, settings), /The memo is 0x610a/);
});
