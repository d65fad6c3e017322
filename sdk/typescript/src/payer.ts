// What a wallet has proven of its account, and what it may therefore sign.

import { type Book, type BookEntry, type Checkpoint, MemoryBook } from "./book.js";
import { Clock, instant } from "./clock.js";
import { demand, equal, toHex } from "./codec.js";
import type { Currency } from "./currency.js";
import { unlessAborted, within } from "./deadline.js";
import type { Goal } from "./decision.js";
import { OutdatedError, UnknownAccountError } from "./errors.js";
import type { Request } from "./gateways.js";
import { toAddress } from "./keys.js";
import type * as once from "./once/book.js";
import { addTo, type Outcome } from "./outcome.js";
import { type Sender, spenderOf } from "./owner.js";
import { ForeignStoreError, type Payment, RefReusedError, wasSignedAs } from "./payment.js";
import { currencyOf } from "./policy.js";
import { FIRST_KEYS, type OwnKeys, readOwnKeys } from "./presentkeys.js";
import type { Prover } from "./prover.js";
import { Receivers } from "./receivers.js";
import { hasRefs } from "./ref.js";
import { currencyIn, type Settings } from "./settings.js";
import { Shifts } from "./shifts.js";
import { MemoryStore, type Store } from "./store.js";
import {
  BelowReserveError,
  BlockedError,
  checkControl,
  FeeAboveLimitError,
  FrozenError,
  InsufficientFundsError,
  leastFee,
  NotAllowedError,
  NotOpenedError,
  intervalOf,
  type Priced,
  type Standing,
  type Start,
  WrongKeysError,
} from "./terms.js";
import type { Terms, Transfer } from "./transfer.js";
import type { Account } from "./verifier.js";

/**
 * How long a wallet signs from the account that it last proved, without asking again. Nothing but time rides on it: a
 * payment that an old proof has let go is refused by the ledger, or waits.
 */
export const TRUST_MS = 60_000;
/** Begins the refs under which an earlier release's `reconcile` saved what paid a rejected transfer's order. */
export const INSTEAD_OF = "instead of ";

/** Whether a newer proof of the account could lift a refusal. */
export const mayPass = (error: unknown) =>
  [
    InsufficientFundsError,
    FeeAboveLimitError,
    BelowReserveError,
    FrozenError,
    NotAllowedError,
    NotOpenedError,
    WrongKeysError,
    BlockedError,
    OutdatedError,
  ].some((kind) => error instanceof kind);

/** It has only zeros until it has been proven. */
export type LastProven = Partial<Account> & Pick<Account, "balance" | "nonce" | "height">;

export class Payer {
  readonly address: string;
  readonly prover: Prover;
  readonly sender: Sender;
  readonly receivers: Receivers;
  readonly store: Store;
  readonly book: Book;
  /** These two are the wallet's own fields. */
  maxFee?: bigint;
  sharesKey = false;

  account: LastProven = { balance: 0n, nonce: 0, height: 0 };
  /** The last proof from before the account had sent a ref transfer. */
  unfenced = this.account;
  keys: OwnKeys = FIRST_KEYS;
  readonly clock: Clock;
  /** Proven, and no older than the account. */
  settings: Settings;
  /** A proof of these settings was recent when it was read, and no receipt has named others since. */
  pricesProven = false;
  /** The book has a checkpoint of this network, which therefore has refs. */
  hasBook = false;
  /** Is told of each proof of the account, and whether that was recent and vouched for. */
  onRead = (_isOfThePresent: boolean) => {};
  /** Runs once, in the turn in which the next proof of the account is taken. */
  beforeNextRead?: () => Promise<void>;
  /** What this wallet has signed and saved, and so need not verify. */
  readonly signedHere = new WeakSet<Transfer>();

  /** The book is of this network or of the earlier one. Its store may then be of any before that. */
  #ownsBook = false;
  #storeIsKnown?: Promise<void>;
  /** When the account was asked for, by the wall clock, since the other stands still while a phone sleeps. */
  #readAt = -Infinity;
  /** The last read took an answer that may have been a moment old. */
  #isRough = false;
  /** The read of the account that is under way. */
  #reading?: Promise<unknown>;
  /** Reads are numbered. These are the last that has begun, the last that succeeded, and the last try that has ended. */
  readonly #reads = { begun: 0, good: 0, tried: 0 };
  readonly #trying = new Shifts();
  #lastTurn: Promise<unknown> = Promise.resolve();

