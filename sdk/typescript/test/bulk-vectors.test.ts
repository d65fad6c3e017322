// The shared vectors of bulk transfers.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Listing } from "../src/bulk.js";
import { concat, utf8 } from "../src/codec.js";
import { InvalidError, Order, Payout, toHex, Transfer } from "../src/index.js";
import { NO_REF } from "../src/ref.js";
import { here } from "./devnet.js";

const {
  chain_id: chainId,
  bulks,
  malformed,
} = JSON.parse(readFileSync(here("../../ledger/testdata/bulk.json"), "utf8"));

test("a bulk transfer is written, and gives its rows, as in Go", () => {
  for (const v of bulks) {
    const [signed, placed] = [Transfer.parse(v.signed), Transfer.parse(v.block[0].transfer)];
    assert.deepEqual([signed.verify(chainId), placed.verify(chainId), signed.id(chainId)], [true, true, v.block[0].id]);
    const { rows, start, end } = signed.listing!;
    assert.deepEqual(Listing.bytesOf(chainId, rows, utf8("sixteen of salt.")), signed.bytes.subarray(start, end));
    for (const [i, t] of [placed, ...placed.rows()].entries()) {
      const { amount, fee, kind, nonce, deadlineMs: deadline_ms, hex: transfer } = t;
      const read = { id: t.id(chainId), memo: toHex(t.memo), ref: t.ref ?? NO_REF, to: toHex(t.toKey) };
      assert.deepEqual(
        { ...read, amount: Number(amount), fee: Number(fee), kind, nonce, deadline_ms, transfer },
        v.block[i],
      );
    }
  }
});

test("a row is signed by nobody, and no file can hide rows from a co-signer", () => {
  const placed = Transfer.parse(bulks[0].block[0].transfer);
  for (const row of placed.rows())
    assert.deepEqual(
      [row.verify(chainId), row.isSignedFor(chainId), row.isSignedFor("f".repeat(64))],
      [false, true, false],
    );
  for (const t of [placed, ...placed.rows()]) assert.throws(() => Order.ofUnsigned(chainId, t.unsigned), InvalidError);
});

test("a bulk transfer has the terms only of one with its rows", () => {
  const [signed, placed] = [Transfer.parse(bulks[0].signed), Transfer.parse(bulks[0].block[0].transfer)];
  const { rows, start, end } = signed.listing!;
  const withRows = (others: typeof rows) =>
    Transfer.parse(
      toHex(concat(signed.bytes.subarray(0, start), Listing.bytesOf(chainId, others), signed.bytes.subarray(end))),
    );
  const dearer = withRows(rows.map((row) => ({ ...row, amount: row.amount + 1n })));
  assert.deepEqual(
    [placed, withRows(rows), dearer].map((t) => signed.hasTermsOf(t)),
    [true, true, false],
  );
});

test("what Go calls a malformed bulk transfer or row is refused", () => {
  for (const v of malformed) assert.throws(() => Transfer.parse(v.transfer), InvalidError, v.why);
});

test("a payout's file has only what its signers were shown, as in Go", () => {
  const { file, parts, refused } = JSON.parse(readFileSync(here("../../ledger/testdata/payout.json"), "utf8"));
  const read = Payout.parse(file).transfers();
  assert.deepEqual(
    read.map((part) => [part.hex, part.id(chainId), Transfer.parse(part.hex).verify(chainId)]),
    parts.map((v: { transfer: string; id: string }) => [v.transfer, v.id, true]),
  );
  for (const [why, bad] of Object.entries(refused))
    assert.throws(() => Payout.parse(JSON.stringify(bad)), /not a valid payout/, why);
});
