// What a wallet is asked to pay, and why it may refuse.

import { demand, equal, InvalidError, utf8 } from "./codec.js";
import { onlyFields } from "./fields.js";
import { parseAddress } from "./keys.js";
import type { Pocket } from "./pocket.js";
import { type Approval, isSameChange } from "./rekey.js";
import { checkEnding } from "./terms.js";
import {
  checkNewReceiver,
  checkRekey,
  copyMemo,
  memoBytes,
  mayHaveRef,
  needsAmount,
  TERMS_FIELDS,
  type Terms,
  type Transfer,
} from "./transfer.js";

const MAX_REF_BYTES = 256;
/**
 * How long a payment that names no expiry stays valid, in a currency that has a freezer. Without an end, a payment that a
 * freeze has stopped would go through at the unfreeze, perhaps years later.
 */
const LIFE_MS = 600_000;
/** Is added for each transfer that is ahead, so that the end of a large payout does not expire. */
const LIFE_PER_QUEUED_MS = 10;

/** The time of a payment that names no expiry, with so many ahead of it, or 0 if it lasts for ever. */
export const usualLifeMs = ({ kind }: Payment, { freezer }: { freezer?: string }, ahead: number) =>
  freezer || kind === "hold" ? LIFE_MS + ahead * LIFE_PER_QUEUED_MS : 0;

/**
 * An order to a wallet. With no fee it pays the least in force; any other is raised to that only within `maxFee`. With no
 * `expiresMs` or `validUntil` it lasts ten minutes if its currency has a freezer, and otherwise for ever.
 *
 * The freezer's wallet may also send the kinds `freeze`, `unfreeze` and `admit`, with an amount of 0. To an address that
 * has never been paid they pay the reserve, which opens it. An opener's wallet may admit, which also opens a pocket.
 */
export interface Payment extends Terms {
  /**
   * Your own name for the payment, such as an order number. It is paid at most once, ever: ordering it again only finds
   * out what became of the first. Its hash is public, so keep personal data out of it. See also `Wallet.newRef`.
   */
  ref?: string;
  /**
   * How many milliseconds it may take. The wallet then closes its ref, and the outcome is a proof of paid or of never.
   * Below rule version 4 this is turned into blocks, which an outage stretches.
   */
  expiresMs?: number;
  /**
   * A date, in Unix milliseconds, that cuts `expiresMs` short and needs it. It is signed as the deadline, so no delay and no
   * slow clock carries the payment past it.
   */
  endsAtMs?: number;
}

/**
 * A payment into a pocket whose home is the wallet's account. It always expires. Its least fee is twice a payment's, and
 * a pocket's first hold also pays two reserves.
 */
export interface Hold extends Omit<Payment, "to"> {
  kind: "hold";
  pocket: Pocket;
  holdSeconds: number;
}

/** A change of some account's keys, which this wallet pays for. Its least fee includes a reserve for each record that it adds. */
export interface Rekey extends Omit<Payment, "to" | "amount"> {
  kind: "rekey";
  approval: Approval;
  amount?: bigint;
}

const PAYMENT_FIELDS = ["ref", "expiresMs", "endsAtMs", ...TERMS_FIELDS];

/** Returns a copy, since a caller may fill its object anew while the call is under way. */
export function addressed(payment: Payment | Hold | Rekey): Payment {
  onlyFields(payment, "a payment", PAYMENT_FIELDS, InvalidPaymentError);
  checkEnding(payment, InvalidPaymentError);
  const {
    ref,
    kind,
    pocket,
    approval,
    to = pocket?.address ?? approval?.change?.account,
    amount = kind === "rekey" ? 0n : undefined,
    fee,
    memo,
    validUntil,
    expiresMs,
    endsAtMs,
    holdSeconds,
    evenIfFrozen,
  } = payment as Payment;
  demand(
    mayHaveRef(kind) && kind !== "bulk",
    "a wallet can pay, hold, freeze, unfreeze, admit and rekey; a take or a seizure begins with Client.order",
  );
  // With a ref, a payment of 0 to oneself would be a close.
  if (needsAmount(kind) && !(amount! > 0)) throw new InvalidPaymentError("the amount must be above 0");
  return {
    ref,
    kind,
    pocket,
    approval,
    to: to!,
    amount: amount!,
    fee,
    memo: copyMemo(memo),
    validUntil,
    expiresMs,
    endsAtMs,
    holdSeconds,
    evenIfFrozen,
  } satisfies Record<keyof Payment, unknown>;
}

