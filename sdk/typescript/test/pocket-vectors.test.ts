// The shared vectors of pockets and the exchange.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { InvalidError, Order, parseAddress, Pocket, Policy, PrivateKey, toHex, Trade, Transfer } from "../src/index.js";
import { here } from "./devnet.js";

const vectors = JSON.parse(readFileSync(here("../../ledger/testdata/pockets.json"), "utf8"));

test("a pocket has the terms and the address that it has in Go", () => {
  for (const v of vectors.pockets) {
    const pocket = new Pocket({ home: v.home, payee: v.payee, number: v.number, takers: Policy.parse(v.takers) });
    assert.deepEqual([pocket.hex, toHex(parseAddress(pocket.address))], [v.terms, v.key]);
    assert.equal(Pocket.parse(v.terms).address, pocket.address);
  }
});

test("each kind of a pocket's transfers reads as it does in Go", () => {
  for (const v of vectors.transfers) {
    const t = Transfer.parse(v.transfer);
    assert.ok(t.verify(vectors.chain_id));
    assert.deepEqual(
      [t.id(vectors.chain_id), t.kind, t.currency, t.holdSeconds, t.isRefund, t.pocket?.hex, t.weight],
      [v.id, v.kind, v.currency, v.hold_seconds ?? 0, v.refund ?? false, v.terms || undefined, v.weight],
    );
  }
});

test("what Go calls malformed is refused", () => {
  for (const v of vectors.malformed) assert.throws(() => Transfer.parse(v.transfer), InvalidError, v.why);
});

test("an exchange is made as in Go, and is never read by halves", async () => {
  const trade = Trade.parse(vectors.trade);
  assert.deepEqual(trade.toJSON(), vectors.trade);
  const [first, second] = trade.legs.map((leg) => ({ ...leg, to: leg.to, pocket: leg.pocket! }));
  const again = Trade.create(trade.chainId, first!, second!);
  assert.deepEqual(again.merge(trade).toJSON(), vectors.trade);
  await assert.rejects(again.sign(PrivateKey.generate()), /not one of the keys/);

  const [a, b] = vectors.trade.legs;
  const cheaper = Trade.create(trade.chainId, first!, { ...second!, amount: second!.amount + 1n }).toJSON().legs[1];
  assert.throws(() => Order.parse(a), /one leg of an exchange/);
  for (const legs of [[a], [b, a], [a, a], [{ ...a, signatures: {} }, cheaper]])
    assert.throws(() => Trade.parse({ legs }), InvalidError);
});
