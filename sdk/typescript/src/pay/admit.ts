// One call's orders, from when it is given them until they have been signed.

import { type Instant, instant } from "../clock.js";
import { NEVER } from "../expiry.js";
import { checkHolds } from "../holds.js";
import { OmissionError } from "../incoming.js";
import { mustStop } from "../lineage.js";
import type { FundsClaim } from "../outcome.js";
import { spenderOf } from "../owner.js";
import { type LastProven, mayPass, type Payer } from "../payer.js";
import { checkNew, type Payment, RefReusedError, StoreBehindError, usualLifeMs, wasSignedAs } from "../payment.js";
import { checkTakers } from "../presentkeys.js";
import { MAX_KEPT_RECEIPTS } from "../submit.js";
import { BelowReserveError, expiryOf, leastFee, NotOpenedError, ReceiverFrozenError, spanOf } from "../terms.js";
import { needsAmount } from "../transfer.js";
import { setDependentsApart } from "./bulks.js";
import { windowBlocksOf } from "../ref.js";
import type { Engine } from "./engine.js";
import { soleExact, tryExact } from "./exact.js";
import { type OpenOrder } from "./orders.js";

/** Another call had an order when this one looked, and has since let it go. The admission begins again. */
export const AGAIN = new Error("another call had an order when this one looked");

/** Whether an order's ref may have been ordered before. */
const hasPast = (order: OpenOrder) => order.state.naming !== "unnamed" || order.isClear;

export class Admission {
  /** An order that another call has open takes the place of the call's own. */
  readonly orders: OpenOrder[];
  /** The payment of each order, unless that is only to be closed. */
  readonly wanted: (Payment | undefined)[];
  /** When they were ordered. */
  readonly began: Instant;
  readonly #engine: Engine;
  readonly #claims: FundsClaim[];

