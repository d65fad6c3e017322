// Matching the nonces that an account has used with the transfers in its wallet's store.

import { equal } from "../codec.js";
import { isRefusal, isUnavailable, unanswered } from "../errors.js";
import { parseAddress } from "../keys.js";
import { confirmByReceipts, lookUp } from "../lookup.js";
import { addTo, type Outcome, pendingOf, reached } from "../outcome.js";
import { afterLastMark, NONCES_PER_MARK } from "../pay/marks.js";
import { StoreBehindError } from "../payment.js";
import type { Prover } from "../prover.js";
import { isHead } from "./rounds.js";
import { Shifts } from "../shifts.js";
import { MemoryStore, type Store } from "../store.js";
import type { Transfer } from "../transfer.js";

/** How often a wallet whose calls overlap saves its checkpoint. After a crash it looks up the transfers since. */
const CHECKPOINT_EVERY_MS = 2000;
/** The most missing nonces that are searched for seizures. A store that lacks more is behind. */
const MAX_SEIZURES = 1000;

/** What a tally needs of its wallet. */
export interface Tallied {
  address: string;
  /** Runs a call of the store once no other is under way. */
  useStore<T>(call: (store: Store) => Promise<T>): Promise<T>;
  /** Whether a call is waiting for the transfer with this nonce, and so will report its outcome. */
  isPursued(nonce: number): boolean;
  mayBeSeized(): boolean;
  /** Gives any round that waits at this nonce a new head, since a seizure has used the old one's. Says whether one waits. */
  replaceHead(nonce: number): Promise<boolean>;
  /** Signs the record that settles all nonces below `end`. */
  signMark(end: number): Promise<Transfer>;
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
  /** The store has this as its checkpoint. */
  #saved = 0;
  #savedAt = -Infinity;
  /** The nonce of a head that replaces a seized one. A wallet that began there would send the head's rival. */
  #newHead?: number;
  readonly #checks = new Shifts();

  constructor(prover: Prover, wallet: Tallied) {
    this.#prover = prover;
    this.#wallet = wallet;
  }

