// The vectors that the Go client passes too.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { carriedOp } from "../src/base.js";
import { Reader } from "../src/codec.js";
import {
  baseHeaders,
  baseNode,
  checkBase,
  checkpoints,
  Client,
  ConflictError,
  fromHex,
  Genesis,
  InvalidError,
  newerToken,
  parseAddress,
  PrivateKey,
  RetiredError,
  toHex,
  Transfer,
  UnknownRulesError,
  Verifier,
} from "../src/index.js";
import { baseHash, inBaseBlock } from "../src/merkle.js";
import { readPosting, readReceipt } from "../src/proofs.js";
import { bodyAtFee, signBody } from "../src/transfer.js";
import { here } from "./devnet.js";

interface ProofVector {
  name: string;
  after?: string;
  account?: string;
  trusted?: string;
  proof: string;
  proves: object | null;
  verdict?: keyof typeof verdicts;
}

const verdicts = {
  false: InvalidError,
  retired: RetiredError,
  conflict: ConflictError,
  unknown_rules: UnknownRulesError,
};
const vectors = JSON.parse(readFileSync(here("../../client/testdata/vectors.json"), "utf8"));
const proofs: ProofVector[] = vectors.proofs;
const genesis = new Genesis(vectors.genesis);
const named = (name: string) => proofs.find((p) => p.name === name)!;

test("the chain id is the hash of the genesis", () => assert.equal(genesis.chainId, vectors.chain_id));

test("a last height that a number cannot hold is neither rounded nor refused", async () => {
  const [key, tag] = [PrivateKey.dev(0), new Uint8Array(8)];
  // Go can sign these.
  const sign = (validUntil: bigint, fee = 1n) =>
    Transfer.sign(genesis.chainId, key, { to: key.address, amount: 1n, fee, nonce: 0, tag, validUntil } as never);
  const [never, far] = [2n ** 64n - 1n, 2n ** 63n - 1n];
  assert.ok(sign(never).isSamePayment(sign(never, 2n)));
  assert.ok(!sign(far).isSamePayment(sign(far + 1n)));
  for (const last of [never, far])
    assert.equal((await signBody(genesis.chainId, key, bodyAtFee(sign(last), 2n))).hex, sign(last, 2n).hex);
});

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
      tag: fromHex(p.tag),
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

test("a token that is padded with zeros takes no work back", () => {
  assert.equal(newerToken("0000000000000009-ff", "0000000000000009-00001"), "0000000000000009-ff");
});

/** What a proof proves, in the vectors' form, which leaves out zeros but for the height. */
async function facts(verifier: Verifier, { proof, account, trusted }: ProofVector): Promise<object> {
  if (account) {
    const { height, balance, nonce } = await verifier.balance(proof, account);
    return { height, balance: String(balance), nonce };
  }
  const base = trusted ? checkpoints(trusted) : checkpoints();
  const { height, id, blockHash, timeMs, status, signers, depth } = await checkBase(
    await verifier.savedReceipt(proof, base),
    base,
  );
  const all = {
    height,
    id,
    time_ms: timeMs,
    block_hash: blockHash,
    status,
    generation: signers.generation,
    weight: Number(signers.weight),
    depth,
  };
  return Object.fromEntries(Object.entries(all).filter(([, value]) => value));
}

for (const vector of proofs) {
  test(`${vector.proves ? "proves" : "refuses"}: ${vector.name}`, async () => {
    const verifier = new Verifier(genesis);
    if (vector.after) await facts(verifier, named(vector.after));
    if (vector.proves) assert.deepEqual(await facts(verifier, vector), vector.proves);
    else await assert.rejects(facts(verifier, vector), verdicts[vector.verdict ?? "false"]);
  });
}

for (const { name, bundle, receipts } of vectors.bundles) {
  test(`${receipts ? "opens" : "refuses"} a bundle: ${name}`, async () => {
    const open = async () => {
      const opened = [];
      for await (const block of new Verifier(genesis).bundle(bundle)) opened.push(...block.map((r) => toHex(r.bytes)));
      return opened;
    };
    if (receipts) assert.deepEqual(await open(), receipts);
    else await assert.rejects(open(), name.includes("no such path") ? RetiredError : InvalidError);
  });
}

