// Signer sets and their certificates: BLS12-381 signatures in G1, under the proof-of-possession scheme.

import { type Claim, parseKey, parseTrustedKey, type VoteKey } from "./bls.js";
import { demand, equal, hashOf, InvalidError, type Reader, tagged, toHex, u64 } from "./codec.js";
import { giveWay, yieldIfDue } from "./deadline.js";

const VOTE_SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const MAX_SIGNERS = 1024;
const MAX_WEIGHT = 1n << 48n;
const KIND_SIGN = 4;
const KIND_APPROVE = 5;
export const TURN_BYTES = 16 + 32 + 4;
export const MAX_ADDRESS_BYTES = 128;

const statement = (chainId: Uint8Array, kind: number, height: number, hash: Uint8Array) =>
  tagged("statement", chainId, Uint8Array.of(kind), new Uint8Array(TURN_BYTES), u64(height), hash);

/** The message that confirms a block. */
export const signing = (chainId: Uint8Array, height: number, hash: Uint8Array) =>
  statement(chainId, KIND_SIGN, height, hash);
/** The message by which a set approves a switch, given all of that switch but its approval. */
export const approving = (chainId: Uint8Array, terms: Uint8Array) =>
  statement(chainId, KIND_APPROVE, 0, hashOf("switch", terms));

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

export class SignerSet {
  /** How many sets came before it. */
  readonly generation: number;
  readonly total: bigint;
  readonly #signers: Signer[];
  readonly #bytes: Uint8Array;
  #hash?: Uint8Array;

  constructor(r: Reader) {
    [[this.generation, this.#signers], this.#bytes] = r.spanned(
      () => [r.count(), r.list(MAX_SIGNERS, readSigner)] as const,
    );
    this.total = this.#signers.reduce((sum, s) => sum + s.weight, 0n);
  }

  get hash(): Uint8Array {
    return (this.#hash ??= hashOf("signers", this.#bytes));
  }

  #voters({ bitmap }: Certificate): Signer[] {
    demand(
      bitmap.length === Math.ceil(this.#signers.length / 8),
      "the certificate is for a signer set of another size",
    );
    const voters: Signer[] = [];
    for (let i = 0; i < 8 * bitmap.length; i++) {
      if (bitmap[i >> 3]! & (1 << (i & 7))) {
        demand(i < this.#signers.length, `there is no signer ${i}`);
        voters.push(this.#signers[i]!);
      }
    }
    return voters;
  }

  /** Returns the weight of those whom a certificate names, and throws if that is under 70%. */
  quorum(certificate: Certificate): bigint {
    const weight = this.#voters(certificate).reduce((sum, s) => sum + s.weight, 0n);
    demand(
      10n * weight >= 7n * this.total,
      `the certificate has weight ${weight} of ${this.total}, which is under 70%`,
    );
    return weight;
  }

  /** Returns the node keys of some signers, whose indexes must rise, and throws unless they are a quorum. */
  keysOfQuorum(indexes: number[]): Uint8Array[] {
    const bitmap = new Uint8Array(Math.ceil(this.#signers.length / 8));
    for (const [place, i] of indexes.entries()) {
      demand(i < this.#signers.length && i > (indexes[place - 1] ?? -1), `signer ${i} is out of place`);
      bitmap[i >> 3]! |= 1 << (i & 7);
    }
    this.quorum({ bitmap, signature: new Uint8Array() });
    return indexes.map((i) => this.#signers[i]!.key);
  }

  /** Decompresses every key. It gives way after each, so that it holds up no step of a request. The set must be known to be fit. */
  async readKeys(): Promise<void> {
    for (const signer of this.#signers) {
      await giveWay();
      signer.point ??= parseTrustedKey(signer.voteKey);
    }
  }

  /** Returns what must hold for a quorum to have signed a message. The set must be known to be fit. */
  async claim(message: Uint8Array, certificate: Certificate): Promise<Claim> {
    this.quorum(certificate);
    let key: VoteKey | undefined;
    for (const voter of this.#voters(certificate)) {
      if (!voter.point) await yieldIfDue();
      voter.point ??= parseTrustedKey(voter.voteKey);
      key = key?.add(voter.point) ?? voter.point;
    }
    return { key: key!, message, suite: VOTE_SUITE, signature: certificate.signature };
  }

  /**
   * Checks that the set is fit to sign, but for the proofs of possession that it returns. It leaves out
   * those that an earlier, fit set has too.
   */
  async claimsAfter(earlier: SignerSet): Promise<Claim[]> {
    const signers = this.#signers;
    const distinct = (field: "key" | "voteKey") => new Set(signers.map((s) => toHex(s[field]))).size === signers.length;
    demand(
      signers.length > 0 && distinct("key") && distinct("voteKey"),
      "a signer set needs signers with distinct keys",
    );
    const [proven, claims] = [new Map(earlier.#signers.map((s) => [toHex(s.voteKey), s])), [] as Claim[]];
    for (const [i, s] of signers.entries()) {
      demand(s.weight > 0n && s.weight <= MAX_WEIGHT, `signer ${i} has a weight out of range`);
      demand(signers.length < 4 || 10n * s.weight <= 3n * this.total, `signer ${i} holds more than 30% of the weight`);
      const before = proven.get(toHex(s.voteKey));
      if (before && equal(before.possession, s.possession)) {
        s.point = before.point;
        continue;
      }
      await yieldIfDue();
      try {
        s.point = parseKey(s.voteKey);
      } catch (cause) {
        throw new InvalidError(`the vote key of signer ${i} is not a BLS public key`, { cause });
      }
      claims.push({ key: s.point, message: s.voteKey, suite: POSSESSION_SUITE, signature: s.possession });
    }
    return claims;
  }
}