/** A new payment's own terms are at fault, so no later try could make it. */
export class InvalidPaymentError extends InvalidError {}

/** The ref already names another payment. */
export class RefReusedError extends Error {
  override name = "RefReusedError";
}

/** The store has transfers of another account, or for another network. */
export class ForeignStoreError extends Error {
  override name = "ForeignStoreError";

  constructor(
    message = "the store belongs to another account or network; give each account its own store on each network",
  ) {
    super(message);
  }
}

/** Only a ledger with refs can do that. */
export class NoRefsError extends Error {
  override name = "NoRefsError";
  override message = "the network has not switched to rule version 4";
}

/**
 * The account has made transfers of which the wallet cannot tell what refs they paid. Either they were signed below rule
 * version 4, and the store lacks them: it is an old copy or a new one, or another wallet has used the key. Or they are in
 * a hole of history, or on the earlier network, and the book lacks them. Any of them may have paid a ref that looks new,
 * so the wallet signs no new named ref until `reconcile` is called.
 */
export class StoreBehindError extends Error {
  override name = "StoreBehindError";
  /** The missing transfers have nonces from `first` up to, and not including, `end`. */
  readonly first: number;
  readonly end: number;
  /** The gateways lack blocks which the check needs, so the store may be whole after all. */
  readonly inHole: boolean;

  constructor(first: number, end: number, inHole = false) {
    super(
      inHole
        ? `this store may lack payments among nonces ${first} to ${end - 1}, and no gateway gives the blocks that would show it; list a gateway with history, or reconcile the store`
        : `the account has made payments that this store lacks, among nonces ${first} to ${end - 1}, so a new order may be paid already; reconcile the store first`,
    );
    [this.first, this.end, this.inHole] = [first, end, inHole];
  }
}

/** Nonces from `first` up to, and not including, `end`. */
export type Nonces = Pick<StoreBehindError, "first" | "end">;

/** Leaves out what the wallet may choose: the fee, the expiry, and the amount with which a freeze opens an account. */
export function wasSignedAs(p: Payment, t: Transfer): boolean {
  try {
    return (
      t.kind === (p.kind ?? "pay") &&
      equal(t.toKey, parseAddress(p.to)) &&
      equal(t.memo, memoBytes(p)) &&
      t.holdSeconds === (p.holdSeconds ?? 0) &&
      (t.amount === BigInt(p.amount) || (!needsAmount(p.kind) && t.amount > p.amount)) &&
      isSameChange(t.approval, p.approval)
    );
  } catch {
    return false; // the payment is malformed, and no transfer is
  }
}

/** UTF-8 has one spelling for every half of a surrogate pair, so two texts that differ only there would be one. */
export function checkWholeCharacters(text: unknown, what: string): void {
  if (typeof text === "string" && /\p{Surrogate}/u.test(text))
    throw new InvalidPaymentError(
      `${what} has half of a character, as when a text is cut inside an emoji; if it has been ordered before, its toWellFormed() names that payment`,
    );
}

export function checkRefs(payments: Pick<Payment, "ref">[]): void {
  const seen = new Set<string>();
  for (const { ref } of payments) {
    if (ref === undefined) continue;
    // As from a blank cell. Taken for no ref, it would have a retry pay again.
    if (ref === null || ref === "")
      throw new InvalidPaymentError("a ref is not empty; for a payment with none, leave it out");
    demand(
      typeof ref === "string" && utf8(ref).length <= MAX_REF_BYTES,
      `a ref is text of at most ${MAX_REF_BYTES} bytes`,
    );
    checkWholeCharacters(ref, "a ref");
    if (seen.has(ref)) throw new RefReusedError(`two payments have the ref "${ref}"`);
    seen.add(ref);
  }
}

/** Refuses a new payment that no block could hold. A stored one is exempt, since its rules may have allowed it. */
export function checkNew(from: Uint8Array, { kind = "pay", to, amount, approval, memo }: Payment): void {
  checkWholeCharacters(memo, "a memo");
  const receiver = parseAddress(to);
  try {
    checkNewReceiver(kind, from, receiver, amount);
    checkRekey({ kind, to, approval });
  } catch (error) {
    throw new InvalidPaymentError((error as Error).message);
  }
}
