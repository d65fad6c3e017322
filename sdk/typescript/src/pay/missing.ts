// The transfers that a store lacks, and what the caller of `reconcile` says of them.

import { demand } from "../codec.js";
import { inWaves } from "../deadline.js";
import { isUnavailable } from "../errors.js";
import { parseAddress, toAddress } from "../keys.js";
import { isHole } from "../lookup.js";
import { addTo, type Outcome, reached } from "../outcome.js";
import type { Payer } from "../payer.js";
import { checkRefs, type Nonces, type Payment, wasSignedAs } from "../payment.js";
import { namedRef } from "../ref.js";
import type { Signed } from "../store.js";
import type { Transfer } from "../transfer.js";
import { hasTransfer } from "./oldstore.js";

/** Bounds the transfers that `missing` reads. */
export const MAX_MISSING = 1 << 20;

export interface Missing {
  /** Each proven, oldest first. */
  missing: Outcome[];
  /** How many could not be read. */
  unread: number;
  /** No try could read those, as when they lie in a hole. */
  isBeyondReach: boolean;
}

/** Reads transfers that lie below any ref transfer, and so say which nonces they used. */
export async function readMissing(payer: Payer, { first, end }: Nonces, signal: AbortSignal): Promise<Missing> {
  const [{ prover }, stored] = [payer, await payer.storedSince(first)];
  const blocks = new Map<number | undefined, Outcome[]>();
  const nonces = new Set(Array.from({ length: Math.min(end - first, MAX_MISSING) }, (_, i) => end - 1 - i));
  let inHole = false;
  const unlessLost = (error: unknown) => (isUnavailable(error) ? (inHole ||= isHole(error)) : Promise.reject(error));
  await prover.findUsers(payer.address, nonces, blocks, signal).catch(unlessLost);
  await inWaves([...blocks.values()], signal, (users, signal) =>
    prover.proveConfirmed(users, signal).catch(unlessLost),
  );
  const proven = [...blocks.values()].flat().filter(({ status }) => reached(status));
  const missing = proven.filter(({ transfer: t }) => t.kind !== "seize" && !hasTransfer(stored, t));
  missing.sort((a, b) => a.transfer.nonce - b.transfer.nonce);
  return { missing, unread: end - first - proven.length, isBeyondReach: inHole || end - first > MAX_MISSING };
}

/** The missing transfers, but for those that no try could read. */
export function withinReach({ missing, unread, isBeyondReach }: Missing): Outcome[] {
  if (unread > 0 && !isBeyondReach) throw new Error(`${unread} of the account's transfers could not be read`);
  return missing;
}

/**
 * Throws if a missing transfer that the caller has not named may have paid an order that a restore has brought back.
 * It also throws if such an order is named with a transfer of other terms, since it would then be rejected.
 */
export async function checkWaitingOrders(payer: Payer, paid: Signed[], read: () => Promise<Outcome[]>): Promise<void> {
  const named = new Map(paid.map(({ ref, transfer }) => [ref, transfer]));
  const nonces = new Set(paid.map(({ transfer }) => transfer.nonce));
  const waiting = new Map<string, Payment[]>();
  for (const order of (await payer.inTurn(async () => payer.store.unsigned?.())) ?? []) {
    const transfer = named.get(order.ref);
    demand(
      !transfer || wasSignedAs(order, transfer),
      `the waiting order "${order.ref}" differs from the transfer that is named for it; name the right one, or delete the order if it reuses a paid ref`,
    );
    if (!transfer) addTo(waiting, toAddress(parseAddress(order.to)), order);
  }
  if (waiting.size === 0) return;
  for (const { id, transfer } of await read()) {
    const order = waiting.get(transfer.to)?.find((p) => wasSignedAs(p, transfer));
    demand(
      !order || nonces.has(transfer.nonce),
      `the order "${order?.ref}" still waits, and the missing transfer ${id} may have paid it; name the ref that this transfer paid, whether that or another`,
    );
  }
}

/** Checks what the caller of `reconcile` says, and returns the transfer that the store has for each ref, if any. */
export async function checkNamed(
  payer: Payer,
  { first, end }: Nonces,
  paid: Signed[],
): Promise<(Transfer | undefined)[]> {
  const named = new Set<number>();
  const orders = paid.map(({ ref, transfer: t }) => {
    const isAmong = (t.since > 0 || first <= t.nonce) && t.nonce < end;
    demand(isAmong && payer.isOwn(t), `the transfer for "${ref}" is not one of the missing`);
    demand(!t.ref || t.ref === namedRef(payer.address, ref ?? ""), `the transfer for "${ref}" has another ref`);
    demand(t.ref || !named.has(t.nonce), `the transfer for "${ref}" is named twice, and can have paid only one ref`);
    if (!t.ref) named.add(t.nonce);
    return { ref, kind: t.kind, to: t.to, amount: t.amount, memo: t.memo, holdSeconds: t.holdSeconds };
  });
  checkRefs(orders);
  const [earlier, used] = [await payer.inTurn(() => payer.recall(orders)), payer.account.nonce];
  demand(end > 0 && end <= used, `the account has used ${used} nonces, not ${end}`);
  return earlier;
}
