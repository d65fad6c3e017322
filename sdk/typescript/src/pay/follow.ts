// Keeping the book, and telling orders what it has of their refs.

import { BookBehindError, type BookEntry } from "../book.js";
import { transfersFrom } from "../booknotes.js";
import { inWaves, MAX_PROOFS_AT_ONCE, sleep } from "../deadline.js";
import { OutdatedError, unanswered } from "../errors.js";
import { HoleError } from "../incoming.js";
import { begin, carry, type Checkpoint } from "../once/book.js";
import { addTo } from "../outcome.js";
import type { LastProven, Payer } from "../payer.js";
import { StoreBehindError } from "../payment.js";
import { MAX_BUNDLE_BLOCKS } from "../proofs.js";
import { NO_REF } from "../ref.js";
import { Shifts } from "../shifts.js";
import { checkpointOf, entryOf, predatesRefs, sentOf, Span } from "../span.js";
import { behindClose, paidEarlier, type Use, useOf, winnerOf } from "../use.js";
import type { Explainer } from "./explain.js";
import type { OldStore } from "./oldstore.js";
import { type OpenOrder, type Orders, unused } from "./orders.js";

/** How often a busy wallet brings its book up to date, so that no payment has to wait for that. */
const FOLLOW_EVERY_MS = 5000;
/** To begin a book, to extend it, and to find it whole. More rounds mean that the book is losing what it is given. */
const USUAL_ROUNDS = 3;

/** Whether an entry's block shows its ref to any wallet. */
export const isOnThisChain = ({ transfer, height }: BookEntry) => transfer.ref !== undefined && height > 0;

/** A payment says more than any close. What is to be published is decided only by what this network shows. */
const decidingEntry = ({ publishes }: OpenOrder, entries: BookEntry[]) =>
  publishes ? entries.find(isOnThisChain) : (entries.find(({ transfer }) => !transfer.isClose) ?? entries[0]);

export class Bookkeeper {
  /** The wallet's calls that are open. */
  calls = 0;
  readonly #payer: Payer;
  readonly #orders: Orders;
  readonly #old: OldStore;
  readonly #explainer: Explainer;
  readonly #advancing = new Shifts();
  /** The book's height when it was last brought up to date. */
  #reached = -1;
  #background?: AbortController;

  constructor(payer: Payer, orders: Orders, old: OldStore, explainer: Explainer) {
    [this.#payer, this.#orders, this.#old, this.#explainer] = [payer, orders, old, explainer];
  }

  /** Makes the book whole up to a proof of the account. Overlapping callers share the work. */
  async advance(account: LastProven, signal: AbortSignal): Promise<void> {
    const work = async () => {
      for (let rounds = 0; !signal.aborted; rounds++) {
        if (rounds >= USUAL_ROUNDS) await this.#payer.prover.gateways.pause(rounds - USUAL_ROUNDS, signal);
        const { newest } = await this.#payer.findInBook([], signal);
        this.#reached = newest?.height ?? -1;
        if (isDone()) return;
        await (newest ? this.#extend(newest, account, signal) : this.#begin(account, signal)).catch((error) => {
          if (!(error instanceof BookBehindError)) throw error;
        });
      }
    };
    const isDone = () => this.#reached >= account.height;
    await this.#advancing.workOrWait(work, isDone, signal);
    if (signal.aborted && !isDone()) throw unanswered("the book has not been brought up to date");
  }

  /** Gives the book its first checkpoint on this network. */
  async #begin(account: LastProven, signal: AbortSignal): Promise<void> {
    const { prover, book } = this.#payer;
    const { earlierChain } = prover.genesis.settings;
    const opening = await this.#explainer.opening(account, signal);
    const { newest: last } = await book.find([], signal);
    if (last?.chainId === prover.genesis.chainId) return; // another machine has begun it meanwhile
    if (earlierChain && last?.chainId === earlierChain.chainId) {
      const first = carry(
        last,
        (await transfersFrom(book, last.height + 1, signal)).map(sentOf),
        earlierChain.height,
        opening,
      );
      return book.refound(earlierChain.height, this.#payer.forBook(first), signal);
    }
    const end = await this.#old.end(account.nonce);
    const stored = predatesRefs(prover) ? end : 0; // otherwise the store is of the earlier network, if it has any nonces
    if (stored > account.nonce) throw new OutdatedError("the store has confirmed transfers that it lacks");
    await book.advance(0, this.#payer.forBook(begin(opening, stored)), [], signal);
  }

  async #extend(from: Checkpoint, account: LastProven, signal: AbortSignal): Promise<void> {
    const { prover, book, address } = this.#payer;
    const span = new Span(prover, address, from, checkpointOf(account));
    span.add(await book.from(from.height + 1, signal));
    // Many entries with no checkpoint suggest that an earlier read was cut short. No full reply has fewer.
    if (span.entries.size >= MAX_BUNDLE_BLOCKS)
      for (const { height } of span.entries.values()) span.first = Math.max(span.first, height);
    else if (from.height === 0 && predatesRefs(prover) && span.extend().missing > 0)
      span.first = await this.#old.heightBefore(from.nonce, signal);
    span.onRead = (entries) => book.add(entries, signal).catch(() => undefined); // `advance` is given them again
    const to = await span.complete(signal).catch((error) => {
      throw error instanceof HoleError ? new StoreBehindError(from.nonce, account.nonce, true) : error;
    });
    const entries = [...span.entries.values()];
    const notes = await this.#explainer.notesOfCloses(entries, signal);
    await book.advance(from.height, this.#payer.forBook(to), entries.concat(notes), signal);
  }

  /** Follows the chain in the background for as long as any call's work lasts. */
  async keepCurrentDuring<T>(work: () => Promise<T>): Promise<T> {
    if (this.calls++ === 0) void this.#followInBackground((this.#background = new AbortController()).signal);
    try {
      return await work();
    } finally {
      if (--this.calls === 0) this.#background!.abort();
    }
  }

  /**
   * Takes the book to the proof of the round before. The wallet has by then seen the receipts of its own transfers up to
   * that proof, and so asks only if another machine has paid. Failing costs only time.
   */
  async #followInBackground(signal: AbortSignal): Promise<void> {
    const payer = this.#payer;
    for (;;) {
      const before = payer.account;
      await sleep(FOLLOW_EVERY_MS, signal);
      if (signal.aborted) return;
      if (!payer.hasBook || !before.proof || payer.prover.gateways.proven <= before.height) continue;
      await this.advance(before, signal).catch(() => undefined);
      await payer.tryRefresh(FOLLOW_EVERY_MS / 2, signal);
    }
  }

