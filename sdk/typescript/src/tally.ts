// Matching the nonces that an account has used with the transfers in its wallet's store.

import { MAX_BATCH } from "./api.js";
import { equal, utf8 } from "./codec.js";
import { unlessAborted } from "./deadline.js";
import { isRefusal, isUnavailable, unanswered } from "./errors.js";
import { holeAt } from "./incoming.js";
import { parseAddress } from "./keys.js";
import { addTo, type Outcome, pendingOf, reached } from "./outcome.js";
import type { Prover } from "./prover.js";
import type { Store } from "./store.js";
import type { Transfer } from "./transfer.js";

/** The most transfers that are looked up one by one. For more, the account's history is quicker. */
const MAX_CHECKED_BY_RECEIPT = 8;
/** The most missing nonces that are searched for seizures. A store that lacks more is behind. */
const MAX_SEIZURES = 1000;

/** The terms of the record with which `reconcile` settles all nonces up to the record's own. It can never be confirmed. */
export const RECONCILED = { amount: 1n, validUntil: 1, memo: utf8("reconciled") };

const isReconciledMark = (t: Transfer) =>
  t.validUntil === RECONCILED.validUntil && equal(t.toKey, t.fromKey) && equal(t.memo, RECONCILED.memo);
const isHole = (error: unknown) => holeAt(error, { height: 0, index: 0 }) !== undefined;

/**
 * The account has made transfers which the wallet's store does not have: the store is an old copy or a new one, or
 * another wallet has used the key. Any of them may have paid a ref that the store takes for new, so the wallet signs
 * no new payment until `reconcile` is called.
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

/** What a tally needs of its wallet. */
export interface Tallied {
  address: string;
  /** Runs a call of the store once no other is under way. */
  useStore<T>(call: (store: Store) => Promise<T>): Promise<T>;
  /** Whether a call is waiting for the transfer with this nonce, and so will report its outcome. */
  isPursued(nonce: number): boolean;
  mayBeSeized(): boolean;
}

/**
 * A nonce is accounted for once a stored transfer or a seizure is proven to have used it, or `reconcile` has settled it. That the
 * store has some transfer with the nonce is not enough: that one may have expired, or been signed on an old proof.
 */
export class Tally {
  readonly #prover: Prover;
  readonly #wallet: Tallied;
  /** Every nonce below this is accounted for. It is undefined before the first check. */
  #checked?: number;
  /** The higher ones that are. */
  readonly #own = new Set<number>();
  /** Every nonce below this is accounted for, or has a call waiting for it. */
  #scanned = 0;
  /** The nonce in the first proof that was vouched for and had a recent date, and so hid no transfer from before a restore. */
  #inherited?: number;
  #checking?: Promise<unknown>;

  constructor(prover: Prover, wallet: Tallied) {
    this.#prover = prover;
    this.#wallet = wallet;
  }

