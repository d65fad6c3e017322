// The refunds of a payment have the refs "refund/ID/1", "refund/ID/2" and so on. One is ordered only with the receipts of all
// before it, and the ledger pays each ref once. So they never add up to more than the payment, whichever machines order them and
// whatever a gateway hides. The caller's name for a refund is in its memo.

import { sha256 } from "@noble/hashes/sha2.js";

import { concat, demand, equal, fromHex, toHex, utf8 } from "./codec.js";
import { type Payment, RefReusedError } from "./payment.js";
import type { Prover } from "./prover.js";
import { namedRef } from "./ref.js";
import type { Transfer } from "./transfer.js";
import { winnerOf } from "./use.js";

const MARK = utf8("refund:");
const NAME_BYTES = 16;

export interface RefundTerms {
  /** By default all that is left. */
  amount?: bigint;
  /** Tells the refunds of one payment apart. One of them needs none. */
  name?: string;
}

export class RefundTooLargeError extends Error {
  override name = "RefundTooLargeError";

  constructor(readonly left: bigint) {
    super(`that is more than is left of the payment, which is ${left} of the smallest unit`);
  }
}

/** The payment that a memo says it refunds. Anyone can write a memo, so check that the money is from that payment's receiver. */
export const refundedId = (memo: Uint8Array): string | undefined =>
  memo.length === MARK.length + 32 + NAME_BYTES && equal(memo.subarray(0, MARK.length), MARK)
    ? toHex(memo.subarray(MARK.length, -NAME_BYTES))
    : undefined;

/** Whose money a deposit was. */
function payerOf(t: Transfer, receiver: string): string {
  demand(t.to === receiver, `that transfer is to ${t.to}, and only that account can refund it`);
  if (t.kind === "pay" && t.from !== receiver) return t.from;
  demand(
    (t.kind === "take" || t.kind === "exchange") && !t.isRefund,
    "that transfer is no payment from somebody else, so it cannot be refunded",
  );
  return t.pocket!.home;
}

export async function newRefund(
  prover: Prover,
  from: string,
  id: string,
  { amount, name = "" }: RefundTerms,
  signal: AbortSignal,
): Promise<Payment> {
  demand(amount === undefined || (typeof amount === "bigint" && amount > 0n), "the amount must be a bigint above 0");
  const { transfer } = await prover.receipt(id, {}, signal);
  const [to, memo] = [payerOf(transfer, from), concat(MARK, fromHex(id), sha256(utf8(name)).subarray(0, NAME_BYTES))];
  for (let [number, left] = [1, transfer.amount]; ; number++) {
    const refund = { ref: `refund/${id}/${number}`, to, amount: amount ?? left, memo };
    const earlier = (await winnerOf(prover, from, namedRef(from, refund.ref), "absent", signal))?.transfer;
    if (!earlier && (left === 0n || refund.amount > left)) throw new RefundTooLargeError(left);
    if (!earlier) return refund;
    if (equal(earlier.memo, memo)) {
      if (earlier.amount === refund.amount) return refund;
      throw new RefReusedError(`that name is of a refund of ${earlier.amount}; give each refund a name of its own`);
    }
    left -= earlier.amount < left ? earlier.amount : left; // a close has none
  }
}
