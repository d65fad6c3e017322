// What a confirmed transfer says of the other transfers and orders that have its ref.

import type * as api from "./api.js";
import type { BookEntry } from "./book.js";
import { demand, equal, toHex } from "./codec.js";
import type { Goal } from "./decision.js";
import { isRefusal, isUnavailable } from "./errors.js";
import { parseAddress } from "./keys.js";
import { PAID_EARLIER } from "./once/order.js";
import type * as once from "./once/verdict.js";
import { accountPath, type Prover } from "./prover.js";
import { splitClose } from "./refundmemo.js";
import { closeMemo, entryOf } from "./span.js";
import type { Transfer } from "./transfer.js";
import type { Receipt } from "./verifier.js";

/** The confirmed transfer that decides a ref. That is absent if a close names it, and no gateway has it. */
export type Use = Omit<BookEntry, "transfer"> & { transfer?: Transfer; receipt?: Receipt };

export const useOf = (receipt: Receipt) => ({ ...entryOf(receipt), receipt });

export const refRequest = (sender: string, ref: string, goal: Goal) => ({
  path: `${accountPath(sender)}/refs/${ref}`,
  goal,
  tokenless: true,
  showsNoStatus: true,
});

/** The receipt of the transfer that has used a ref. That no gateway gives one proves nothing. */
export async function winnerOf(prover: Prover, sender: string, ref: string, goal: Goal, signal: AbortSignal) {
  const check = async (reply: api.Receipt) => {
    const receipt = await prover.verifier.receipt(reply.receipt);
    const { fromKey, ref: used } = receipt.transfer;
    demand(equal(fromKey, parseAddress(sender)) && used === ref, "its receipt is for another ref");
    prover.gateways.proven = Math.max(prover.gateways.proven, receipt.height);
    return receipt;
  };
  return prover.gateways
    .call(await prover.proving(refRequest(sender, ref, goal)), signal, check)
    .catch((error) => (isRefusal(error) || isUnavailable(error) ? undefined : Promise.reject(error)));
}

/** The id in a close which says that a transfer of an earlier release paid its ref. */
export function paidEarlier(t?: Transfer): string | undefined {
  const at = PAID_EARLIER.length;
  return t?.memo.length === at + 32 && closeMemo(t).startsWith(PAID_EARLIER) ? toHex(t.memo.subarray(at)) : undefined;
}

/** The payment that a use stands for, if it is such a close. */
export async function behindClose(prover: Prover, use: Use, signal: AbortSignal): Promise<Use> {
  const id = paidEarlier(use.transfer);
  if (!id) return use;
  const named = { ...use, id, transfer: undefined, receipt: undefined };
  if (use.height === 0) return named;
  return prover
    .receipt(id, { tokenless: true, goal: "search", ...prover.about(use.transfer) }, signal)
    .then(useOf, () => named);
}

/** Gives the use of a ref the form that the rules take, given whether a transfer has the payment's terms. With no such test any will do. */
export function judgedBy({ transfer: t }: Use, hasTerms?: (t: Transfer) => boolean): once.Use {
  if (!t) return { sameTerms: !hasTerms, isUnseen: !!hasTerms };
  return { sameTerms: !t.isClose && (hasTerms?.(t) ?? true), isClose: t.isClose, memo: splitClose(t).reason };
}