  constructor(engine: Engine, orders: OpenOrder[], began = instant(), claims: FundsClaim[] = []) {
    [this.#engine, this.orders, this.began, this.#claims] = [engine, orders, began, claims];
    this.wanted = orders.map(({ payment }) => payment);
  }

  /** Reads the old store, and asks no gateway. */
  async recall(): Promise<void> {
    const { payer, minter } = this.#engine;
    if (!this.orders.some(({ text }) => text)) return;
    for (const order of this.orders) {
      const at = !order.isClear && minter.looksMinted(order.text) && (await minter.mintedAt(order.text));
      if (at) order.noteMinted(at);
    }
    const stored = await payer.inTurn(() => payer.recall(this.orders.map((o) => o.payment ?? { ref: o.text })));
    for (const [i, t] of stored.entries()) if (!t?.ref) this.orders[i]!.old = t;
  }

  /** Finds out which refs are used, checks the other payments, and signs those. It does that for all or for none. */
  async admit(signal: AbortSignal): Promise<void> {
    const { payer, keeper, orders } = this.#engine;
    await payer.prover.verifier.knownSigners(); // it throws if no outcome could be proven
    await this.#checkRetriedReceivers(signal);
    // A book that is behind or that cannot vouch may still have every ref, and the call then needs no gateway.
    await keeper.consult(this.#fresh().filter(hasPast), signal).catch((error) => {
      if (!(error instanceof StoreBehindError)) throw error;
    });
    if (this.#fresh().length === 0) return payer.inTurn(() => this.#accept(payer.account, undefined, false));
    for (const o of this.#fresh()) if (o.payment && !o.old && !hasPast(o)) checkNew(payer.sender.account, o.payment);
    // A balance that is out of date could seem to cover the claims too.
    if (this.#claims.length > 0) await payer.refreshToSign(0, false, signal);
    await payer.fromProof(signal, async (remembered) => {
      const [{ account }, view] = [payer, orders.view(false)];
      // A minted claim that has lapsed would be signed in vain, and a hole would then be no error.
      const hasLapsed = ({ naming, clear }: OpenOrder["state"]) =>
        naming === "minted" &&
        account.nonce !== clear.nonce &&
        account.height > clear.height + windowBlocksOf(payer.settings);
      const lags = ({ state, isClear }: OpenOrder) =>
        state.naming === "named" ? !isClear || state.peek(view).do === "follow" : hasLapsed(state);
      const sole = soleExact(this.#engine, this.orders);
      const lagsForExact = (o: OpenOrder) => o === sole && hasPast(o) && o.state.clear.nonce !== account.nonce;
      const behind = this.#fresh().filter((o) => lags(o) || lagsForExact(o));
      await keeper.follow(behind, account, signal);
      try {
        return await this.#checkAndAccept(account, remembered, signal);
      } catch (error) {
        if (!(mayPass(error) ? !remembered : error instanceof ReceiverFrozenError)) throw error;
      }
      // A payment that has been made needs no funds, and is not refused. One that is not found paid still counts.
      await keeper.follow(this.#fresh().filter(hasPast), account, signal);
      await keeper.follow([...orders.byRef.values()], account, signal).catch(() => undefined);
      return this.#checkAndAccept(account, remembered, signal);
    });
  }

  /**
   * Whether a call that could not be admitted has outcomes all the same. An earlier run may have sent a named ref, so a
   * call that learns nothing about it must not look like one that was refused.
   */
  endsPending(error: unknown, signal: AbortSignal): boolean {
    if (mustStop(error) || error instanceof RefReusedError) return false;
    if (error instanceof StoreBehindError) return this.#fresh().every(({ old }) => old);
    return (signal.aborted || error instanceof OmissionError) && this.orders.some(hasPast);
  }

  /** Refuses to send an open order again to a receiver that has been frozen since, unless it has been paid. */
  async #checkRetriedReceivers(signal: AbortSignal): Promise<void> {
    const { payer, keeper, orders } = this.#engine;
    if (!payer.currency.freezer) return;
    const ask = () => {
      const view = orders.view(true);
      const isRetried = (i: number) => orders.byRef.get(this.orders[i]!.ref)?.state.isOver(view) === false;
      const retried = this.wanted.filter((p, i): p is Payment => !!p && needsAmount(p.kind) && isRetried(i));
      return payer.receivers
        .check(retried, () => true, payer.currency, signal)
        .catch((error) => {
          // Another open order may open the account.
          if (!(error instanceof BelowReserveError || error instanceof NotOpenedError)) throw error;
        });
    };
    await ask().catch(async (error) => {
      if (!(error instanceof ReceiverFrozenError)) throw error;
      await payer.refresh(0, signal);
      await keeper.follow(
        this.orders.flatMap(({ ref }) => orders.byRef.get(ref) ?? []),
        payer.account,
        signal,
      );
      await ask();
    });
  }

  /** The orders that are neither decided nor open already. */
  #fresh(): OpenOrder[] {
    return this.orders.filter((order) => this.#isFresh(order));
  }

  #isFresh({ use, ref }: OpenOrder): boolean {
    return !use && !this.#engine.orders.byRef.has(ref);
  }

  /** Whether a payment may be refused. One that may have left before ends pending at worst, and one that is too late is closed. */
  #isNew(order: OpenOrder): boolean {
    const { payment, old, state } = order;
    if (!payment || old || !this.#isFresh(order)) return false;
    return state.naming === "unnamed" || !payment.validUntil || payment.validUntil > this.#engine.payer.account.height;
  }

  async #checkAndAccept(account: LastProven, remembered: boolean, signal: AbortSignal): Promise<void> {
    const { payer } = this.#engine;
    const news = this.orders.filter((order) => this.#isNew(order));
    let payments = news.map(({ payment }) => payment!);
    for (const payment of payments) checkNew(payer.sender.account, payment);
    payer.checkPricesProven(payments);
    payments = await payer.receivers.check(payments, () => true, payer.currency, signal);
    await checkTakers(payer.prover, payments, payer.keys.generation, () => spenderOf(payer.sender), signal);
    payments = await checkHolds(payer.prover, payments, () => true, signal);
    const checked = new Map(news.map((order, i) => [order, payments[i]!]));
    await payer.inTurn(() => this.#accept(account, checked, remembered));
  }

  /**
   * Makes the call's orders the wallet's. The funds are those of the proof up to which the refs have been looked for, or a
   * row that was paid since would count twice.
   */
  async #accept(account: LastProven, checked: Map<OpenOrder, Payment> | undefined, remembered: boolean): Promise<void> {
    const { payer, orders: open } = this.#engine;
    if (account.height < open.prunedAt) ({ account } = payer); // what was spent since that proof is no longer counted
    open.prune(account.height);
    const shared = this.orders.map((order) => (order.use ? order : (open.byRef.get(order.ref) ?? order)));
    for (const [i, { use, paying, text }] of shared.entries()) {
      const [wanted, earlier] = [this.wanted[i], use ? use.transfer : paying];
      if (wanted && earlier && !earlier.isClose && !wasSignedAs(wanted, earlier))
        throw payer.reusedError(text, earlier);
    }
    const fresh = this.#fresh();
    const isUnchecked = (o: OpenOrder) => !checked || (this.#isNew(o) && !checked.has(o)) || (hasPast(o) && !o.isClear);
    if (fresh.some(isUnchecked)) throw AGAIN;
    for (const [order, payment] of checked ?? []) if (this.#isNew(order)) open.firstHolds.defer(order, payment);
    const cost = payer.checkTerms(
      this.orders.map((order) => checked?.get(order) ?? order.payment!),
      (i) => this.#isNew(this.orders[i]!),
    );
    open.checkFreeFunds(cost, this.#claims, account.balance);
    setDependentsApart(payer, this.orders);
    const view = open.view(true);
    for (const [i, order] of fresh.entries()) {
      // So that any of them can share a bulk transfer.
      const place = fresh.length > MAX_KEPT_RECEIPTS && !order.goesAlone ? fresh.length - 1 : i;
      if (order.payment)
        price(payer, order, checked!.get(order) ?? { ...order.payment }, this.began, place, remembered);
      if (i === 0 && order === soleExact(this.#engine, this.orders)) tryExact(this.#engine, order, this.began);
      if (!order.isClear) [order.state.clear, order.isClear] = [view.account, true];
    }
    await open.sign(fresh.filter((order) => open.next(order, view).do === "sign"));
    for (const order of fresh) open.open(order);
    for (const [i, order] of shared.entries()) {
      if (order !== this.orders[i]) join(payer, order, this.orders[i]!, this.began);
      order.calls++;
      this.orders[i] = order;
    }
  }
}

/** When to stop waiting for a payment, by the wallet's own clock, or 0 for never. */
export function closeAt({ clock }: Payer, payment: Payment, usualMs: number, began: Instant): number {
  const spanMs = spanOf(payment, usualMs);
  return spanMs && clock.ownMs(began) + spanMs;
}

/**
 * Has an open order heed a later call's. Its payment's fields count so:
 *
 * - `kind`, `to`, `amount`, `memo`, `approval`, `pocket` and `holdSeconds` must be the same, or the call throws;
 * - of `expiresMs`, `endsAtMs` and `validUntil`, the earlier end stands;
 * - a `fee` that is named replaces the order's, within the limit;
 * - `evenIfFrozen` is each call's own, as is the check that it waives.
 */
function join(payer: Payer, order: OpenOrder, { payment, state, goesAlone }: OpenOrder, began: Instant): void {
  const retry = { closing: state.closing, expiry: NEVER, closeAtMs: 0, fee: 0n };
  if (payment && order.payment) {
    // Only a retry of an early payment comes before the first proof.
    retry.expiry = payer.account.header
      ? expiryOf(payment, 0, payer.startAt(began))
      : { ...NEVER, validUntil: payment.validUntil ?? 0 };
    [retry.closeAtMs, retry.fee] = [closeAt(payer, payment, 0, began), BigInt(payment.fee ?? 0)];
  }
  order.goesAlone ||= goesAlone;
  order.state.join(retry);
}

/**
 * Fills in the fee and expiry of a payment that was ordered at a time, with so many before it in its call. One that an earlier
 * release has signed keeps its amount, and its fee unless one is named.
 */
export function price(
  payer: Payer,
  order: OpenOrder,
  payment: Payment,
  began: Instant,
  place: number,
  remembered: boolean,
): void {
  const [{ account, currency, prover }, { state, old }] = [payer, order];
  const usualMs = usualLifeMs(payment, currency, place);
  state.expiry = expiryOf(payment, usualMs, payer.startAt(began));
  state.closeAtMs = closeAt(payer, payment, usualMs, began);
  const [asked, least] = [BigInt(payment.fee ?? 0), leastFee(payment, currency)];
  state.fee = old && !prover.genesis.settings.earlierChain ? asked || old.fee : asked > least ? asked : least;
  if (remembered && !payment.fee) state.guessedAt = account.height;
  order.payment = old ? { ...payment, amount: old.amount } : payment;
}
