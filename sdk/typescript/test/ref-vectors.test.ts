// The shared vectors of refs, deadlines and the fence.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { sha256 } from "@noble/hashes/sha2.js";

import { concat, hashOf, u64 } from "../src/codec.js";
import { expiryAfter } from "../src/expiry.js";
import { fromHex, InvalidError, namedRef, toHex, Transfer } from "../src/index.js";
import { isNamed, newUnnamedRef } from "../src/ref.js";
import { bodyOf } from "../src/transfer.js";
import { checkAccount } from "../src/verifier.js";
import { here } from "./devnet.js";

const vectors = JSON.parse(readFileSync(here("../../ledger/testdata/refs.json"), "utf8"));

test("a name gives the ref that it gives in Go, and no random ref is like one", () => {
  for (const v of vectors.names) assert.deepEqual([namedRef(v.account, v.name), isNamed(v.ref)], [v.ref, true]);
  const random = Array.from({ length: 1000 }, newUnnamedRef);
  assert.deepEqual([new Set(random).size, random.some(isNamed)], [1000, false]);
});

test("a transfer with a ref or a deadline is read and written as in Go", () => {
  for (const v of vectors.transfers) {
    const t = Transfer.parse(v.transfer);
    assert.ok(t.verify(vectors.chain_id));
    assert.deepEqual(
      [t.id(vectors.chain_id), t.kind, t.nonce, t.validUntil, t.deadlineMs, toHex(t.memo), toHex(t.tag), t.weight],
      [v.id, v.kind, v.nonce, v.valid_until, v.deadline_ms, v.memo, v.tag, v.weight],
    );
    assert.deepEqual([t.ref, t.since, t.isClose], [v.ref, v.since ?? 0, v.close ?? false]);
    const body = bodyOf(t.fromKey, { ...t, to: t.to }, t.link);
    assert.equal(toHex(concat(body, t.policy?.bytes ?? new Uint8Array())), toHex(t.unsigned));
  }
});

test("what Go calls malformed is refused", () => {
  for (const v of vectors.malformed) assert.throws(() => Transfer.parse(v.transfer), InvalidError, v.why);
});

test("a span of time gives the expiry that it gives in Go", () => {
  for (const v of vectors.expiries)
    assert.deepEqual(
      expiryAfter({ height: v.height, timeMs: v.time_ms }, v.interval_ms, v.now_ms, v.span_ms),
      { validUntil: v.valid_until, deadlineMs: v.deadline_ms },
      v.why,
    );
});

test("the fence is no part of a nonce", () => {
  const { bytes, ...want } = vectors.record;
  const leaf = concat(fromHex(bytes), new Uint8Array(7 * 48));
  const root = hashOf("state", u64(1), sha256(leaf));
  const { balance, nonce, fenced } = checkAccount(
    { accounts: 1, position: 0, leaf, path: [] },
    root,
    bytes.slice(0, 64),
  );
  assert.deepEqual({ balance: String(balance), nonce, fenced }, want);
});
