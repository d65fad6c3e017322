// One call's work on its orders, once they have been admitted.

import { pricesMark } from "../attached.js";
import type { BookEntry } from "../book.js";
import { inWaves, unlessAborted, Watchdog, within } from "../deadline.js";
import { HOLE_PATIENCES } from "../incoming.js";
import { mustStop } from "../lineage.js";
import type { Obstacle, View } from "../once/order.js";
import { type Outcome, pendingOf, reached, type SendOptions } from "../outcome.js";
import { StoreBehindError } from "../payment.js";
import { proveKeys } from "../presentkeys.js";
import { NO_REF } from "../ref.js";
import { FalseCheckpointError } from "../span.js";
import { decideAll, mayBeAnchored } from "../submit.js";
import { winnerOf } from "../use.js";
import type { Engine } from "./engine.js";
import { entryFor } from "./oldstore.js";
import { type Bulk, type OpenOrder, unused } from "./orders.js";

/** For the longest of the pauses between two tries. */
const MANY_MISSES = 16;

const bulksOf = (orders: OpenOrder[]) => new Set(orders.flatMap(({ bulk }) => bulk ?? []));

/** It makes attempts, each of which ends when it has nothing left to send, or when the transfers to send are no longer the same. */
export class Carrier {
  readonly #engine: Engine;
  readonly #orders: OpenOrder[];
  readonly #began: number;
  readonly #onProgress: SendOptions["onProgress"];
  #pending: OpenOrder[];
  /** What `onProgress` was last given. */
  #told = 0;
  /** Why a person must act. */
  #stopped?: unknown;

  #attempt!: Watchdog;
  /** The attempt's transfers that are not known to be confirmed. */
  readonly #out = new Map<Outcome, OpenOrder>();
  readonly #bulks = new Map<Outcome, Bulk>();
  /** One of them needs the account's exact nonce. */
  #hasExact = false;
  /** Is there if the wallet's other calls wait for that one. */
  #endTurn?: () => void;
  #booking: Promise<unknown> = Promise.resolve();

