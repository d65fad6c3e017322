// What rule version 4 adds about statuses, and the proof of the present. The Go package ledger makes the vectors.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { fromHex, Reader, toHex } from "../src/codec.js";
import { baseHeaders, checkpoints, Genesis, InvalidError, RetiredError, Verifier } from "../src/index.js";
import { baseHash } from "../src/merkle.js";
import { readMarkedHead } from "../src/proofs.js";
import { here } from "./devnet.js";

const vectors = JSON.parse(readFileSync(here("../../ledger/testdata/status.json"), "utf8"));
const verifier = () => new Verifier(new Genesis(vectors.genesis));

test("only a quorum's answers to the nonce prove the present", async () => {
  for (const { name, proof, valid } of vectors.present) {
    const checking = verifier().present(proof, fromHex(vectors.nonce));
    await (valid ? assert.doesNotReject(checking, name) : assert.rejects(checking, InvalidError, name));
  }
});

test("retired keys are believed by base heights, and by no date", async () => {
  for (const { name, receipt, fork, holds } of vectors.saved_receipts) {
    const tip = toHex(baseHash(fromHex(fork[5])));
    for (const base of [baseHeaders(fork.join("")), checkpoints(`${tip}@${vectors.genesis.base.height + 6}`)]) {
      const checking = verifier().savedReceipt(receipt, base);
      await (holds ? assert.doesNotReject(checking, name) : assert.rejects(checking, RetiredError, name));
    }
    await assert.rejects(verifier().savedReceipt(receipt, checkpoints(tip)), RetiredError, name);
  }
});

test("a file of headers counts its heights from the block below it too", async () => {
  const { fork } = vectors.saved_receipts[0];
  const [below, top] = [fork[0], fork[5]].map((header) => toHex(baseHash(fromHex(header))));
  assert.equal(await baseHeaders(fork.slice(1).join("")).heightOf!(top!, new Map([[below!, 100]])), 105);
  assert.equal(await baseHeaders(fork.slice(2).join("")).heightOf!(top!, new Map([[below!, 100]])), undefined);
});

test("a head's mark is the one that its header names", () => {
  const head = fromHex(vectors.head);
  assert.equal(Reader.whole(head, readMarkedHead).mark?.final, vectors.head_final);
  head[head.length - 2 * 53 - 2]!++; // the last byte of the final height, before a flag and two certificates
  assert.throws(() => Reader.whole(head, readMarkedHead), /not the one in its header/);
});
