// The three trees that proofs climb: RFC 6962 for transfers and block hashes, a tree of fixed depth
// for accounts, and Bitcoin's for base transactions.

import { sha256 } from "@noble/hashes/sha2.js";

import { concat, demand, equal, hashParts } from "./codec.js";

export const leafHash = (data: Uint8Array): Uint8Array => hashParts(Uint8Array.of(0), data);
const nodeHash = (left: Uint8Array, right: Uint8Array): Uint8Array => hashParts(Uint8Array.of(1), left, right);

/** The largest power of two below n. */
function leftSize(n: number): number {
  let size = 1;
  while (2 * size < n) size *= 2;
  return size;
}

export function merkleRoot(leaves: Uint8Array[]): Uint8Array {
  if (leaves.length <= 1) return leaves[0] ?? sha256(new Uint8Array());
  const split = leftSize(leaves.length);
  return nodeHash(merkleRoot(leaves.slice(0, split)), merkleRoot(leaves.slice(split)));
}

/** For each step of a leaf's path, from the bottom up, whether it comes from the right. */
function sidesOf(index: number, count: number): boolean[] {
  const isRight: boolean[] = [];
  while (count > 1) {
    const split = leftSize(count);
    isRight.unshift(index >= split);
    [index, count] = index >= split ? [index - split, count - split] : [index, split];
  }
  return isRight;
}

/** The root of the leaves before number index, which is not 0, given its checked path. The left siblings cover just those. */
export function rootBefore(index: number, count: number, path: Uint8Array[]): Uint8Array {
  const isRight = sidesOf(index, count);
  return path.filter((_, i) => isRight[i]).reduce((node, sibling) => nodeHash(sibling, node));
}

/** Whether leaf is number index of the count leaves under root. The path runs from the bottom up. */
export function onPath(root: Uint8Array, leaf: Uint8Array, index: number, count: number, path: Uint8Array[]): boolean {
  if (index >= count || !Number.isSafeInteger(count)) return false;
  const isRight = sidesOf(index, count);
  const top = path.reduce((node, sibling, i) => (isRight[i] ? nodeHash(sibling, node) : nodeHash(node, sibling)), leaf);
  return path.length === isRight.length && equal(top, root);
}

/**
 * Returns the path of each of some leaves, whose positions rise, or throws unless they are under root. The
 * hashes are the roots of the largest subtrees that hold none of them, from left to right.
 */
export function pathsOf(
  root: Uint8Array,
  count: number,
  leaves: { position: number; hash: Uint8Array }[],
  hashes: Uint8Array[],
): Uint8Array[][] {
  demand(
    leaves.length > 0 &&
      leaves.every(({ position }, i) => position < count && position > (leaves[i - 1]?.position ?? -1)),
    "the positions do not rise within the block",
  );
  const paths = leaves.map((): Uint8Array[] => []);
  let [leaf, used] = [0, 0];
  const climb = (low: number, high: number): Uint8Array => {
    if ((leaves[leaf]?.position ?? Infinity) >= high) {
      demand(used < hashes.length, "the hashes do not complete the block's tree");
      return hashes[used++]!;
    }
    if (high - low === 1) return leaves[leaf++]!.hash;
    const [first, middle] = [leaf, low + leftSize(high - low)];
    const left = climb(low, middle);
    const firstRight = leaf;
    const right = climb(middle, high);
    for (let i = first; i < leaf; i++) paths[i]!.push(i < firstRight ? right : left);
    return nodeHash(left, right);
  };
  demand(equal(climb(0, count), root) && used === hashes.length, "the transfers are not in the block");
  return paths;
}

export function climbState(node: Uint8Array, index: number, path: Uint8Array[]): Uint8Array {
  for (const sibling of path) {
    node = sha256(index % 2 ? concat(sibling, node) : concat(node, sibling));
    index = Math.floor(index / 2);
  }
  return node;
}

export const baseHash = (data: Uint8Array): Uint8Array => sha256(sha256(data));

/**
 * Whether an inner node could be a transaction instead, below which a miner could hang a forged anchor (BIP 53). Only
 * one input and one output fit in 64 bytes, and their scripts then have 4 bytes in all.
 */
function isBaseTransaction(pair: Uint8Array): boolean {
  const view = new DataView(pair.buffer, pair.byteOffset, pair.length);
  const [index, inputScript] = [view.getUint32(37, true), view.getUint8(41)];
  if (pair[4] !== 1 || (index >= 2 ** 17 && index !== 0xffffffff) || inputScript > 4) return false;
  const outputs = 46 + inputScript;
  const satoshis = view.getBigUint64(outputs + 1, true);
  return pair[outputs] === 1 && satoshis <= 21n * 10n ** 14n && pair[outputs + 9] === 4 - inputScript;
}

/** Accepts one position only, though Bitcoin's tree pairs the last node of an odd level with itself. */
export function inBaseBlock(root: Uint8Array, transaction: Uint8Array, position: number, path: Uint8Array[]): boolean {
  let node = baseHash(transaction);
  for (const sibling of path) {
    const pair = position % 2 ? concat(sibling, node) : concat(node, sibling);
    if ((position % 2 && equal(sibling, node)) || isBaseTransaction(pair)) return false;
    node = baseHash(pair);
    position >>>= 1;
  }
  return position === 0 && equal(node, root);
}