  constructor(prover: Prover, sender: Sender, store: Store) {
    [this.prover, this.sender, this.store] = [prover, sender, store];
    this.address = toAddress(sender.account);
    this.receivers = new Receivers(prover, this.address);
    this.book = store.book ?? new MemoryBook();
    this.settings = prover.genesis.settings;
    this.clock = new Clock(prover.gateways.currentWithinMs);
  }

  /** What the expiry of a payment counts from. It needs a proof of the account. */
  startAt(orderedAt = instant()): Start {
    const intervalMs = intervalOf(this.settings, this.prover.genesis);
    return { header: this.account.header!, intervalMs, nowMs: this.clock.chainMs(orderedAt) };
  }

  /** As it was last proven. */
  get currency(): Currency {
    return currencyIn(this.settings, currencyOf(this.sender.account));
  }

  /** Whether what it keeps may outlive the process. */
  get hasStore(): boolean {
    return this.store.constructor !== MemoryStore;
  }

  /** Whether the ledger is known to have refs. A network never goes back from that. */
  get hasSeenRefs(): boolean {
    return this.hasBook || hasRefs(this.settings) || this.prover.hasSeenRefs;
  }

  /** Runs work once all earlier work has ended. The store and the signers are used, and the account changes, only in a turn. */
  inTurn<T>(work: () => Promise<T>): Promise<T> {
    const turn = this.#lastTurn.then(work);
    this.#lastTurn = turn.catch(() => undefined);
    return turn;
  }

  /** The next payment must read the account. */
  get isInDoubt(): boolean {
    return this.#readAt === -Infinity;
  }

  distrust(): void {
    this.#readAt = -Infinity;
  }

  /** Has the next read of the account read its keys too. */
  doubtKeys(): void {
    this.keys = { ...this.keys, inDoubt: true };
  }

  /** Whether a read that began at this time of the wall clock, or later, was vouched for. */
  wasReadSince(wallMs: number): boolean {
    return this.#readAt >= wallMs;
  }

  #wasReadWithin(ms: number): boolean {
    return Math.abs(Date.now() - this.#readAt) < ms;
  }

