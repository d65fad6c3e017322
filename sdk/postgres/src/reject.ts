// A rejection is for good. So this closes an order's ref only for the order's own terms, for its expiry, for a rekey before
// it that failed, or for a state of the ledger that is proven while the close can be paid.

import {
  BelowReserveError,
  FundsInUseError,
  InsufficientFundsError,
  InvalidPaymentError,
  isRefusal,
  NotOpenedError,
  type RefOutcome,
  RefReusedError,
  type Wallet,
  WrongKeysError,
} from "@tallyport/quillway";

import { type Database, RETRY_MS, sleep } from "./database.js";
import type { OpenOrders } from "./openorders.js";
import { hasExpired, type Terms as Order } from "./terms.js";

/** How long a payment or a close may be out before a new wallet judges its order, since the funds may have changed. */
export const JUDGE_AGAIN_MS = 60_000;

export class ExpiredError extends Error {
  override message = "the order's time has passed";
}

/** The reason that the queue gave a pending order: a rekey for which it waited was rejected. */
export class BarredError extends Error {}

/** Whether nothing that happens later could let the order be paid. */
export const isOwnFault = (failure: unknown): boolean =>
  [ExpiredError, BarredError, InvalidPaymentError, RefReusedError].some((kind) => failure instanceof kind);

/** It leaves out what other orders may or may not take. */
const isForState = (failure: unknown): boolean => isRefusal(failure) && !(failure instanceof FundsInUseError);

const mayNeedOpener = (failure: unknown): boolean =>
  [BelowReserveError, NotOpenedError, WrongKeysError].some((kind) => failure instanceof kind);

/** Whether an order that could not be sent may only be waiting: for an earlier order, its signer or a gateway. */
export const keepsItsFunds = (failure: unknown): boolean =>
  mayNeedOpener(failure) || !(isRefusal(failure) || isOwnFault(failure));

/** Waits for the earlier orders that may open an order's receiver or change its keys, or until its time has passed. */
export async function awaitOpeners(database: Database, order: Pick<Order, "ref" | "expiresAt">, signal: AbortSignal) {
  const waits = () => database.query("SELECT WHERE quillway_awaits_opener($1, $2)", [Buffer.from(order.ref)]);
  while (!hasExpired(order) && (await waits()).length > 0 && (await sleep(RETRY_MS, signal)));
  signal.throwIfAborted();
}

export class Rejecter {
  readonly #database: Database;
  readonly #wallet: Wallet;
  readonly #signal: AbortSignal;
  readonly #open: OpenOrders;
  /** The orders that are on their way to a rejection. */
  #closing = 0;
  readonly #stalls = new WeakSet<Error>();

  constructor(database: Database, wallet: Wallet, open: OpenOrders, signal: AbortSignal) {
    [this.#database, this.#wallet, this.#open, this.#signal] = [database, wallet, open, signal];
  }

  /** Whether an order could be neither paid nor closed, for a reason that all the account's orders share. */
  isStall(failure: unknown): boolean {
    return failure instanceof Error && this.#stalls.has(failure);
  }

  /** Takes the failure to send an order. Whatever it throws sets the order aside. */
  async rejectIfLasting(order: Order, failure: Error, sendAgain: () => Promise<RefOutcome[]>): Promise<RefOutcome[]> {
    if (isOwnFault(failure)) return this.#closeForOwnFault(order, failure);
    if (!isForState(failure)) throw failure;
    if (mayNeedOpener(failure)) await awaitOpeners(this.#database, order, this.#signal);
    if (hasExpired(order)) return this.#closeForOwnFault(order, new ExpiredError());
    // A close that has to wait is paid when the account is topped up or unfrozen, or this replica's keys become right. That
    // is just when the refusal may have ended. So the order is judged again between two proofs that a close need not wait.
    const count = ++this.#closing;
    try {
      await this.#checkClose(order, count, failure);
      return await sendAgain().catch(async (refusal: Error) => {
        if (!isForState(refusal)) throw refusal;
        await this.#checkClose(order, count, refusal);
        return this.#close(order, refusal);
      });
    } finally {
      this.#closing--;
    }
  }

  /** Signs even a close that has to wait, unless its fee may be another order's funds. */
  async #closeForOwnFault(order: Order, fault: Error): Promise<RefOutcome[]> {
    try {
      await this.#checkClose(order, ++this.#closing, fault).catch((obstacle) => {
        if (obstacle instanceof FundsInUseError || this.#open.claimsBefore([order]).length > 0) throw obstacle;
      });
      return await this.#close(order, fault);
    } finally {
      this.#closing--;
    }
  }

  /** Throws why an order that has failed cannot be closed now, as one of so many. */
  #checkClose(order: Order, count: number, failure: Error): Promise<void> {
    const options = { signal: this.#signal, claims: this.#open.claimsBefore([order]) };
    return this.#wallet.checkCloses(count, options).catch((obstacle: Error) => {
      if (isRefusal(obstacle))
        obstacle.message = `${failure.message}, and no ref can be closed now: ${obstacle.message}`;
      if (obstacle instanceof Error) this.#stalls.add(obstacle);
      throw obstacle;
    });
  }

  /** Waits a while for a close of the order's ref. Another replica's payment may win all the same. */
  async #close({ ref }: Order, refusal: Error): Promise<RefOutcome[]> {
    const otherwise = refusal instanceof ExpiredError ? "expired" : "refused";
    const reason = refusal instanceof InsufficientFundsError ? "insufficient_funds" : otherwise;
    const outcomes = await this.#wallet.closeRefs(reason, [ref], { signal: this.#signal, timeoutMs: JUDGE_AGAIN_MS });
    return outcomes.map((o) => (o.reason === reason ? { ...o, reason: `${reason}: ${refusal.message}` } : o));
  }
}
