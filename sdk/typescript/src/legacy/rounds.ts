// A restored store may have lost transfers that are still pending, and no proof shows those. So a payment with a ref
// leaves the wallet only in one of two ways:
//
// - alone, when the store accounts for every nonce below it; or
// - in a round, when the store accounts for every nonce up to the round's head.
//
// A head is a filler below the round's payments. It is saved after them, and its memo gives their last nonce. A copy of
// the store that has the head therefore has the payments. A copy that lacks it either takes the head's nonce, and then
// the payments never left, or is found to be behind, and then `reconcile` reads from the head which nonces to use up.
// journal/rounds.md has the whole argument.

import { equal, utf8 } from "../codec.js";
import type { Transfer } from "../transfer.js";

const HEAD_MEMO = "round to ";

export const headMemo = (end: number) => utf8(HEAD_MEMO + (end - 1));
export const isHeadMemo = (memo: Uint8Array) => equal(memo.subarray(0, HEAD_MEMO.length), utf8(HEAD_MEMO));
export const isFiller = (t: Transfer) => t.amount === 1n && t.kind === "pay" && equal(t.toKey, t.fromKey);

/** The nonce after the round that a transfer heads, or 0 if it is no head. */
export function roundEnd(t: Transfer): number {
  if (!isFiller(t) || !isHeadMemo(t.memo)) return 0;
  const digits = String.fromCharCode(...t.memo.subarray(HEAD_MEMO.length));
  return /^\d+$/.test(digits) && Number.isSafeInteger(Number(digits)) ? Number(digits) + 1 : 0;
}

export const isHead = (t: Transfer) => roundEnd(t) > 0;
