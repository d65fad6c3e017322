// Telling a verdict on a payment from a failure, for a caller who closes the refs of refused payments.

import { OutdatedError } from "../errors.js";
import type { FundsClaim } from "../outcome.js";
import { mayPass } from "../payer.js";
import { InvalidPaymentError, RefReusedError } from "../payment.js";
import { BlockedError, ReceiverFrozenError } from "../terms.js";
import type { Engine } from "./engine.js";

const FRESH_MS = 1000;

/**
 * Whether a wallet's error is a verdict on a payment, from its terms or from what is proven of the ledger. Any other error is
 * a failure to find out, or to sign.
 */
export const isRefusal = (error: unknown): boolean =>
  (mayPass(error) && !(error instanceof OutdatedError || error instanceof BlockedError)) ||
  [ReceiverFrozenError, InvalidPaymentError, RefReusedError].some((kind) => error instanceof kind);

export async function checkCloses(
  { payer, orders }: Engine,
  count: number,
  claims: FundsClaim[],
  signal: AbortSignal,
): Promise<void> {
  await payer.refresh(claims.length > 0 ? 0 : FRESH_MS, signal);
  const fee = payer.checkTerms([{ to: payer.address, amount: 0n }], () => true);
  orders.checkFreeFunds(fee * BigInt(count), [], payer.account.balance + payer.currency.reserve); // which a close may spend
  // Payments may not, and so would lack the fees if they came second.
  if (orders.expectsPayments(claims)) orders.checkFreeFunds(fee * BigInt(count), claims, payer.account.balance, true);
}