  /**
   * Sees to it that the account was read lately. Overlapping callers share one read. With `oldProofWillDo` it may end
   * with a proof that the signers do not vouch for, and the account then still counts as unread.
   */
  async refresh(maxAgeMs: number, signal: AbortSignal, oldProofWillDo = false): Promise<void> {
    while (maxAgeMs > 0 && this.#reading && !signal.aborted && !this.#wasReadWithin(maxAgeMs))
      await unlessAborted(this.#reading, signal);
    if (!this.#wasReadWithin(maxAgeMs)) await this.#read("absent", signal, oldProofWillDo);
  }

  /** `refresh` for a caller that would spend. An account that no gateway knows has nothing. */
  refreshToSign(maxAgeMs: number, oldProofWillDo: boolean, signal: AbortSignal): Promise<void> {
    return this.refresh(maxAgeMs, signal, oldProofWillDo).catch((cause) => {
      if (!(cause instanceof UnknownAccountError) || cause.unanswered.length > 0) throw cause;
      throw new InsufficientFundsError(`${this.address} has nothing to spend: ${cause.message}`, { cause });
    });
  }

  /** `refresh` for a caller that is not paying yet, and that can make do with what the wallet remembers. */
  async refreshAhead(maxAgeMs: number, signal: AbortSignal): Promise<void> {
    // Such a read may be waiting for an outage to end.
    const awaitsFirstVouched = this.account.header && this.isInDoubt && this.#reading;
    if (awaitsFirstVouched || (await this.#mustRemember(maxAgeMs, signal))) return;
    await this.refresh(maxAgeMs, signal, true).catch((error) => {
      if (!(error instanceof UnknownAccountError)) throw error; // funds may yet come
    });
  }

  /**
   * `refresh` for a caller that can go on without it, which says whether it succeeded. It asks each gateway once, and
   * overlapping callers share a failure too.
   */
  async tryRefresh(maxAgeMs: number, signal: AbortSignal, oldProofWillDo = false): Promise<boolean> {
    if (this.#wasReadWithin(maxAgeMs)) return true;
    if (maxAgeMs > 0 && this.#reading) {
      // That read may be waiting for an outage to end.
      const [reading, timeoutMs] = [this.#reading, 2 * this.prover.gateways.patienceMs];
      await within({ signal, timeoutMs }, (s) => unlessAborted(reading, s));
      return this.#wasReadWithin(maxAgeMs);
    }
    return this.#read("try", signal, oldProofWillDo).then(
      () => !oldProofWillDo || this.#wasReadWithin(maxAgeMs),
      () => false,
    );
  }

  /** `tryRefresh` for a read that begins after now, or after the one with a number. Overlapping callers share one try. */
  async tryRefreshAnew(signal: AbortSignal, after = this.#reads.begun): Promise<boolean> {
    const reads = this.#reads;
    const isDone = () => Math.max(reads.good, reads.tried) > after;
    const ask = async () => {
      const number = reads.begun + 1;
      await this.tryRefresh(0, signal);
      if (!signal.aborted) reads.tried = number;
    };
    if (!isDone()) await this.#trying.workOrWait(ask, isDone, signal);
    return reads.good > after;
  }

  /**
   * Whether the wallet may go on from the account that it last proved, however long ago. Gateways refuse reads while
   * too few signers vouch for them, but they still take payments.
   */
  mayRemember(signal: AbortSignal): boolean {
    this.prover.verifier.checkRunning();
    return !this.isInDoubt && !signal.aborted;
  }

  /** Reads the account by a survey that is due, which gives it the nearest gateway's reply, unchecked, on the way. */
  async scout(onNearest: Request["onNearest"], signal: AbortSignal): Promise<void> {
    if (!this.#reading) await this.#read("absent", signal, true, onNearest);
  }

  /**
   * Whether a wallet that may do so has tried to read the account, and failed. A gateway answers at once if an old proof will
   * do, and otherwise asks the signers first. Only a freeze is worth that wait.
   */
  async #mustRemember(maxAgeMs: number, signal: AbortSignal): Promise<boolean> {
    const mayBeOld = this.hasSeenRefs && !this.currency.freezer;
    return this.mayRemember(signal) && !(await this.tryRefresh(maxAgeMs, signal, mayBeOld)) && this.mayRemember(signal);
  }

  async #read(
    goal: Goal,
    signal: AbortSignal,
    oldProofWillDo = false,
    onNearest?: Request["onNearest"],
  ): Promise<void> {
    const [began, number] = [Date.now(), ++this.#reads.begun];
    const reading = this.prover
      .accountAndSettings(this.address, this.settings, goal, signal, oldProofWillDo, onNearest)
      .then(async ({ account, settings, isVouched, repliedAtMs }) => {
        const [cameAt, known] = [instant(), this.keys];
        const keys =
          account.rekeyed && (await readOwnKeys(this.prover, this.address, spenderOf(this.sender), known, signal));
        return this.inTurn(async () => {
          if (isVouched) this.#reads.good = Math.max(this.#reads.good, number);
          if (keys && keys !== known && keys.generation >= this.keys.generation) this.keys = keys;
          if (account.height < this.account.height) return;
          await this.beforeNextRead?.();
          [this.beforeNextRead, this.#isRough] = [undefined, oldProofWillDo];
          this.prover.cadence.set(account.header.nextSettings, intervalOf(settings, this.prover.genesis));
          const isRecent = this.prover.present.ageMs(account.header, began) <= this.prover.oldestProofMs;
          this.pricesProven = isRecent || (this.pricesProven && settings === this.settings);
          [this.account, this.settings] = [account, settings];
          if (!account.fenced) this.unfenced = account;
          this.clock.noteProof(account.header.timeMs, isVouched && isRecent, repliedAtMs, cameAt);
          if (isVouched) this.#readAt = began;
          this.onRead(isVouched && isRecent);
        });
      });
    this.#reading = reading;
    try {
      await reading;
    } finally {
      if (this.#reading === reading) this.#reading = undefined;
    }
  }

  /** Gets the account to sign from, and says whether that is older than this call. */
  async proveOrRemember(signal: AbortSignal): Promise<boolean> {
    const before = this.#reads.begun;
    if (!this.#wasReadWithin(TRUST_MS) && !(await this.#mustRemember(TRUST_MS, signal))) {
      await this.refreshToSign(TRUST_MS, true, signal);
      return !this.#wasReadWithin(TRUST_MS);
    }
    // A payment that is signed after a freeze would go through at the unfreeze.
    if ((this.currency.freezer ?? this.address) !== this.address) await this.tryRefreshAnew(signal, before);
    return true;
  }

  /** What the wallet remembers may let a payment go, but only a new proof may refuse it: funds may have come. */
  async fromProof<T>(signal: AbortSignal, sign: (remembered: boolean) => Promise<T>): Promise<T> {
    const remembered = await this.proveOrRemember(signal);
    if (remembered || (this.#isRough && this.hasSeenRefs)) {
      try {
        return await sign(remembered);
      } catch (error) {
        if (!mayPass(error)) throw error;
      }
      await this.refreshToSign(0, false, signal);
    }
    // For a moment after every outage, the newest block is too old to sign from.
    const [{ gateways }, began] = [this.prover, performance.now()];
    for (let misses = 0; ; misses++) {
      try {
        return await sign(false);
      } catch (error) {
        if (!(error instanceof OutdatedError) || performance.now() - began > gateways.currentWithinMs) throw error;
        await gateways.pause(misses, signal);
        await this.refreshToSign(0, false, signal).catch(() => Promise.reject(error));
      }
    }
  }

  /** Has the next payment prove the prices again, if a receipt shows that the settings have changed. */
  doubtPricesAfter(outcomes: Pick<Outcome, "receipt">[]): void {
    const { height } = this.account;
    this.pricesProven &&= outcomes.every(
      ({ receipt }) => !receipt || receipt.height <= height || equal(receipt.header.nextSettings, this.settings.hash),
    );
  }

  /** A fee that only an old proof asks for may have been lowered. A caller who names a fee or a limit has agreed to that much. */
  checkPricesProven(payments: Payment[]): void {
    if (this.maxFee !== undefined || this.pricesProven) return;
    if (
      payments.some(
        ({ kind, approval, fee }) => !fee && leastFee({ kind, approval, isFirstHold: true }, this.currency) > 0n,
      )
    )
      throw new OutdatedError(
        "the chain has stopped, the gateway lies, or this machine's clock is ahead; the least fee may have been lowered, so name a fee or set maxFee",
      );
  }

  /** What to pay for a transfer, given any fee that was asked for. */
  feeFor(payment: Priced & Pick<Terms, "fee"> = {}): bigint {
    const [asked, least] = [payment.fee ?? 0n, leastFee(payment, this.currency)];
    const [fee, limit] = [asked > least ? asked : least, this.maxFee ?? (asked || least)];
    if (fee > limit)
      throw new FeeAboveLimitError(
        `the fee would be ${this.currency.format(fee)}, and the limit is ${this.currency.format(limit)}`,
      );
    return fee;
  }

  get standing(): Standing {
    const { address, sender, account, keys, settings, currency } = this;
    return {
      address,
      policy: sender.policy,
      frozen: account.frozen,
      rekeyed: account.rekeyed,
      keys,
      settings,
      currency,
    };
  }

  checkControl(payment: Priced): void {
    checkControl(payment, this.standing);
  }

  /** Refuses new payments that could not be confirmed now, but for the funds, and returns what they cost. */
  checkTerms(payments: Payment[], isNew: (i: number) => boolean): bigint {
    let [cost, { height }] = [0n, this.account];
    for (const [i, p] of payments.entries()) {
      if (!isNew(i)) continue;
      demand(
        !p.validUntil || p.validUntil > height,
        `payment ${i + 1} is valid until block ${p.validUntil}, and the chain is at ${height}`,
      );
      this.checkControl(p);
      cost += BigInt(p.amount) + this.feeFor(p);
    }
    return cost;
  }

  /** Refuses payments that would wait, and go through whenever funds came. The funds may be below 0. */
  checkFunds(cost: bigint, funds: bigint, Refusal = InsufficientFundsError): void {
    const [{ currency }, free] = [this, funds > 0n ? funds : 0n];
    if (cost > free)
      throw new Refusal(
        `${this.address} has ${currency.format(free)} to spend beyond the reserve of ${currency.format(currency.reserve)}, and this needs ${currency.format(cost)}`,
      );
  }

  /** Whether the wallet's keys signed a transfer for this network, or for the one from which it was refounded. */
  isOwn(t: Transfer): boolean {
    const { chainId, settings } = this.prover.genesis;
    if (!equal(t.fromKey, this.sender.account)) return false;
    const earlier = settings.earlierChain?.chainId;
    return (
      this.signedHere.has(t) || t.isSignedFor(chainId) || (!!earlier && (this.#ownsBook || t.isSignedFor(earlier)))
    );
  }

  /** Only a signature shows the network, and a long list has too many to check, so it checks the first and the last. */
  checkOwn(stored: Transfer[]): void {
    const isOwn = (t: Transfer, i: number) =>
      i === 0 || i === stored.length - 1 ? this.isOwn(t) : equal(t.fromKey, this.sender.account);
    const foreign = stored.find((t, i) => !isOwn(t, i));
    if (!foreign) return;
    const error = new ForeignStoreError();
    if (this.prover.genesis.settings.earlierChain && equal(foreign.fromKey, this.sender.account))
      error.message +=
        ". If it is from two or more refoundings ago, put back any copy of its book from the last two networks";
    throw error;
  }

  /** The ref under which a store has what paid a rejected transfer's order, since its own ref takes no second. */
  insteadOf(rejected: Transfer): string {
    return INSTEAD_OF + rejected.id(this.prover.genesis.chainId);
  }

  reusedError(ref: string | undefined, t: Transfer): RefReusedError {
    const named = `to ${t.kind} ${t.to}, with the amount ${this.currency.format(t.amount)}`;
    return new RefReusedError(`the ref "${ref}" already names another payment: ${named}`);
  }

  /** What the store has for each ref. It refuses a payment whose terms differ from that. The caller has the turn. */
  async recall(payments: (Payment | { ref?: string })[]): Promise<(Transfer | undefined)[]> {
    const transfers = [];
    for (const p of payments) {
      const first = p.ref ? await this.store.find(p.ref) : undefined;
      const t = first && ((await this.store.find(this.insteadOf(first))) ?? first);
      if (t && !(equal(t.fromKey, this.sender.account) && (!("to" in p) || wasSignedAs(p, t))))
        throw this.reusedError(p.ref, t);
      transfers.push(t);
    }
    this.checkOwn(transfers.filter((t) => t !== undefined));
    return transfers;
  }

  /** The store's transfers from a nonce on, by nonce. It leaves out those with refs, which the command line notes there. */
  async storedSince(first: number): Promise<Map<number, Transfer[]>> {
    const stored = new Map<number, Transfer[]>();
    for (const t of await this.inTurn(() => this.store.since(first)))
      if (equal(t.fromKey, this.sender.account) && !t.ref) addTo(stored, t.nonce, t);
    return stored;
  }

  /** Lets a wallet with no book know its store by the last transfer. No genesis names the networks before the earlier one. */
  async #recognizeStore(): Promise<void> {
    if (!this.prover.genesis.settings.earlierChain) return;
    const last = (await this.inTurn(() => this.store.since(0)).catch(() => [])).at(-1);
    if (last && this.isOwn(last)) this.#ownsBook = true;
  }

  /** `Book.find`, for a book that must be the wallet's own. One of the earlier network counts as not begun. */
  async findInBook(refs: string[], signal: AbortSignal): Promise<{ newest?: once.Checkpoint; entries: BookEntry[] }> {
    const [found, { chainId, settings }] = [await this.book.find(refs, signal), this.prover.genesis];
    const { newest } = found;
    if (!newest) {
      await (this.#storeIsKnown ??= this.#recognizeStore());
      return { entries: [] };
    }
    if (
      newest.account !== toHex(this.sender.account) ||
      ![chainId, settings.earlierChain?.chainId].includes(newest.chainId)
    )
      throw new ForeignStoreError();
    this.#ownsBook = true;
    if (newest.chainId !== chainId) return { entries: [] };
    this.hasBook = true;
    return found;
  }

  /** Names the wallet's account and network in a checkpoint. */
  forBook(checkpoint: once.Checkpoint): Checkpoint {
    return { ...checkpoint, chainId: this.prover.genesis.chainId, account: toHex(this.sender.account) };
  }

  /** Saves the wallet a read of the chain, so it may fail. A wallet that has ordered no named ref keeps no book. */
  async addToBook(entries: BookEntry[]): Promise<void> {
    if (entries.length === 0 || !this.hasBook) return;
    const briefly = { timeoutMs: this.prover.gateways.patienceMs };
    await within(briefly, (signal) => unlessAborted(this.book.add(entries, signal), signal));
  }
}
