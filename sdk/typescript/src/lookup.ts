// Finding out what became of many of one sender's transfers.

import { MAX_PROOFS_AT_ONCE, sideBySide } from "./deadline.js";
import { isRefusal, isUnavailable, unanswered } from "./errors.js";
import { holeAt } from "./incoming.js";
import { confirm, mayHideRef, type Outcome, pendingOf, reached } from "./outcome.js";
import { type Prover, TRANSFERS_PER_RECEIPT } from "./prover.js";
import { checkOnce, proveRejected } from "./rejection.js";

/** The most transfers that are looked up one by one. For more, the account's history is quicker. */
const MAX_CHECKED_BY_RECEIPT = 8;

export const isHole = (error: unknown) => holeAt(error, { height: 0, index: 0 }) !== undefined;

/**
 * Proves transfers that are likely to be confirmed, oldest first, so that its time does not depend on what else the
 * account's history holds. It leaves those that have no receipt pending, and stops where many in a row have none.
 */
export async function confirmByReceipts(prover: Prover, byNonce: Outcome[], signal: AbortSignal): Promise<void> {
  const found = new Map<number | undefined, number>(); // by height
  for (let next = 0; next < byNonce.length;) {
    const wave = pendingOf(byNonce.slice(next, (next += MAX_PROOFS_AT_ONCE)));
    if (wave.length === 0) continue;
    await sideBySide(wave, signal, (o, signal) =>
      prover.receipt(o.id, { tokenless: true, goal: "search", ...prover.about(o.transfer) }, signal).then(
        (receipt) => confirm(o, receipt),
        (error) => isRefusal(error) || isUnavailable(error) || Promise.reject(error),
      ),
    );
    const paid = wave.filter(({ status }) => reached(status));
    const receipt = paid.at(-1)?.receipt;
    if (!receipt) return;
    for (const o of paid) {
      found.set(o.height, (found.get(o.height) ?? 0) + 1);
      o.receipt = undefined; // each takes a kilobyte
    }
    // Once a block's receipts have cost as much as its transfers would, those prove the rest.
    const [n, { count }] = [found.get(receipt.height)!, receipt.header];
    if (next < byNonce.length && n >= MAX_PROOFS_AT_ONCE && n * TRANSFERS_PER_RECEIPT >= count)
      await prover
        .confirmByBlock(receipt, byNonce.slice(next, next + count), signal)
        .catch((error) => isUnavailable(error) || Promise.reject(error));
  }
}

/** Decides what it can of a sender's transfers. It waits for gateways that are unavailable, but returns the error of a hole. */
export async function lookUp(prover: Prover, outcomes: Outcome[], signal: AbortSignal): Promise<unknown> {
  let hole: unknown;
  const unlessHole = (error: unknown) => (isHole(error) ? void (hole = error) : Promise.reject(error));
  for (let misses = 0; ; misses++) {
    try {
      const pending = pendingOf(outcomes);
      if (pending.length > MAX_CHECKED_BY_RECEIPT)
        await proveRejected(prover, pending[0]!.transfer.from, pending, signal).catch(unlessHole);
      else
        for (const o of pending)
          Object.assign(o, await checkOnce(prover, o.transfer, true, signal, mayHideRef.has(o)).catch(unlessHole));
      return hole;
    } catch (error) {
      if (!isUnavailable(error)) throw error;
      await prover.gateways.pause(misses, signal);
      if (signal.aborted) throw unanswered(error);
    }
  }
}
