// The records by which an earlier release's store says that it accounts for every nonce up to their own.

import { equal, utf8 } from "../codec.js";
import type { Transfer } from "../transfer.js";

/** How far a store that keeps no checkpoint is matched before it gets a record that says so. */
export const NONCES_PER_MARK = 100;

/** The terms of the record with which `reconcile` settles all nonces up to the record's own. It can never be confirmed. */
export const RECONCILED = { amount: 1n, validUntil: 1, memo: utf8("reconciled") };

export const isReconciledMark = (t: Transfer) =>
  t.validUntil === RECONCILED.validUntil && equal(t.toKey, t.fromKey) && equal(t.memo, RECONCILED.memo);

/** The nonce below which marks have settled all. */
export function afterLastMark(stored: Map<number, Transfer[]>): number {
  let end = 0;
  for (const [nonce, transfers] of stored) if (transfers.some(isReconciledMark)) end = Math.max(end, nonce + 1);
  return end;
}
