// The refunds of a payment have the refs "refund/ID/1", "refund/ID/2" and so on. One is ordered only with the receipts of all
// before it, and the ledger pays each ref once. So they never add up to more than the payment, whichever machines order them and
// whatever a gateway hides. The caller's name for a refund is in its memo.

import { sha256 } from "@noble/hashes/sha2.js";

import { concat, demand, equal, fromHex, utf8 } from "./codec.js";
import { isNotFound } from "./errors.js";
import type { Payer } from "./payer.js";
import { type Payment, RefReusedError } from "./payment.js";
import { namedRef } from "./ref.js";
import { MARK, NAME_BYTES, refundNameIn, splitClose } from "./refundmemo.js";
import type { Transfer } from "./transfer.js";
import { paidEarlier, winnerOf } from "./use.js";

export { refundedId } from "./refundmemo.js";

/** It bounds what a wallet remembers of `newRefund`. */
const MOST_DRAFTED = 4096;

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

/** Remembers a new refund's name, for a caller that closes it by its ref alone. A ref that two have been given names neither. */
function remember(drafted: Map<string, string | undefined>, { ref, memo }: Payment): void {
  if (drafted.size >= MOST_DRAFTED) drafted.clear();
  const name = refundNameIn(memo);
  drafted.set(ref!, drafted.has(ref!) && drafted.get(ref!) !== name ? undefined : name);
}

/**
 * `newRefund` for a payment that a refounded network does not have. It gives only a refund that the book shows to be paid. Any
 * other might give back a payment that was lost with the earlier network's last blocks.
 */
async function refundOnEarlierNetwork(
  payer: Payer,
  id: string,
  { amount, memo }: { amount?: bigint; memo: Uint8Array },
  notFound: Error,
  signal: AbortSignal,
): Promise<Payment> {
  for (let number = 1; ; number++) {
    const ref = refundRef(id, number);
    const earlier = (await userOf(payer, ref, signal))?.transfer;
    if (earlier && equal(earlier.memo, memo)) return { ref, to: earlier.to, amount: amount ?? earlier.amount, memo };
    if (earlier) continue;
    notFound.message +=
      ". A payment from before the refounding cannot be proven here, so no refund of it is sent now, even one that was pending. " +
      "The earlier network may have paid this one. " +
      "Look for the payment and its refunds in the earlier network's statement, and send what you owe as a payment with a ref of your own";
    throw notFound;
  }
}

const refundRef = (id: string, number: number) => `refund/${id}/${number}`;

/** `send` finds a number that was wrongly taken for free, so a hole in history is no reason to wait. */
async function userOf(payer: Payer, text: string, signal: AbortSignal) {
  const ref = namedRef(payer.address, text);
  const { entries } = await payer.findInBook([ref], signal);
  return entries[0] ?? (await winnerOf(payer.prover, payer.address, ref, "search", signal));
}

/** This goes by what the book lacks, so the signers must first say which block is the newest. */
async function refuseClosedName(payer: Payer, name: string, advanceBook: () => Promise<unknown>, signal: AbortSignal) {
  await payer.prover.present.header(signal);
  await advanceBook();
  const use = (await payer.findInBook([namedRef(payer.address, name)], signal)).entries[0]?.transfer;
  demand(
    !use?.isClose || paidEarlier(use) !== undefined,
    `the name "${name}" was cancelled, so nothing more is paid under it. To pay anew, use another name`,
  );
}

export async function newRefund(
  payer: Payer,
  drafted: Map<string, string | undefined>,
  id: string,
  { amount, name = "" }: RefundTerms,
  advanceBook: () => Promise<unknown>,
  signal: AbortSignal,
): Promise<Payment> {
  demand(amount === undefined || (typeof amount === "bigint" && amount > 0n), "the amount must be a bigint above 0");
  const { prover, store, address: from } = payer;
  const memo = concat(MARK, fromHex(id), sha256(utf8(name)).subarray(0, NAME_BYTES));
  let transfer: Transfer;
  try {
    ({ transfer } = await prover.receipt(id, {}, signal));
  } catch (error) {
    if (!isNotFound(error) || !prover.genesis.settings.earlierChain) throw error;
    await advanceBook();
    return refundOnEarlierNetwork(payer, id, { amount, memo }, error as Error, signal);
  }
  const to = payerOf(transfer, from);
  let rejected: Payment | undefined; // an earlier release may have paid it all the same, under a later number
  let nameless: string | undefined;
  for (let [number, left] = [1, transfer.amount]; ; number++) {
    const refund = { ref: refundRef(id, number), to, amount: amount ?? left, memo };
    const winner = await userOf(payer, refund.ref, signal);
    if (!winner) {
      if (rejected) return rejected;
      if (left === 0n || refund.amount > left) throw new RefundTooLargeError(left);
      const word = nameless?.slice(0, 8) ?? "";
      demand(
        name.includes(word),
        `the close ${nameless} has rejected a refund of this payment, and does not say which, so it may be this one. To pay a new refund, give it a name that has ${word} in it`,
      );
      const isSigned = refundNameIn((await store.find(refund.ref))?.memo) === refundNameIn(memo);
      if (name !== "" && !isSigned) await refuseClosedName(payer, name, advanceBook, signal);
      remember(drafted, refund);
      return refund;
    }
    const earlier = winner.transfer;
    if (equal(earlier.memo, memo)) {
      if (earlier.amount === refund.amount) return refund;
      throw new RefReusedError(`that name is of a refund of ${earlier.amount}; give each refund a name of its own`);
    }
    left -= earlier.amount < left ? earlier.amount : left;
    if (!earlier.isClose) continue;
    const closed = splitClose(earlier).refund ?? refundNameIn((await store.find(refund.ref))?.memo);
    if (!closed) nameless = winner.id;
    else if (closed === refundNameIn(memo)) rejected ??= refund;
  }
}