  /**
   * Tells each order whether its ref was used up to a proof of the account. A named ref needs the whole book. Any other
   * needs only the span after its own checkpoint.
   */
  async follow(orders: OpenOrder[], account: LastProven, signal: AbortSignal): Promise<void> {
    if (orders.length === 0) return;
    const { newest: book } = await this.#payer.findInBook([], signal);
    const [booked, apart] = [[] as OpenOrder[], [] as OpenOrder[]];
    for (const order of unused(orders)) {
      const { naming, clear } = order.state;
      const isCovered = book && book.height >= clear.height && book.unread <= clear.nonce;
      (naming === "named" || isCovered ? booked : apart).push(order);
    }
    try {
      if (booked.length > 0) await this.advance(account, signal).then(() => this.consult(booked, signal));
    } finally {
      if (apart.length > 0)
        await this.#followApart(apart, checkpointOf(account), signal).catch((error) =>
          this.#takeForNames(apart, error, account, signal),
        );
    }
  }

  /** Is for refs from `newRef` whose span has a hole. Like any other name they then need the book, and a person's word for the hole. */
  async #takeForNames(orders: OpenOrder[], error: unknown, account: LastProven, signal: AbortSignal): Promise<void> {
    const minted = unused(orders).filter(({ state }) => state.naming === "minted");
    if (!(error instanceof HoleError) || minted.length === 0) throw error;
    for (const { state } of minted) state.naming = "named";
    await this.follow(orders, account, signal);
  }

  async #followApart(orders: OpenOrder[], to: Checkpoint, signal: AbortSignal): Promise<void> {
    const from = orders.reduce((least, { state }) => (state.clear.height < least.height ? state.clear : least), to);
    const span = new Span(this.#payer.prover, this.#payer.address, from, to);
    try {
      await span.complete(signal);
    } finally {
      const found = span.byRef();
      for (const order of orders) if (found.has(order.ref)) this.#orders.noteUse(order, found.get(order.ref)!);
    }
    for (const order of unused(orders)) order.noteClear(to);
  }

  /**
   * Tells orders what the book, as it is, and the old store have of their refs. It throws a `StoreBehindError` if those two
   * cannot vouch for a named ref that they lack.
   */
  async consult(orders: OpenOrder[], signal: AbortSignal): Promise<void> {
    if (orders.length === 0) return;
    const { newest: book, entries } = await this.#payer.findInBook(
      orders.map(({ ref }) => ref),
      signal,
    );
    if (!book) return;
    const [found, named] = [new Map<string, BookEntry[]>(), [] as OpenOrder[]];
    const behind = this.#behindCloses(signal);
    for (const entry of entries) addTo(found, entry.ref, entry);
    const closed = new Map<OpenOrder, BookEntry>();
    for (const order of orders) {
      const entry = decidingEntry(order, found.get(order.ref) ?? []);
      // The machine that closed it may not have known of this one's payment.
      if (order.old && entry?.transfer.isClose && !paidEarlier(entry.transfer)) closed.set(order, entry);
      else if (entry) this.#orders.noteUse(order, order.publishes ? entry : await behind(entry));
      else if (order.state.naming === "named") named.push(order);
      else order.noteClear(book);
    }
    await this.#old.judge([...named.filter(({ old, likeOld }) => old ?? likeOld), ...closed.keys()], book, signal);
    for (const [order, entry] of closed) if (!order.use) this.#orders.noteUse(order, entry);
    if (unused(named).length > 0) await this.#explainer.checkAnswered(book, signal);
    for (const order of unused(named)) order.noteClear(book);
  }

  /** Returns `behindClose`, but that it looks among the book's old transfers first. It reads those once. */
  #behindCloses(signal: AbortSignal): (use: Use) => Promise<Use> {
    let byId: Promise<Map<string, BookEntry>> | undefined;
    const read = async () => new Map((await this.#payer.findInBook([NO_REF], signal)).entries.map((e) => [e.id, e]));
    return async (use) => {
      const id = paidEarlier(use.transfer);
      return (id && (await (byId ??= read())).get(id)) || behindClose(this.#payer.prover, use, signal);
    };
  }

  /** Fetches the transfers that are said to have used a few refs. For more, the account's receipts are quicker. */
  async askWinners(orders: OpenOrder[], signal: AbortSignal): Promise<void> {
    if (orders.length > MAX_PROOFS_AT_ONCE) return;
    const [{ prover, address }, behind] = [this.#payer, this.#behindCloses(signal)];
    await inWaves(orders, signal, async (order, signal) => {
      const receipt = await winnerOf(prover, address, order.ref, "try", signal).catch(() => undefined);
      if (!receipt) return; // it is left to `follow`
      await this.#payer.addToBook([entryOf(receipt)]);
      this.#orders.noteUse(order, await behind(useOf(receipt)));
    });
  }
}