  /**
   * Throws a `StoreBehindError` unless the store accounts for the nonces below `end`. It asks a gateway only about
   * transfers whose outcome the wallet has not seen.
   */
  async check(end: number, signal: AbortSignal): Promise<void> {
    while (this.#checking && !signal.aborted) await unlessAborted(this.#checking, signal);
    if (this.#checking) throw unanswered("the store has not been compared with the account");
    const checking = this.#check(end, signal).finally(() => (this.#checking = undefined));
    this.#checking = checking.catch(() => undefined);
    return checking;
  }

  async #check(end: number, signal: AbortSignal): Promise<void> {
    if (this.#checked === undefined) await this.settle(await this.#start(end, signal));
    const isDoubtful = (nonce: number) => nonce >= this.#checked! && !this.#own.has(nonce) && !this.#isAwaited(nonce);
    this.#scanned = Math.max(this.#scanned, this.#checked!);
    while (this.#scanned < end && !isDoubtful(this.#scanned)) this.#scanned++;
    const first = this.#scanned;
    if (first >= end) return;
    const stored = await this.storedSince(first);
    const awaited = new Set([...stored.keys()].filter((nonce) => !isDoubtful(nonce))); // their calls may end meanwhile
    const { own, inHole } = await this.#accountedFor(stored, first, end, awaited, signal);
    for (const nonce of own) this.#accountFor(nonce);
    const missing = new Set<number>();
    for (let nonce = first; nonce < end && missing.size <= MAX_SEIZURES; nonce++)
      if (isDoubtful(nonce) && !awaited.has(nonce)) missing.add(nonce);
    if (missing.size <= MAX_SEIZURES && this.#wallet.mayBeSeized())
      for (const nonce of await this.#seizedAmong(missing, signal)) this.#accountFor(nonce);
    await this.#saveCheckpoint();
    for (const nonce of missing) if (isDoubtful(nonce)) throw new StoreBehindError(nonce, end, inHole);
  }

  /** Those of some nonces that seizures are proven to have used. No store has those, and they paid no ref. */
  async #seizedAmong(nonces: Set<number>, signal: AbortSignal): Promise<number[]> {
    const [blocks, seizures] = [new Map<number | undefined, Outcome[]>(), [] as Outcome[]];
    // After these two, the store counts as behind.
    const unlessUnknown = (error: unknown) => isUnavailable(error) || isRefusal(error) || Promise.reject(error);
    await this.#prover.findUsers(this.#wallet.address, nonces, blocks, signal).catch(unlessUnknown);
    for (const users of blocks.values()) {
      const claimed = users.filter(({ transfer }) => transfer.kind === "seize");
      await this.#prover.proveConfirmed(claimed, signal).catch(unlessUnknown);
      seizures.push(...claimed);
    }
    return seizures.filter(({ status }) => reached(status)).map(({ transfer }) => transfer.nonce);
  }

  /**
   * Returns the store's checkpoint. With none, it searches back from the account's last nonce for one that the store
   * accounts for, and takes those before it on trust: the wallet that signed it had checked them.
   */
  async #start(end: number, signal: AbortSignal): Promise<number> {
    const saved = await this.#wallet.useStore(async (store) => store.checkpoint?.());
    if (saved !== undefined) return saved;
    for (let [top, back] = [end, 1]; top > 0; back *= 2) {
      const first = Math.max(end - back, 0);
      const { own } = await this.#accountedFor(await this.storedSince(first), first, top, new Set(), signal);
      if (own.length > 0) return own.at(-1)! + 1;
      top = first;
    }
    return 0;
  }

  /**
   * Whether a used nonce can be left to the call that waits for it. An inherited one cannot: that call's transfer may
   * have been signed on an old proof, for a nonce that a lost transfer had used.
   */
  #isAwaited(nonce: number): boolean {
    return nonce >= (this.#inherited ?? 0) && this.#wallet.isPursued(nonce);
  }

  /** Takes the nonce of a proof that was vouched for, and had a recent date. */
  notePresent(nonce: number): void {
    if (this.#inherited === undefined) [this.#inherited, this.#scanned] = [nonce, 0];
  }

  /** Has the next such proof count as the first. */
  forgetPresent(): void {
    this.#inherited = undefined;
  }

  /** Such a proof is not enough, since one call may get it after another has checked the store. */
  rulesOutRestore(): boolean {
    return this.reaches(this.#inherited ?? Infinity);
  }

  /** Whether every nonce below this one is accounted for. */
  reaches(nonce: number): boolean {
    return nonce <= (this.#checked ?? 0);
  }

  /** Takes every nonce below `end` as accounted for. */
  settle(end: number): Promise<void> {
    this.#checked = Math.max(this.#checked ?? 0, end);
    for (const nonce of this.#own) if (nonce < end) this.#own.delete(nonce);
    this.#advance();
    return this.#saveCheckpoint();
  }

  /** Takes the outcomes of a call that no longer waits for them. */
  async note(outcomes: Outcome[], isIdle: boolean): Promise<void> {
    const before = this.#checked;
    if (before === undefined) return;
    for (const { status, transfer } of outcomes) {
      if (reached(status)) this.#accountFor(transfer.nonce);
      else this.#scanned = Math.min(this.#scanned, transfer.nonce);
    }
    // A busy wallet saves only now and then. After a crash it looks up the transfers since.
    const isDue = isIdle || Math.floor(this.#checked! / MAX_BATCH) > Math.floor(before / MAX_BATCH);
    if (this.#checked! > before && isDue) await this.#saveCheckpoint();
  }

  #accountFor(nonce: number): void {
    if (nonce >= this.#checked!) this.#own.add(nonce);
    this.#advance();
  }

  #advance(): void {
    while (this.#own.delete(this.#checked!)) this.#checked!++;
  }

  async #saveCheckpoint(): Promise<void> {
    // An old checkpoint only costs time.
    await this.#wallet.useStore(async (store) => store.setCheckpoint?.(this.#checked!)).catch(() => undefined);
  }

  /** The store's transfers from a nonce on, by nonce. */
  async storedSince(first: number): Promise<Map<number, Transfer[]>> {
    const [stored, key] = [new Map<number, Transfer[]>(), parseAddress(this.#wallet.address)];
    for (const transfer of await this.#wallet.useStore((store) => store.since(first)))
      if (equal(transfer.fromKey, key)) addTo(stored, transfer.nonce, transfer);
    return stored;
  }

  /**
   * Returns, in order, those of some used nonces that the stored transfers account for, and whether a hole hid any. A
   * nonce in a hole is not accounted for: any gateway can claim a hole, and another transfer may have used the nonce.
   */
  async #accountedFor(
    stored: Map<number, Transfer[]>,
    first: number,
    end: number,
    skipped: Set<number>,
    signal: AbortSignal,
  ): Promise<{ own: number[]; inHole: boolean }> {
    const own: number[] = [];
    for (const [nonce, transfers] of stored)
      if (transfers.some(isReconciledMark)) while (first <= nonce && first < end) own.push(first++);
    const outcomes = [...stored.values()]
      .flat()
      .filter(({ nonce }) => first <= nonce && nonce < end && !skipped.has(nonce))
      .map((transfer) => this.#prover.newOutcome(transfer));
    const inHole = await this.#lookUp(outcomes, signal);
    for (const { status, transfer } of outcomes) if (reached(status)) own.push(transfer.nonce);
    return { own: own.sort((a, b) => a - b), inHole };
  }

  /** Decides what it can of transfers whose nonces are used, and returns whether it met a hole. */
  async #lookUp(outcomes: Outcome[], signal: AbortSignal): Promise<boolean> {
    let inHole = false;
    const unlessHole = (error: unknown) => (isHole(error) ? void (inHole = true) : Promise.reject(error));
    for (let misses = 0; ; misses++) {
      try {
        const pending = pendingOf(outcomes);
        if (pending.length > MAX_CHECKED_BY_RECEIPT)
          await this.#prover.proveRejected(this.#wallet.address, pending, signal).catch(unlessHole);
        else
          for (const o of pending)
            Object.assign(o, await this.#prover.checkOnce(o.transfer, true, signal).catch(unlessHole));
        return inHole;
      } catch (error) {
        if (!isUnavailable(error)) throw error;
        await this.#prover.gateways.pause(misses, signal);
        if (signal.aborted) throw unanswered(error);
      }
    }
  }
}
