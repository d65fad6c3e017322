import type { Deadline } from "./deadline.js";
import type { Terms, Transfer } from "./transfer.js";
import type { Paid, Receipt } from "./verifier.js";

/**
 * What has been proven about a transfer. `pending` means nothing has: it may be confirmed already, or
 * later, so it must not be paid again in another. Only after `rejected` is that safe.
 */
export type Status = "pending" | Paid | "rejected";

const LADDER: Status[] = ["confirmed", "anchored", "final"];

/** Whether a transfer with this status is paid, and at least as settled as the goal. */
export const reached = (status: string | undefined, goal: Paid = "confirmed"): boolean =>
  LADDER.includes(goal) && LADDER.indexOf(status as Status) >= LADDER.indexOf(goal);

/**
 * What has become of a transfer. If it was signed again with the same ref or tag, the two are one
 * payment, and `transfer` and `id` are those of whichever was confirmed.
 */
export interface Outcome {
  transfer: Transfer;
  id: string;
  status: Status;
  /**
   * Why it was rejected: `expired`, `nonce_used`, `ref_reused`, `not_sent`, or the reason for which its ref was closed. While pending,
   * the last thing heard, unproven.
   */
  reason?: string;
  /** The id of the confirmed transfer that has used the ref of a rejected payment. Its receipt proves "never". */
  rival?: string;
  /** Of its block, once confirmed. */
  height?: number;
  blockHash?: string;
  timeMs?: number;
  /** Proves the status. It may be absent for one of several, which are proven a block at a time. */
  receipt?: Receipt;
}

export interface SendOptions extends Deadline {
  /** The status to wait for; `confirmed` by default. */
  wait?: Paid;
  /** Told now and then how many transfers are no longer pending. */
  onProgress?: (decided: number, total: number) => void;
  /** Told by a wallet under rule version 4 once it has checked and signed all the payments, and begins to send. */
  onSigned?: () => void;
  /**
   * Has a wallet sign each payment by itself. Otherwise it puts a call of over 100 into bulk transfers, in which a row that
   * another machine pays first still costs its fee. Set it where machines race for refs that only partly overlap.
   */
  singly?: boolean;
  /**
   * Payments that the wallet has yet to be given, and that have the first claim on the funds. Under rule
   * version 4 it refuses, with a `FundsInUseError`, a call that would leave too little for them.
   */
  claims?: FundsClaim[];
  /**
   * Says that the caller will order again whatever this call leaves pending. Such a payment keeps its funds meanwhile, even
   * if its transfer has lost its nonce and must be signed anew.
   */
  repeats?: boolean;
}

/** The terms of a payment on which its cost depends. */
export type FundsClaim = Pick<Terms, "kind" | "approval" | "amount">;

export const SEND_OPTIONS = ["wait", "onProgress", "onSigned"] satisfies (keyof SendOptions)[];

/** Takes a receipt for this transfer, or for another that is proven to share its block. */
export function confirm(outcome: Outcome, receipt: Receipt): void {
  const { status, height, blockHash, timeMs } = receipt;
  Object.assign(outcome, {
    status,
    height,
    blockHash,
    timeMs,
    reason: undefined,
    receipt: receipt.id === outcome.id ? receipt : undefined,
  });
  if (outcome.receipt?.transfer.listing) outcome.transfer = receipt.transfer; // which says what became of its rows
}

export function reject(outcome: Outcome, reason: "expired" | "nonce_used" | "fenced" | "keys_changed"): void {
  Object.assign(outcome, { status: "rejected", reason });
}

/** The reason of a pending transfer that was signed below rule version 4, and that its sender's first ref transfer has ended. */
export const FENCED =
  "this transfer can no longer be confirmed, but its ref may be paid by another; order or cancel the ref to find out";

/** The outcomes that are asked about as payments, for which an earlier release's store may have refs. */
export const mayHideRef = new WeakSet<Partial<Outcome>>();

/** Whether a transfer is pending, and could still be decided by itself. */
export const isOpen = ({ status, reason }: Outcome) => status === "pending" && reason !== FENCED;

export const pendingOf = (outcomes: Outcome[]) => outcomes.filter(isOpen);

export function addTo<K, V>(groups: Map<K, V[]>, key: K, value: V): void {
  const group = groups.get(key);
  if (group) group.push(value);
  else groups.set(key, [value]);
}
