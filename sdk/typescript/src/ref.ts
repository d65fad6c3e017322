// The ledger pays each ref of an account at most once, and the work is split. The sender proves to itself that a ref
// was unused up to some block, and signs that as its claim. The ledger refuses the ref if it was used after that block.

import { hashOf, toHex, utf8 } from "./codec.js";
import { parseAddress } from "./keys.js";

/** The first rule version that has refs, and deadlines that are times. */
export const REFS_VERSION = 4;
export const REF_BYTES = 16;
/** Stands for no ref. A ref is 32 hex digits, and never these. */
export const NO_REF = "0".repeat(2 * REF_BYTES);
const NAMED = 0x80;

export const hasRefs = ({ ruleVersion }: { ruleVersion: number }) => ruleVersion >= REFS_VERSION;

/** With the transfer's nonce it says: "after block `since` my account had made so many transfers, and none had this ref". */
export interface Claim {
  ref: string;
  /** With 0 the transfer needs its exact nonce, as one with no ref does. */
  since: number | bigint;
}

/** The ref for an account's own name for a payment, such as "invoice 77". Anyone who guesses the name can check the guess. */
export function namedRef(account: string | Uint8Array, name: string): string {
  const sum = hashOf("ref", typeof account === "string" ? parseAddress(account) : account, utf8(name));
  sum[0]! |= NAMED;
  return toHex(sum.subarray(0, REF_BYTES));
}

/** Many refs cost little more than one, if they are drawn together. */
const pool = { bytes: new Uint8Array(256 * REF_BYTES), left: 0 };

/** A random ref. No name gives it, so nobody can order it again. */
export function newUnnamedRef(): string {
  if (pool.left === 0) pool.left = crypto.getRandomValues(pool.bytes).length;
  const ref = pool.bytes.subarray(pool.left - REF_BYTES, pool.left);
  pool.left -= REF_BYTES;
  ref[0]! &= ~NAMED;
  return toHex(ref);
}

export const isNamed = (ref?: string) => ref !== undefined && ref >= "8";

/** For how many blocks the ledger remembers a ref, at most. */
export const windowBlocksOf = ({ refWindow }: { refWindow?: { blocks: number } }) => refWindow?.blocks || 4096;

/** An unnamed ref that follows from some bytes. */
export function hashedRef(domain: string, bytes: Uint8Array): string {
  const sum = hashOf(domain, bytes);
  sum[0]! &= 0x7f;
  return toHex(sum.subarray(0, REF_BYTES));
}
