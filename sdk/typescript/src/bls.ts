// Checking BLS12-381 signatures in G1, many at once, without holding up the page.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { randomBytes } from "@noble/hashes/utils.js";

import { yieldIfDue } from "./deadline.js";

const { G1, G2, fields, utils } = bls12_381;
const { Fp, Fp2, Fp12 } = fields;
export type VoteKey = typeof G2.Point.BASE;

/** Miller loops that run together share their squarings, but cannot be interrupted. */
const PAIRS_AT_ONCE = 4;

/** Reads a key that nobody has vouched for. It throws unless that is in its group. */
export const parseKey = (bytes: Uint8Array): VoteKey => G2.Point.fromBytes(bytes);

/** The root of what is known to be a square, by two powers. The library's takes four, to find out if it is one. */
function rootOfSquare({ c0, c1 }: typeof Fp2.ONE): typeof Fp2.ONE {
  const halve = (n: bigint) => (n & 1n ? n + Fp.ORDER : n) >> 1n;
  const norm = Fp.pow(Fp.add(Fp.sqr(c0), Fp.sqr(c1)), (Fp.ORDER + 1n) / 4n);
  const mean = halve(Fp.add(c0, norm));
  const inverse = Fp.pow(mean, (Fp.ORDER - 3n) / 4n); // of the root of mean, or else of its negative, up to sign
  const [root, other] = [Fp.mul(inverse, mean), halve(Fp.mul(inverse, c1))];
  return Fp2.create(Fp.sqr(root) === mean ? { c0: root, c1: other } : { c0: Fp.neg(other), c1: root });
}

/** Reads a key that is known to be in its group, which saves testing that. */
export function parseTrustedKey(bytes: Uint8Array): VoteKey {
  const high = bytesToNumberBE(bytes.subarray(0, 48)) & ((1n << 381n) - 1n);
  const x = Fp2.create({ c0: bytesToNumberBE(bytes.subarray(48)), c1: high });
  const y = rootOfSquare(Fp2.add(Fp2.mul(Fp2.sqr(x), x), G2.Point.CURVE().b));
  const isGreaterRoot = 2n * (y.c1 || y.c0) > Fp.ORDER;
  return G2.Point.fromAffine({ x, y: isGreaterRoot === Boolean(bytes[0]! & 0x20) ? y : Fp2.neg(y) });
}

/** A claim that the owner of a key, or the owners of a sum of keys, signed a message. */
export interface Claim {
  key: VoteKey;
  message: Uint8Array;
  suite: string;
  signature: Uint8Array;
}

let generatorLines: ReturnType<typeof utils.calcPairingPrecomputes> | undefined;

/** Computes, once, what every check needs of the generator. */
export const preparePairing = () => (generatorLines ??= utils.calcPairingPrecomputes(G2.Point.BASE));

/**
 * Whether every claim is true. They share one final exponentiation. All but the first are multiplied by a
 * random number, so that false signatures cannot cancel each other out.
 */
export async function allHold(claims: Claim[]): Promise<boolean> {
  let [product, signatures] = [Fp12.ONE, G1.Point.ZERO];
  const pairs: Parameters<typeof bls12_381.millerLoopBatch>[0] = [];
  const flush = async () => {
    await yieldIfDue();
    product = Fp12.mul(product, bls12_381.millerLoopBatch(pairs.splice(0)));
  };
  try {
    for (const [i, { key, message, suite, signature }] of claims.entries()) {
      await yieldIfDue();
      const point = bls12_381.shortSignatures.Signature.fromBytes(signature);
      if (key.is0() || point.is0()) return false;
      const factor = i === 0 ? 1n : bytesToNumberBE(randomBytes(8)) + 1n;
      signatures = signatures.add(point.multiplyUnsafe(factor));
      await yieldIfDue();
      const { x, y } = bls12_381.shortSignatures.hash(message, suite).multiplyUnsafe(factor).toAffine();
      await yieldIfDue();
      if (pairs.push([utils.calcPairingPrecomputes(key), x, y]) === PAIRS_AT_ONCE) await flush();
    }
    const { x, y } = signatures.negate().toAffine();
    pairs.push([preparePairing(), x, y]);
    await flush();
    await yieldIfDue();
    return Fp12.eql(Fp12.finalExponentiate(product), Fp12.ONE);
  } catch {
    return false; // a signature is not a point of its group
  }
}