  constructor(engine: Engine, orders: OpenOrder[], began: number, onProgress: SendOptions["onProgress"]) {
    [this.#engine, this.#orders, this.#pending] = [engine, orders, [...orders]];
    [this.#began, this.#onProgress] = [began, onProgress];
  }

  /** Goes on until each order is decided, or the signal aborts. It never throws. */
  async deliver(signal: AbortSignal): Promise<void> {
    const { gateways, verifier } = this.#engine.payer.prover;
    for (let misses = 0; this.#pending.length > 0 && !signal.aborted && !this.#stopped;) {
      const left = this.#pending.length;
      try {
        const mayPause = await this.#makeAttempt(signal);
        verifier.checkRunning();
        if (this.#pending.length < left) misses = 0;
        else if (mayPause && !this.#stopped) await gateways.pause(misses++, signal);
      } catch (error) {
        this.#stopped ??= error;
      }
    }
    for (const order of this.#stopped ? this.#pending : []) order.reason = String(this.#stopped);
    for (const order of this.#orders) [order.calls, order.leftAt] = [order.calls - 1, performance.now()];
    await this.#booking;
  }

  /** Says whether to pause before the next, if this one has decided nothing. */
  async #makeAttempt(whole: AbortSignal): Promise<boolean> {
    const { payer } = this.#engine;
    const [now, paying] = [payer.clock.ownMs(), this.#pending.filter(({ state }) => !state.closing && state.closeAtMs)];
    const times = paying.map(({ state }) => state.closeAtMs);
    const nextCloseAt = times.reduce((least, at) => (at > now ? Math.min(least, at) : least), Infinity);
    // A timer may fire a millisecond early.
    const { signal } = (this.#attempt = new Watchdog(whole, Math.ceil(nextCloseAt - now) + 1));
    try {
      if (times.every((at) => at > now)) await this.#followIfAsked(this.#pending, signal);
      const turn = await payer.inTurn(() => this.#plan());
      if (this.#out.size + this.#bulks.size > 0) await this.#send(signal);
      else if (turn) await unlessAborted(turn.ended, signal);
      else if (this.#dropDecided() > 0) {
        // Nothing can be sent, but another machine may yet decide them.
        await payer.prover.gateways.pause(MANY_MISSES, signal);
        if (await payer.tryRefreshAnew(signal)) await this.#lookAt(this.#pending, signal);
      }
      this.#dropDecided();
      return !turn && payer.clock.ownMs() < nextCloseAt;
    } finally {
      this.#attempt.close();
      // The next order gets the exact nonce, since this one may be stuck.
      if (this.#hasExact && this.#pending.length > 1) this.#pending.push(this.#pending.shift()!);
      this.#endTurn?.();
    }
  }

  async #send(signal: AbortSignal): Promise<void> {
    const { account, settings } = this.#engine.payer;
    const hasGuessedFee = ({ state }: OpenOrder) => state.guessedAt !== 0 && state.fee > 0n && !state.closing;
    const watch = {
      prices: account.proof && this.#pending.some(hasGuessedFee) ? pricesMark(settings.hash) : undefined,
      stuck: (pending: Outcome[]) => this.#whenStuck(pending, signal),
      disputed: (codes: Map<Outcome, string>) => this.#whenDisputed(codes, signal),
    };
    const onReply = () => {
      this.#collect();
      if (this.#onProgress) this.#tell(unused(this.#pending).length);
    };
    await decideAll(
      this.#engine.payer.prover,
      [...this.#bulks.keys(), ...this.#out.keys()],
      { onProgress: onReply },
      signal,
      watch,
      this.#began,
    );
    this.#collect();
    this.#keepReasons();
  }

  /** Takes the step `follow` for those of some orders that ask for it. */
  async #followIfAsked(some: OpenOrder[], signal: AbortSignal): Promise<void> {
    const { payer, orders } = this.#engine;
    const awaitsFence = payer.isInDoubt && !payer.account.fenced && payer.prover.gateways.proven > payer.account.height;
    if (awaitsFence && some.some(({ use, state }) => !use && state.naming === "named"))
      await payer.tryRefreshAnew(signal); // without it they go one at a time
    const view = orders.view(false);
    await this.#lookAt(
      some.filter(({ state }) => state.peek(view).do === "follow"),
      signal,
    );
  }

  /** Follows orders for a while. An old claim is still true, so they go on without it. */
  async #lookAt(some: OpenOrder[], signal: AbortSignal): Promise<void> {
    if (some.length === 0) return;
    const { payer, keeper } = this.#engine;
    const timeoutMs = HOLE_PATIENCES * payer.prover.gateways.patienceMs;
    await this.#booking; // the book then need not read those
    await within({ signal, timeoutMs }, (limit) => keeper.follow(some, payer.account, limit)).catch((error) => {
      if (error instanceof StoreBehindError || error instanceof FalseCheckpointError || mustStop(error))
        this.#stop(error);
    });
  }

  #stop(why: unknown): void {
    this.#stopped ??= why;
    this.#attempt.close();
  }

  /**
   * Signs what the pending orders need, and lists the transfers to send. If some wait for another call's turn at the exact
   * nonce, it returns what settles when that turn has ended.
   */
  async #plan(): Promise<{ ended: Promise<void> } | undefined> {
    const { payer, orders } = this.#engine;
    const [view, sending, signing] = [orders.view(true), [] as OpenOrder[], [] as OpenOrder[]];
    let ended: Promise<void> | undefined;
    this.#out.clear();
    this.#bulks.clear();
    for (const bulk of bulksOf(this.#pending))
      if (!this.#isWhole(bulk, view)) for (const o of bulk.orders) if (o.bulk === bulk) o.signAnew();
    this.#hasExact = false;
    for (const order of this.#stopped ? [] : this.#pending) {
      // A close does not wait for another call, whose payment may be stuck.
      const { closing, closeAtMs } = order.state;
      const closes = closing !== "" || (closeAtMs > 0 && closeAtMs <= view.nowMs);
      view.nonceTaken = this.#hasExact || (orders.exactTurn !== undefined && !closes);
      const step = orders.next(order, view);
      if (step.do === "sign") signing.push(order);
      if (step.do === "sign" || step.do === "send") {
        sending.push(order);
        this.#hasExact ||= step.draft.since === 0;
      } else if (step.do === "wait") {
        order.reason = this.#explain(step.reason);
        if (step.reason === "nonce") ended = orders.exactTurn;
      }
    }
    if (this.#hasExact)
      orders.exactTurn ??= new Promise((end) => {
        this.#endTurn = () => end((orders.exactTurn = this.#endTurn = undefined));
      });
    await orders.sign(signing);
    for (const order of sending) if (!order.bulk) this.#out.set(payer.prover.newOutcome(order.out!), order);
    for (const bulk of bulksOf(sending)) this.#bulks.set(payer.prover.newOutcome(bulk.transfer), bulk);
    return ended && { ended };
  }

  /** Whether a bulk transfer may be posted again. It may not if a row has been paid or closed apart from it, or needs a new draft. */
  #isWhole(bulk: Bulk, view: View): boolean {
    const { payer, orders } = this.#engine;
    const isDue = (o: OpenOrder) => o.bulk === bulk && !o.isEndedByKeys && orders.peek(o, view).do === "send";
    return !bulk.tie.isUsed && bulk.transfer.weight <= payer.prover.routes.lowestCeiling && bulk.orders.every(isDue);
  }

  /** The orders that one of the attempt's outcomes is for. */
  #ordersOf(outcome: Outcome): OpenOrder[] {
    return this.#bulks.get(outcome)?.orders ?? [this.#out.get(outcome) ?? []].flat();
  }

  #explain(obstacle: Obstacle): string {
    const { currency } = this.#engine.payer;
    if (obstacle === "nonce") return "it waits for the account's first transfer with a ref";
    if (obstacle === "fee")
      return `closing its ref takes a fee of ${currency.format(currency.minFee)}, which is above maxFee, or with none the payment's own fee; cancel it, or allow that much`;
    return "an earlier release signed a transfer for it, and no gateway gives the blocks that show what became of that";
  }

  /** Takes the transfers that have been proven confirmed. */
  #collect(): void {
    const [{ payer, orders }, entries] = [this.#engine, [] as BookEntry[]];
    for (const [outcome, order] of this.#out) {
      if (!reached(outcome.status)) continue;
      const entry = entryFor(order.ref, outcome);
      entries.push(entry);
      order.mayBeAnchored = mayBeAnchored.has(outcome);
      orders.noteUse(order, { ...entry, receipt: outcome.receipt });
      this.#out.delete(outcome);
    }
    for (const [outcome, bulk] of this.#bulks) {
      if (!reached(outcome.status)) continue;
      bulk.tie.isUsed = true;
      entries.push(entryFor(outcome.transfer.ref!, outcome));
      for (const [i, transfer] of outcome.transfer.rows().entries()) {
        const [order, id] = [bulk.orders[i]!, transfer.id(payer.prover.genesis.chainId)];
        entries.push(entryFor(transfer.ref ?? NO_REF, { ...outcome, id, transfer }));
        if (transfer.kind === "pay") {
          order.mayBeAnchored = mayBeAnchored.has(outcome);
          orders.noteUse(order, entries.at(-1)!);
        } else if (order.bulk === bulk) {
          order.state.heard("ref_used"); // which is the likeliest cause, so the wallet looks before it signs
          order.signAnew();
          order.goesAlone = true;
        }
      }
      this.#bulks.delete(outcome);
    }
    if (entries.length > 0) this.#booking = Promise.all([this.#booking, payer.addToBook(entries)]);
  }

  #tell(left: number): void {
    const decided = this.#orders.length - left;
    this.#told = decided;
    // In a task of its own, so that a callback that throws cannot hide what has been sent.
    queueMicrotask(() => this.#onProgress?.(decided, this.#orders.length));
  }

  #keepReasons(): void {
    for (const [{ status, reason, transfer }, order] of this.#out)
      if (status === "pending" && reason)
        order.reason = transfer.isClose ? `the close of its ref is pending: ${reason}` : reason;
    for (const [{ reason }, { orders }] of this.#bulks)
      for (const order of orders) order.reason = reason ?? order.reason;
  }

  /** Returns how many are left. */
  #dropDecided(): number {
    const { orders } = this.#engine;
    const view = orders.view(true);
    this.#pending = unused(this.#pending).filter(
      (order) =>
        !order.isEndedByKeys &&
        (order.state.peek(view).do !== "rejected" || orders.next(order, view).do !== "rejected"),
    );
    if (this.#orders.length - this.#pending.length > this.#told) this.#tell(this.#pending.length);
    return this.#pending.length;
  }

  /** Is told of transfers that a gateway says can never be confirmed, with its codes. */
  async #whenDisputed(codes: Map<Outcome, string>, signal: AbortSignal): Promise<void> {
    const { payer, keeper } = this.#engine;
    const [doubted, asked, misKeyed] = [[] as OpenOrder[], [] as OpenOrder[], [] as OpenOrder[]];
    for (const [outcome, code] of codes)
      for (const order of unused(this.#ordersOf(outcome))) {
        order.state.heard(code);
        doubted.push(order);
        if (code === "ref_used" || order.state.naming === "minted") asked.push(order);
        if (code === "keys_changed" || code === "wrong_keys") misKeyed.push(order);
      }
    if (misKeyed.length > 0) payer.doubtKeys();
    await keeper.askWinners(asked, signal);
    await this.#askAfterTies(codes, signal);
    if (unused(doubted).length > 0 && (await payer.tryRefreshAnew(signal))) {
      this.#collect();
      await this.#followKeys(misKeyed, signal);
      await this.#engine.orders.firstHolds.find(doubted, signal);
      await this.#followIfAsked(unused(doubted), signal);
    }
    await this.#revise([...codes.keys()]);
  }

  /** Looks for the receipts of the bulk transfers that are said to have used the refs of others. */
  async #askAfterTies(codes: Map<Outcome, string>, signal: AbortSignal): Promise<void> {
    const { prover, address } = this.#engine.payer;
    const ties = [...codes].flatMap(([outcome, code]) => (code === "ref_used" && this.#bulks.get(outcome)?.tie) || []);
    await inWaves([...new Set(ties)], signal, async (tie, signal) => {
      if (await winnerOf(prover, address, tie.ref, "try", signal).catch(() => undefined)) tie.isUsed = true;
    });
  }

  /** Follows a read of the account, for orders that a gateway has refused for their keys. An overtaken rekey is closed. */
  async #followKeys(some: OpenOrder[], signal: AbortSignal): Promise<void> {
    const { payer, orders } = this.#engine;
    const rekeys = some.filter(({ payment }) => payment?.approval);
    await inWaves(rekeys, signal, async ({ payment, state }, signal) => {
      const { account, generation } = payment!.approval!.change;
      if ((await proveKeys(payer.prover, account, signal)).generation >= generation) state.cancel("refused");
    }).catch(() => undefined); // they are refused again, and then read again
    for (const order of some) orders.followKeys(order);
  }

  /** Is told of a pass that has decided nothing. The prices may have changed, or the orders may have expired. */
  async #whenStuck(pending: Outcome[], signal: AbortSignal): Promise<void> {
    const { payer, keeper } = this.#engine;
    const stuck = pending.flatMap((outcome) => this.#ordersOf(outcome));
    if (await payer.tryRefreshAnew(signal)) {
      await this.#engine.orders.firstHolds.find(stuck, signal);
      await this.#followIfAsked(stuck, signal);
    }
    payer.prover.verifier.checkRunning();
    await this.#revise(pending);
    if ((this.#hasExact && this.#pending.length > 1) || (this.#endTurn && keeper.calls > 1)) this.#attempt.close();
  }

  /** Turns outcomes to the transfers that their orders should now have out. */
  #revise(outcomes: Outcome[]): Promise<void> {
    const { payer, orders } = this.#engine;
    this.#keepReasons();
    const revising = payer.inTurn(async () => {
      const [view, signing] = [orders.view(true), [] as OpenOrder[]];
      for (const outcome of pendingOf(outcomes)) {
        const bulk = this.#bulks.get(outcome);
        if (bulk && !this.#isWhole(bulk, view)) outcome.status = "rejected"; // the next attempt sends what is left of it
        if (bulk) continue;
        const order = this.#out.get(outcome)!;
        const step = order.isEndedByKeys ? { do: "rejected" } : orders.next(order, view);
        if (step.do === "sign") signing.push(order);
        else if (step.do === "wait") this.#attempt.close();
        else if (step.do !== "send") outcome.status = "rejected"; // for `decideAll`, which need not know more
      }
      await orders.sign(signing);
      for (const outcome of pendingOf(outcomes)) {
        const { out, bulk } = this.#out.get(outcome) ?? {};
        if (bulk)
          outcome.status = "rejected"; // the next attempt sends its bulk
        else if (out && out !== outcome.transfer)
          Object.assign(outcome, payer.prover.newOutcome(out), { reason: undefined });
      }
    });
    return revising.catch((error) => this.#stop(error));
  }
}