test("changing any byte of a receipt, or cutting it short anywhere, makes it fail", async () => {
  const bytes = fromHex(named("anchored in its own block").proof);
  for (let i = 0; i < bytes.length; i++) {
    await assert.rejects(
      new Verifier(genesis).receipt(bytes.with(i, bytes[i]! ^ (1 << (i % 8)))),
      InvalidError,
      `byte ${i}`,
    );
    await assert.rejects(new Verifier(genesis).receipt(bytes.subarray(0, i)), InvalidError, `${i} bytes`);
  }
});

test("a receipt is final only on the word of base blocks that are trusted", async () => {
  const receipt = await new Verifier(genesis).receipt(named("six base headers that nobody vouches for").proof);
  assert.deepEqual([receipt.status, receipt.claimed], ["confirmed", "final"]);
  const headers = Reader.whole(receipt.bytes, readReceipt).settlement!.baseHeaders.map(toHex);
  assert.equal((await checkBase(receipt, baseHeaders(headers.join("\n")))).status, "final");
  assert.throws(() => baseHeaders(headers[0]! + headers[5]!), InvalidError);
  const client = new Client({ gateways: ["http://127.0.0.1:1"], genesis });
  await assert.rejects(client.receipt(receipt.id, { wait: "final" }), /base blocks that you trust/);
});

test("a saved receipt outlasts a reorg above its anchor", async () => {
  const saved = fromHex(named("final on the base chain before the retirement that it shows").proof);
  const reorg = (kept: number, late = false) => {
    const fork = Reader.whole(saved, readReceipt).settlement!.baseHeaders.map((header) => Uint8Array.from(header));
    for (let i = kept; i < fork.length; i++) {
      fork[i]!.fill(9, 36, 68);
      if (late) fork[i]![71]!++;
      if (i > 0) fork[i]!.set(baseHash(fork[i - 1]!), 4);
    }
    return fork;
  };
  const asFile = (fork: Uint8Array[]) => baseHeaders(fork.map(toHex).join(""));
  const asNode = (fork: Uint8Array[]) =>
    baseNode("http://127.0.0.1:1", async (_, request) => {
      const hashes = fork.map((header) => toHex(baseHash(header).reverse()));
      const i = hashes.indexOf(JSON.parse(String(request!.body)).params[0]);
      if (i < 0) return Response.json({ result: { confirmations: -1 } });
      const time = new DataView(fork[i]!.buffer).getUint32(68, true);
      const links = { previousblockhash: hashes[i - 1], nextblockhash: hashes[i + 1] };
      return Response.json({ result: { confirmations: fork.length - i, time, ...links } });
    });
  const verifier = new Verifier(genesis);
  for (const view of [asFile, asNode]) {
    const receipt = await verifier.savedReceipt(saved, view(reorg(3)));
    assert.equal((await checkBase(receipt, view(reorg(3)))).status, "final");
    assert.equal((await checkBase(receipt, view(reorg(3).slice(0, 5)))).status, "anchored");
    for (const fork of [reorg(0), reorg(3).slice(0, 5), reorg(3, true)])
      await assert.rejects(verifier.savedReceipt(saved, view(fork)), RetiredError);
  }
});

test("whatever a node reads as an anchor, and nothing else, is one", () => {
  for (const { transaction, readings } of vectors.carriers) {
    const [bytes, all] = [fromHex(transaction), createHash("sha256")];
    for (let i = 0; i < 256 * bytes.length; i++) {
      try {
        const { hash, certificate } = Reader.whole(carriedOp(bytes.with(i >> 8, i & 255)), readPosting);
        all.update(hash).update(certificate.bitmap).update(certificate.signature);
      } catch (error) {
        assert(error instanceof InvalidError);
        all.update(Uint8Array.of(0));
      }
    }
    assert.equal(all.digest("hex"), readings);
  }
});

test("no anchor hangs below a transaction that poses as a node", () => {
  let anchor = Uint8Array.of(0, 0);
  for (let i = 0; baseHash(anchor)[4] !== 1; i++) anchor = Uint8Array.of(i >> 8, i);
  for (const outputs of [1, 2]) {
    const pair = new Uint8Array(64);
    pair.set(baseHash(anchor));
    [pair[41], pair[47], pair[56]] = [1, outputs, 3]; // the scripts' lengths, around the count of outputs
    assert.equal(inBaseBlock(baseHash(pair), anchor, 0, [pair.subarray(32)]), outputs !== 1);
  }
});
