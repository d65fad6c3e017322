// Signer sets and their certificates: BLS12-381 signatures in G1, under the proof-of-possession scheme.

import { bls12_381 } from "@noble/curves/bls12-381.js";

import { concat, demand, hashOf, type Reader, tagged, toHex, u64 } from "./codec.js";
import { merkleRoot } from "./merkle.js";

const bls = bls12_381.shortSignatures;
type VoteKey = ReturnType<typeof bls.getPublicKey>;

const VOTE_SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const MAX_SIGNERS = 1024;
const MAX_WEIGHT = 1n << 48n;
const REMEMBERED_CERTIFICATES = 64;
const KIND_SIGN = 4;
const KIND_APPROVE = 5;
export const TURN_BYTES = 16 + 32 + 4;
export const MAX_ADDRESS_BYTES = 128;

const statement = (chainId: Uint8Array, kind: number, height: number, hash: Uint8Array) =>
  tagged("statement", chainId, Uint8Array.of(kind), new Uint8Array(TURN_BYTES), u64(height), hash);

/** The message that confirms a block. */
export const signing = (chainId: Uint8Array, height: number, hash: Uint8Array) =>
  statement(chainId, KIND_SIGN, height, hash);
/** The message by which a set lets another set, and settings, follow it. */
export const approving = (chainId: Uint8Array, next: SignerSet, settingsHash: Uint8Array) =>
  statement(chainId, KIND_APPROVE, 0, merkleRoot([next.hash, settingsHash]));

export interface Certificate {
  /** Signer i is bit i%8 of byte i/8, counting from the lowest. */
  bitmap: Uint8Array;
  signature: Uint8Array;
}

export const readCertificate = (r: Reader): Certificate => ({
  bitmap: r.bytes(MAX_SIGNERS / 8),
  signature: r.take(48),
});

interface Signer {
  key: Uint8Array;
  voteKey: Uint8Array;
  possession: Uint8Array;
  weight: bigint;
  /** voteKey, decompressed when first needed. */
  point?: VoteKey;
}

function readSigner(r: Reader): Signer {
  r.bytes(64); // its name
  const signer = { key: r.hash(), voteKey: r.take(96), possession: r.take(48), weight: r.u64() };
  r.bytes(MAX_ADDRESS_BYTES);
  return signer;
}

function signedBy(signers: Signer[], message: Uint8Array, suite: string, signature: Uint8Array): boolean {
  try {
    const keys = signers.map((s) => (s.point ??= bls12_381.G2.Point.fromBytes(s.voteKey)));
    const sum = keys.reduce((a, b) => a.add(b));
    return bls.verify(signature, bls.hash(message, suite), sum);
  } catch {
    return false; // a key or the signature is not a point of its group
  }
}

export class SignerSet {
  readonly epoch: number;
  readonly hash: Uint8Array;
  readonly total: bigint;
  readonly #signers: Signer[];
  /** The last certificates that passed, newest last. Many receipts share a block or an anchor, and pairings are slow. */
  readonly #passed = new Set<string>();

  constructor(r: Reader) {
    const [[epoch, signers], bytes] = r.spanned(() => [r.count(), r.list(MAX_SIGNERS, readSigner)] as const);
    this.epoch = epoch;
    this.hash = hashOf("signers", bytes);
    this.total = signers.reduce((sum, s) => sum + s.weight, 0n);
    this.#signers = signers;
  }

  get bitmapBytes(): number {
    return Math.ceil(this.#signers.length / 8);
  }

  /** Checks that 70% of the weight signed a message, and returns how much did. */
  verify(message: Uint8Array, { bitmap, signature }: Certificate): bigint {
    demand(bitmap.length === this.bitmapBytes, "the certificate is for a signer set of another size");
    const voters: Signer[] = [];
    for (let i = 0; i < 8 * bitmap.length; i++) {
      if (bitmap[i >> 3]! & (1 << (i & 7))) {
        demand(i < this.#signers.length, `there is no signer ${i}`);
        voters.push(this.#signers[i]!);
      }
    }
    const weight = voters.reduce((sum, s) => sum + s.weight, 0n);
    demand(
      10n * weight >= 7n * this.total,
      `the certificate has weight ${weight} of ${this.total}, which is under 70%`,
    );
    const all = toHex(concat(message, bitmap, signature));
    demand(
      this.#passed.delete(all) || signedBy(voters, message, VOTE_SUITE, signature),
      "the certificate's signature does not match",
    );
    if (this.#passed.add(all).size > REMEMBERED_CERTIFICATES) this.#passed.delete(this.#passed.values().next().value!);
    return weight;
  }

  /** Checks that the set is fit to sign. It costs two pairings for each signer. */
  validate(): void {
    const signers = this.#signers;
    const distinct = (field: "key" | "voteKey") => new Set(signers.map((s) => toHex(s[field]))).size === signers.length;
    demand(
      signers.length > 0 && distinct("key") && distinct("voteKey"),
      "a signer set needs signers with distinct keys",
    );
    for (const [i, s] of signers.entries()) {
      demand(s.weight > 0n && s.weight <= MAX_WEIGHT, `signer ${i} has a weight out of range`);
      demand(signers.length < 4 || 10n * s.weight <= 3n * this.total, `signer ${i} holds more than 30% of the weight`);
      demand(signedBy([s], s.voteKey, POSSESSION_SUITE, s.possession), `signer ${i} has no proof of possession`);
    }
  }
}