  /**
   * Throws a `StoreBehindError` unless the store accounts for the nonces below `end`. It asks a gateway only about
   * transfers whose outcome the wallet has not seen.
   */
  async check(end: number, signal: AbortSignal): Promise<void> {
    const isDone = () => this.firstDoubtful(end) >= end;
    if (isDone() || (await this.#checks.workOrWait(() => this.#check(end, signal), isDone, signal))) return;
    if (signal.aborted) throw unanswered("the store has not been compared with the account");
  }

  /** Every nonce below this is accounted for. */
  get checked(): number {
    return this.#checked ?? 0;
  }

  isAccountedFor(nonce: number): boolean {
    return nonce < this.checked || this.#own.has(nonce);
  }

  #isDoubtful = (nonce: number) => !this.isAccountedFor(nonce) && !this.#isAwaited(nonce);

  /** The first nonce that is neither accounted for nor waited for, if that is below `end`. It is -1 before the first check. */
  firstDoubtful(end: number): number {
    if (this.#checked === undefined) return -1;
    this.#scanned = Math.max(this.#scanned, this.#checked);
    while (this.#scanned < end && !this.#isDoubtful(this.#scanned)) this.#scanned++;
    return this.#scanned;
  }

  async #check(end: number, signal: AbortSignal): Promise<void> {
    await this.resume();
    if (this.#checked === undefined) this.#startAt(await this.#lastMark(end));
    const [first, isDoubtful] = [this.firstDoubtful(end), this.#isDoubtful];
    if (first >= end) return;
    const stored = await this.storedSince(first);
    const awaited = new Set([...stored.keys()].filter((nonce) => !isDoubtful(nonce))); // their calls may end meanwhile
    // Even if time runs out, the next check begins further on.
    const inHole = await this.#match(stored, first, end, awaited, signal).finally(() => this.#saveCheckpoint());
    const missing = new Set<number>();
    for (let nonce = first; nonce < end && missing.size <= MAX_SEIZURES; nonce++)
      if (isDoubtful(nonce) && !awaited.has(nonce)) missing.add(nonce);
    if (missing.size <= MAX_SEIZURES && this.#wallet.mayBeSeized()) {
      const seized = await this.#seizedAmong(missing, signal);
      const tookHead = seized.includes(end - 1) && seized.some((nonce) => stored.get(nonce)?.some(isHead) ?? true);
      if (tookHead && (await this.#wallet.replaceHead(end))) this.#newHead = end;
      for (const nonce of seized) this.#accountFor(nonce);
    }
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

  /** Starts from the checkpoint of a store that keeps one, or from the first nonce if that is lost. */
  async resume(): Promise<void> {
    if (this.#checked !== undefined) return;
    await this.#wallet.useStore(async (store) => {
      if (store.checkpoint && this.#checked === undefined) this.#startAt((await store.checkpoint()) ?? 0);
    });
  }

  #startAt(nonce: number): void {
    this.#checked ??= this.#saved = nonce;
  }

  /**
   * Where to start in any other store. No nonce is taken on trust: a wallet that shared its key, or was of an earlier
   * release, signed without checking those below.
   */
  async #lastMark(end: number): Promise<number> {
    let start = 0;
    for (let [first, back] = [end, 2 * NONCES_PER_MARK]; start === 0 && first > 0; back *= 2) {
      first = Math.max(end - back, 0);
      start = afterLastMark(await this.storedSince(first));
    }
    return start;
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
    return nonce <= this.checked;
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
    if (this.#checked === undefined) return;
    for (const { status, transfer } of outcomes) {
      if (reached(status)) this.#accountFor(transfer.nonce);
      else this.#scanned = Math.min(this.#scanned, transfer.nonce);
    }
    if (isIdle || performance.now() - this.#savedAt >= CHECKPOINT_EVERY_MS) await this.#saveCheckpoint();
  }

  #accountFor(nonce: number): void {
    if (nonce >= this.#checked!) this.#own.add(nonce);
    this.#advance();
  }

  #advance(): void {
    while (this.#own.delete(this.#checked!)) this.#checked!++;
  }

  async #saveCheckpoint(): Promise<void> {
    const save = async (store: Store) => {
      const end = this.checked;
      if (end === this.#newHead || end < this.#saved + (store.checkpoint ? 1 : NONCES_PER_MARK)) return;
      this.#saved = end;
      if (store.checkpoint) await store.setCheckpoint?.(end);
      else await store.save([{ transfer: await this.#wallet.signMark(end) }]);
    };
    if (this.checked <= this.#saved) return;
    this.#savedAt = performance.now();
    await this.#wallet.useStore(save).catch(() => undefined); // an old checkpoint only costs time
  }

  /** The store's transfers from a nonce on, by nonce. */
  async storedSince(first: number): Promise<Map<number, Transfer[]>> {
    const [stored, key] = [new Map<number, Transfer[]>(), parseAddress(this.#wallet.address)];
    for (const transfer of await this.#wallet.useStore((store) => store.since(first)))
      if (equal(transfer.fromKey, key)) addTo(stored, transfer.nonce, transfer);
    return stored;
  }

  /**
   * Accounts for those of some used nonces that the stored transfers have used, and returns whether a hole hid any. A
   * nonce in a hole is not accounted for: any gateway can claim a hole, and another transfer may have used the nonce.
   */
  async #match(
    stored: Map<number, Transfer[]>,
    first: number,
    end: number,
    skipped: Set<number>,
    signal: AbortSignal,
  ): Promise<boolean> {
    for (const settled = Math.min(afterLastMark(stored), end); first < settled;) this.#accountFor(first++);
    const prover = this.#prover;
    const nonces = [...stored.keys()].filter((nonce) => first <= nonce && nonce < end && !skipped.has(nonce));
    const tallying = <T>(outcomes: Outcome[], prove: (p: Prover, o: Outcome[], s: AbortSignal) => Promise<T>) =>
      prove(prover, outcomes, signal).finally(() => {
        for (const { status, transfer } of outcomes) if (reached(status)) this.#accountFor(transfer.nonce);
      });
    const newest = nonces.sort((a, b) => a - b).map((nonce) => prover.newOutcome(stored.get(nonce)!.at(-1)!));
    await tallying(newest, confirmByReceipts);
    const others = pendingOf(newest)
      .flatMap(({ transfer }) => stored.get(transfer.nonce)!.slice(0, -1))
      .map((transfer) => prover.newOutcome(transfer));
    await tallying(others, confirmByReceipts);
    const rest = newest.concat(others).filter(({ transfer }) => !this.isAccountedFor(transfer.nonce));
    if ((await tallying(rest, lookUp)) === undefined) return false;
    // Where the blocks are gone, an earlier release's check is all that there can be.
    const loose = await this.#wallet.useStore(async (store) => MemoryStore.looseCheckpoint(store));
    for (const { transfer } of pendingOf(rest)) if (transfer.nonce < loose) this.#accountFor(transfer.nonce);
    return true;
  }
}
