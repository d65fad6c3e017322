// The vectors that the Go client passes too.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import {
  fromHex,
  Genesis,
  InvalidError,
  newerToken,
  parseAddress,
  PrivateKey,
  toHex,
  Transfer,
  Verifier,
} from "../src/index.js";
import { here } from "./devnet.js";

interface ProofVector {
  name: string;
  after?: string;
  account?: string;
  proof: string;
  proves: object | null;
}

const vectors = JSON.parse(readFileSync(here("../../client/testdata/vectors.json"), "utf8"));
const proofs: ProofVector[] = vectors.proofs;
const genesis = new Genesis(vectors.genesis);
const named = (name: string) => proofs.find((p) => p.name === name)!;

test("the chain id is the hash of the genesis", () => assert.equal(genesis.chainId, vectors.chain_id));

test("keys and addresses", () => {
  for (const { dev, seed, key, address } of vectors.keys) {
    assert.equal(toHex(PrivateKey.dev(dev).exportSeed()), seed);
    assert.equal(new PrivateKey(seed).address, address);
    for (const form of [address, address.toUpperCase(), key]) assert.equal(toHex(parseAddress(form)), key);
  }
  for (const address of vectors.bad_addresses) assert.throws(() => parseAddress(address), InvalidError, address);
});

test("payments are signed to the same bytes", () => {
  for (const p of vectors.payments) {
    const terms = {
      to: p.to,
      amount: BigInt(p.amount),
      fee: BigInt(p.fee),
      nonce: p.nonce,
      validUntil: p.valid_until,
      memo: fromHex(p.memo),
    };
    const transfer = Transfer.sign(genesis.chainId, PrivateKey.dev(p.from_dev), terms);
    assert.deepEqual([transfer.hex, transfer.id(genesis.chainId), transfer.amount], [p.transfer, p.id, terms.amount]);
  }
});

test("odd transfers get the nodes' verdict", () => {
  for (const { name, transfer, verdict } of vectors.transfers) {
    if (verdict === "malformed") assert.throws(() => Transfer.parse(transfer), InvalidError, name);
    else assert.equal(Transfer.parse(transfer).verify(genesis.chainId), verdict === "valid", name);
  }
});

test("tokens merge", () => {
  for (const [a, b, kept] of vectors.tokens) assert.deepEqual([newerToken(a, b), newerToken(b, a)], [kept, kept]);
});

/** What a proof proves, in the vectors' form, which leaves out zeros but for the height. */
function facts(verifier: Verifier, { proof, account }: ProofVector): object {
  if (account) {
    const { height, balance, nonce } = verifier.balance(proof, account);
    return { height, balance: String(balance), nonce };
  }
  const { height, id, blockHash, status, signers, depth, baseWork } = verifier.receipt(proof);
  const all = {
    height,
    id,
    block_hash: blockHash,
    status,
    epoch: signers.epoch,
    weight: Number(signers.weight),
    depth,
    base_work: Number(baseWork),
  };
  return Object.fromEntries(Object.entries(all).filter(([, value]) => value));
}

for (const vector of proofs) {
  test(`${vector.proves ? "proves" : "refuses"}: ${vector.name}`, () => {
    const verifier = new Verifier(genesis);
    if (vector.after) facts(verifier, named(vector.after));
    if (vector.proves) assert.deepEqual(facts(verifier, vector), vector.proves);
    else assert.throws(() => facts(verifier, vector), InvalidError);
  });
}

test("changing any byte of a receipt, or cutting it short anywhere, makes it fail", () => {
  const bytes = fromHex(named("anchored in its own block").proof);
  for (let i = 0; i < bytes.length; i++) {
    assert.throws(
      () => new Verifier(genesis).receipt(bytes.with(i, bytes[i]! ^ (1 << (i % 8)))),
      InvalidError,
      `byte ${i}`,
    );
    assert.throws(() => new Verifier(genesis).receipt(bytes.subarray(0, i)), InvalidError, `${i} bytes`);
  }
});
