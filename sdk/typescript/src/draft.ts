// What the network would refuse, found before anything is signed. A transfer that is signed and refused holds up
// every later nonce, and goes through whenever its obstacle does.

import { demand } from "./codec.js";
import type { Currency } from "./currency.js";
import { parseAddress, toAddress } from "./keys.js";
import { Order } from "./order.js";
import { currencyOf, type Policy } from "./policy.js";
import type { Prover } from "./prover.js";
import { currencyIn } from "./settings.js";
import { newTag, type Terms, type TransferKind } from "./transfer.js";
import type { Account } from "./verifier.js";

/** How long a transfer lasts unless it is told otherwise, so that none springs to life at an unfreeze. */
export const LIFE_BLOCKS = 300;
const ORDER_LIFE_MS = 3 * 86_400_000;

export class InsufficientFundsError extends Error {
  override name = "InsufficientFundsError";
}

export class FeeAboveLimitError extends Error {
  override name = "FeeAboveLimitError";
}

/** The first payment to an account does not cover the reserve. */
export class BelowReserveError extends Error {
  override name = "BelowReserveError";
}

/** The account is frozen, so its owner cannot send. */
export class FrozenError extends Error {
  override name = "FrozenError";
}

/** Only the freezer may freeze and unfreeze, and only the issuer may seize, and then only from a frozen account. */
export class NotAllowedError extends Error {
  override name = "NotAllowedError";
}

/** The least that the first transfer to an account must bring. */
export const openingAmount = ({ reserve }: Currency): bigint => (reserve > 0n ? reserve : 1n);

export function checkReceiver(from: string, to: string): void {
  demand(
    currencyOf(from) === currencyOf(to),
    `${to} holds another currency than ${from} does; ask the receiver for an address in this one`,
  );
}

/** Checks that the owner of the account `signing` may send a transfer of this kind from `from`. */
export function checkControl(kind: TransferKind, currency: Currency, from: string, state: Account, signing: string) {
  if (kind === "seize") {
    if (signing !== currency.issuer) throw new NotAllowedError(`only the issuer of ${currency.code} may seize it`);
    if (!state.frozen) throw new NotAllowedError(`${from} is not frozen; have the freezer freeze it first`);
  } else if (kind !== "pay" && from !== currency.freezer) {
    throw new NotAllowedError(`only the freezer of ${currency.code} may ${kind} its accounts`);
  } else if (state.frozen) {
    throw new FrozenError(`${from} is frozen, so it cannot send; ask the issuer of ${currency.code} why`);
  }
}

/** A transfer for co-signers. Its currency is that of `to`. */
export interface OrderTerms extends Omit<Terms, "amount"> {
  /** Who must sign: the sender's policy, or in a seizure the issuer's. */
  policy: Policy;
  /** The frozen account, in a seizure. Otherwise it is the policy's own, and naming it guards against a wrong `to`. */
  from?: string;
  /** `all` is the balance, less the fee and the reserve. */
  amount: bigint | "all";
  /** By default the account's next, so of two orders that are open at once only one can be confirmed. */
  nonce?: number;
  /** By default three days of blocks from now, which leaves people time to sign. */
  validUntil?: number;
}

export async function draftOrder(prover: Prover, terms: OrderTerms, signal: AbortSignal): Promise<Order> {
  const { kind = "pay", policy, to } = terms;
  demand(kind !== "seize" || terms.from, "a seizure must name the account that it takes from");
  const signing = policy.address(currencyOf(to));
  const from = toAddress(parseAddress(terms.from ?? signing));
  checkReceiver(from, to);
  const { account, settings } = await prover.standing(from, true, signal);
  const currency = currencyIn(settings, currencyOf(to));
  checkControl(kind, currency, from, account, signing);

  const life = Math.ceil(ORDER_LIFE_MS / prover.genesis.file.block_interval_ms);
  const { fee = currency.minFee, nonce = account.nonce, validUntil = prover.height + life } = terms;
  demand(fee >= currency.minFee, `the least fee is ${currency.format(currency.minFee)}`);
  demand(nonce >= account.nonce, `nonce ${nonce} is used; the next is ${account.nonce}`);
  demand(!validUntil || validUntil > prover.height, `the chain is already at block ${prover.height}`);
  const free = account.balance - currency.reserve - fee;
  const amount = terms.amount === "all" ? free : terms.amount;
  if (amount > free || (terms.amount === "all" && free <= 0n)) {
    const [balance, kept] = [account.balance, currency.reserve + fee].map((n) => currency.format(n));
    throw new InsufficientFundsError(`${from} has ${balance}, of which the fee and the reserve take ${kept}`);
  }
  if (amount < openingAmount(currency) && !(await prover.isOpen(to, signal)))
    throw new BelowReserveError(
      `the first payment to ${to} must be at least ${currency.format(openingAmount(currency))}`,
    );
  return Order.create(prover.genesis.chainId, from, policy, {
    ...terms,
    amount,
    fee,
    nonce,
    validUntil,
    tag: newTag(),
  });
}
