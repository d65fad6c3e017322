// The folder `legacy` pays on networks below rule version 4, where the ledger knows nothing of refs and only a wallet's store
// keeps one from being paid twice. It is frozen. Only ../wallet.ts and ../index.ts name it, so it can be deleted whole.

import { MAX_BATCH } from "../api.js";
import { demand, equal } from "../codec.js";
import type { Currency } from "../currency.js";
import { sleep, unlessAborted, Watchdog, within } from "../deadline.js";
import { OutdatedError } from "../errors.js";
import { checkHolds, firstHolds } from "../holds.js";
import { parseAddress } from "../keys.js";
import { lookUp } from "../lookup.js";
import { addTo, type Outcome, pendingOf, reached, reject, type SendOptions } from "../outcome.js";
import { SIGNATURES_PER_TASK, signAll } from "../owner.js";
import { RECONCILED } from "../pay/marks.js";
import { checkNamed, checkWaitingOrders, readMissing, withinReach } from "../pay/missing.js";
import type { Payer } from "../payer.js";
import {
  checkNew,
  InvalidPaymentError,
  type Nonces,
  type Payment,
  RefReusedError,
  StoreBehindError,
  usualLifeMs,
} from "../payment.js";
import type { Prover } from "../prover.js";
import type { Settings } from "../settings.js";
import { Shifts } from "../shifts.js";
import type { Signed, Store } from "../store.js";
import { decideAll, mayBeAnchored, pursue } from "../submit.js";
import {
  BlockedError,
  FeeAboveLimitError,
  FrozenError,
  InsufficientFundsError,
  lastHeightOf,
  leastFee,
  openingAmount,
  type Priced,
} from "../terms.js";
import { type Body, bodyAtFee, bodyOf, memoBytes, newTag, newTags, type Terms, type Transfer } from "../transfer.js";
import { Line } from "./line.js";
import { headMemo, isFiller, isHead, isHeadMemo, roundEnd } from "./rounds.js";
import { Tally } from "./tally.js";

/** Stops all work here once the wallet has seen that the ledger has refs. No caller of the package gets it. */
export class SwitchedError extends Error {
  override message = "the network has switched to rule version 4";
}

/** Below rule version 4, the one error of `send` after which the payment is still possible: if the store kept it, it goes with the next. */
export class MayBeStoredError extends Error {
  override name = "MayBeStoredError";
}

/** Below rule version 4 a payment has a ref, the wallet has no store that outlives the process, and `sharesKey` is not set. */
export class NoStoreError extends Error {
  override name = "NoStoreError";
}

/**
 * Nothing was cancelled, because payments with lower nonces are still open. Below rule version 4 nonces are used in
 * order, so those must be paid first, or be cancelled too.
 */
export class EarlierOpenError extends Error {
  override name = "EarlierOpenError";
  /** By nonce. */
  readonly transfers: Transfer[];

  constructor(transfers: Transfer[]) {
    super(
      `nothing was cancelled, since earlier payments are still open (${transfers.length}, from nonce ${transfers[0]!.nonce}); cancel those too, or send them first`,
    );
    this.transfers = transfers;
  }
}

type Stuck = (pending: Outcome[]) => Promise<void>;

/** The nonce after the last round that any of some transfers heads. */
const roundsEnd = (outcomes: Outcome[]) => outcomes.reduce((end, o) => Math.max(end, roundEnd(o.transfer)), 0);

const unlessBehind = (error: unknown) => error instanceof StoreBehindError || Promise.reject(error);
/** Swallows those reasons for signing no filler that may pass. */
const unlessItMayPass = (error: unknown) =>
  [FrozenError, FeeAboveLimitError, OutdatedError].some((kind) => error instanceof kind)
    ? undefined
    : Promise.reject(error);

const larger = (a: bigint, b: bigint) => (a > b ? a : b);
/** The most that one nonce's transfers may take. A head's 1 comes back before its round needs it. */
const dearest = (rivals: Transfer[]) => rivals.map((t) => (isHead(t) ? t.fee : t.cost)).reduce(larger, 0n);

/** Gives each ref one nonce, and saves each transfer before it leaves. */
export class LegacyWallet {
  readonly #payer: Payer;
  readonly #tally: Tally;
  readonly #line = new Line();
  readonly #prover: Prover;
  readonly #store: Store;
  /** Each ends a call's sending, once the wallet has seen that the ledger has refs. */
  readonly #deliveries = new Set<Watchdog>();

  /** By nonce, what was signed and could still be confirmed. A nonce has a second transfer only after `cancel`, or a rise of the fee. */
  readonly #open = new Map<number, Transfer[]>();
  /** Those that a call is waiting for, and so sends itself. #unblock would send the whole backlog again after each wait. */
  readonly #pursued = new Map<number, Transfer>();
  /**
   * The nonces that were signed at a remembered least fee, with no fee given. Had the wallet asked first it would have
   * paid the fee in force, so it may still do that when it next finds them stuck.
   */
  readonly #unpriced = new Set<number>();
  /** The balance less the reserve, and less what open transfers may take. It may be below 0. */
  #funds = 0n;
  /** In order, the nonces that must be accounted for before any payment above them leaves. */
  #heads: number[] = [];
  /** The unused nonces whose transfers have all expired at some time. */
  readonly #expired = new Set<number>();
  /** Below this nonce there may be transfers that no call waits for. */
  #abandonedEnd = 0;
  /** The work of passing a head. */
  readonly #leading = new Shifts();
  /** Is called when a call has tallied its outcomes. */
  #onTallied = () => {};
  /** What `missing` last gave its caller. */
  #listed?: Nonces & { roundsEnd: number };
  /** All nonces from this on are free. */
  #end = 0;
  /** Whether #open, #funds, #heads and #end follow from the account. */
  #reviewed = false;
  /** Whether #open has all that the store has. */
  #loaded = false;
  /** The store held open transfers, which may never have been sent. */
  #leftOver = false;
  /** Of a save that failed. The store may yet commit them, so their refs must get no other transfer. */
  readonly #unsaved = new Set<Signed>();
  /** By ref, those of them whose nonce has got a filler. */
  readonly #setAside = new Map<string, Signed>();
  /** In order, the nonces of the payments whose fees were below the least. */
  #underpriced: number[] = [];
  /** The nonces of the open holds that were last found to be their pockets' first, and to pay too little under some settings. */
  #firstHolds: { nonces: Set<number>; under?: Settings } = { nonces: new Set() };
  #unblocking = false;

  constructor(payer: Payer) {
    const { prover, store } = payer;
    [this.#payer, this.#prover, this.#store] = [payer, prover, store];
    payer.onRead = (isOfThePresent) => {
      this.#reviewed = false;
      if (payer.hasSeenRefs) for (const delivery of this.#deliveries) delivery.close();
      else if (isOfThePresent) this.#tally.notePresent(payer.account.nonce);
    };
    this.#tally = new Tally(prover, {
      address: this.#payer.address,
      useStore: (call) => this.#payer.inTurn(() => call(store)),
      isPursued: (nonce) => this.#pursued.has(nonce),
      mayBeSeized: () => this.#payer.currency.freezer !== undefined,
      replaceHead: (nonce) => this.#payer.inTurn(() => this.#replaceHead(nonce)),
      signMark: (end) => this.#signMark(end),
    });
  }

  /** Whether the wallet matches its store with its account. */
  get #tallies(): boolean {
    return !this.#payer.sharesKey && this.#payer.hasStore;
  }

  /** A store holds only transfers, so the settling of all nonces below `end` is saved as one. */
  #signMark(end: number): Promise<Transfer> {
    return this.#signTerms({ ...RECONCILED, to: this.#payer.address, nonce: end - 1 });
  }

  #checkNotSwitched(): void {
    if (this.#payer.hasSeenRefs) throw new SwitchedError();
  }

  #signTerms(terms: Body): Promise<Transfer> {
    return this.#payer.sender.sign(bodyOf(this.#payer.sender.account, terms));
  }

  #signAtFee(stored: Transfer, fee: bigint): Promise<Transfer> {
    this.#payer.checkOwn([stored]);
    return this.#payer.sender.sign(bodyAtFee(stored, fee));
  }

  /** Returns what `send` has proven by the deadline, or by the time that the wallet has seen the switch. */
  async sendAll(payments: Payment[], options: SendOptions, signal: AbortSignal): Promise<Outcome[]> {
    const since = performance.now();
    const recalled = new Set<number>();
    const transfers = await this.#sign(payments, recalled, signal);
    const outcomes = await pursue(this.#prover, transfers, options, signal, async (all) => {
      for (const outcome of all) if (recalled.has(outcome.transfer.nonce)) mayBeAnchored.add(outcome);
      const delivery = new Watchdog(signal, Infinity);
      this.#deliveries.add(delivery);
      if (!this.#payer.hasSeenRefs) await this.#deliver(all, options, since, delivery.signal);
      this.#deliveries.delete(delivery);
      delivery.close();
    });
    this.#payer.doubtPricesAfter(outcomes);
    // A rejected payment's nonce is used by somebody else, or free again.
    if (outcomes.some((outcome) => outcome.status === "rejected")) {
      this.#payer.distrust();
      this.#tally.forgetPresent();
    }
    await this.#withholdRejections(outcomes, signal);
    return outcomes;
  }

  /** Races each pending transfer with a payment of 1 to the wallet itself, under the same nonce. */
  async cancelAll(transfers: Transfer[], signal: AbortSignal): Promise<Outcome[]> {
    const outcomes = await this.#lookUp(transfers, signal);
    const unwanted = new Set(pendingOf(outcomes).map(({ transfer }) => transfer.nonce));
    if (unwanted.size > 0) {
      await this.#proveAndCheckStore(signal).catch(unlessBehind); // a store that is behind may still cancel
      await this.#sendFillers(await this.#payer.inTurn(() => this.#signRivals(unwanted)), signal);
      await lookUp(this.#prover, outcomes, signal).catch(() => undefined); // what it cannot decide stays pending
    }
    await this.#prover.final.keep(
      outcomes.filter(({ status }) => reached(status)),
      signal,
    );
    await this.#withholdRejections(outcomes, signal);
    return outcomes;
  }

  async #lookUp(transfers: Transfer[], signal: AbortSignal): Promise<Outcome[]> {
    const outcomes = transfers.map((t) => this.#prover.newOutcome(t));
    const hole = await lookUp(this.#prover, outcomes, signal);
    if (hole) throw hole;
    return outcomes;
  }

  /** Returns fillers for all nonces up to the last of some. */
  async #signRivals(unwanted: Set<number>): Promise<Transfer[]> {
    await this.#review();
    const [end, earlier] = [[...unwanted].reduce((a, b) => Math.max(a, b)) + 1, [] as Transfer[]];
    for (let nonce = this.#payer.account.nonce; nonce < end; nonce++) {
      if (unwanted.has(nonce)) continue;
      demand(
        nonce < this.#end,
        `nothing was cancelled, since nonce ${nonce} comes first, and this wallet has signed nothing with it; cancel that transfer too`,
      );
      const t = this.#newest(nonce);
      if (t && !isFiller(t)) earlier.push(t);
    }
    if (earlier.length > 0) throw new EarlierOpenError(earlier);
    return this.#fillUpTo(end, unwanted);
  }

  /** Returns a stored filler for each unused nonce below `end`. It takes those that it has, unless they are unwanted. */
  async #fillUpTo(end: number, unwanted?: Set<number>): Promise<Transfer[]> {
    const [fillers, signed] = [[] as Transfer[], [] as Signed[]];
    for (let nonce = this.#payer.account.nonce; nonce < end; nonce++) {
      let transfer = this.#newest(nonce);
      if (!transfer || !isFiller(transfer) || transfer.fee < this.#payer.currency.minFee || unwanted?.has(nonce)) {
        transfer = await this.#filler(nonce);
        if (signed.push({ transfer }) % SIGNATURES_PER_TASK === 0) await sleep(0);
      }
      fillers.push(transfer);
    }
    await this.#save(signed);
    return fillers;
  }

  /** Sends nothing else, and returns the outcomes that are still pending when it ends. */
  async #sendFillers(fillers: Transfer[], signal: AbortSignal): Promise<Outcome[]> {
    const outcomes = fillers.map((t) => this.#prover.newOutcome(t));
    await this.#decide(outcomes, {}, signal, async (pending) => {
      if (!(await this.#payer.tryRefresh(0, signal))) return;
      await this.#payer.inTurn(() => this.#raiseFees(pending)).catch(() => undefined); // one that is not saved is not followed
      this.#followReplacements(pending);
    });
    return pendingOf(outcomes);
  }

  async #raiseFees(fillers: Outcome[]): Promise<void> {
    await this.#review();
    const [fee, signed] = [this.#payer.currency.minFee, [] as Signed[]];
    for (const { transfer: t } of fillers)
      if (t.nonce >= this.#payer.account.nonce && t.fee < fee && this.#allowsFee(t.nonce, fee))
        signed.push({ transfer: await this.#signAtFee(t, fee) });
    await this.#save(signed);
  }

  async missing({ first, end }: Nonces, signal: AbortSignal) {
    const read = await readMissing(this.#payer, { first, end }, signal);
    this.#listed = { first, end, roundsEnd: roundsEnd(read.missing) };
    return read;
  }

  /**
   * It first cancels whatever is still open, at a fee for each nonce: the store's own transfers, and those that were sent
   * together with the missing ones. One of those may be confirmed instead.
   */
  async reconcile(behind: Nonces, paid: Signed[], signal: AbortSignal): Promise<void> {
    const isBehind = await this.#proveAndCheckStore(signal).catch(unlessBehind);
    const earlier = await checkNamed(this.#payer, behind, paid);
    await checkWaitingOrders(this.#payer, paid, () => this.#readWithinReach(behind, signal));
    if (isBehind) await this.#closeRounds(behind.end, signal);
    const records = await this.#recordsFor(paid, earlier, signal);
    this.#checkNotSwitched();
    // The mark comes last: a save that is cut short leaves the store behind.
    await this.#payer.inTurn(async () =>
      this.#store.save([...records, { transfer: await this.#signMark(behind.end) }]),
    );
    await this.#tally.settle(behind.end);
  }

  /**
   * Uses up every nonce at which a ref could still be paid a second time: those of the rounds that the missing transfers
   * head, and those that the wallet signed before it knew that its store was behind.
   */
  async #closeRounds(end: number, signal: AbortSignal): Promise<void> {
    const first = Math.min(this.#tally.checked, end);
    let read = this.#listed; // a caller of `missing` has been told of any that cannot be read
    if (!read || read.first > first || read.end < end) {
      read = { first, end, roundsEnd: roundsEnd(await this.#readWithinReach({ first, end }, signal)) };
    }
    const fillers = await this.#payer.inTurn(async () => {
      await this.#review();
      const [upTo, { nonce, balance }, currency] = [
        Math.max(read.roundsEnd, this.#end),
        this.#payer.account,
        this.#payer.currency,
      ];
      if (BigInt(upTo - nonce) * currency.minFee > larger(balance - currency.reserve, 0n))
        throw new InsufficientFundsError(
          `lost payments may wait at ${upTo - nonce} nonces, and using up each costs ${currency.format(currency.minFee)}`,
        );
      return this.#fillUpTo(upTo);
    });
    if (fillers.length === 0) return;
    const pending = await this.#sendFillers(fillers, signal);
    if (pending.length > 0)
      throw new Error(
        `${pending.length} nonces at which a lost payment may wait are not used up yet (${pending[0]!.reason}); reconcile again`,
      );
    await this.#payer.refresh(0, signal);
  }

  async #readWithinReach(nonces: Nonces, signal: AbortSignal): Promise<Outcome[]> {
    return withinReach(await readMissing(this.#payer, nonces, signal));
  }

  /**
   * The records that the store needs for what was paid. A ref may have been signed again before the wallet could know
   * that its store was behind.
   */
  async #recordsFor(paid: Signed[], signed: (Transfer | undefined)[], signal: AbortSignal): Promise<Signed[]> {
    const [again, records] = [signed.filter((t) => t !== undefined), [] as Signed[]];
    const outcomes = (await this.#lookUp(again, signal)).values();
    for (const [i, { ref, transfer }] of paid.entries()) {
      const earlier = signed[i] && outcomes.next().value;
      if (!earlier) records.push({ ref, transfer });
      else if (earlier.status === "rejected") records.push({ ref: this.#payer.insteadOf(signed[i]!), transfer });
      else if (!equal(earlier.transfer.unsigned, transfer.unsigned))
        throw new RefReusedError(`the ref "${ref}" has transfer ${earlier.id}, which is ${earlier.status}`);
    }
    return records;
  }

  async checkStore(signal: AbortSignal): Promise<void> {
    this.#checkNotSwitched();
    if (this.#tallies && this.#payer.account.proof) await this.#tally.check(this.#payer.account.nonce, signal);
  }

  async #proveAndCheckStore(signal: AbortSignal): Promise<void> {
    await this.#payer.refresh(0, signal);
    await this.checkStore(signal);
  }

  /**
   * Leaves a rejected payment pending until the store is proven whole. Rejected would mean that it is safe to pay
   * again, and one of the missing transfers may have paid this very order.
   */
  async #withholdRejections(outcomes: Outcome[], signal: AbortSignal): Promise<void> {
    const rejected = outcomes.filter(({ status }) => status === "rejected");
    if (!this.#tallies || rejected.length === 0) return;
    await this.#proveAndCheckStore(signal).catch((error: Error) => {
      for (const o of rejected) {
        const fate = o.reason === "nonce_used" ? "another transfer has used its nonce, and" : "it has expired, but";
        [o.status, o.reason] = ["pending", `${fate} ${error.message}`];
      }
    });
  }

  /** Whether a nonce has a head, or is a gap that will get one. */
  #takesHead(nonce: number): boolean {
    return this.#tallies && nonce < this.#end && (this.#open.get(nonce)?.some(isHead) ?? true);
  }

  /** The nonces of the heads that still hold payments back. */
  #awaitedHeads(): number[] {
    const { checked } = this.#tally;
    if (this.#heads[0]! < checked) this.#heads = this.#heads.filter((nonce) => nonce >= checked);
    return this.#heads;
  }

  /**
   * Whether a free nonce is kept for the head of a round that cannot leave yet. Signing that head would close the round,
   * and each further round costs a block.
   */
  #isStillJoined(nonce: number): boolean {
    const heads = this.#awaitedHeads();
    return heads.length > 1 && nonce === heads.at(-1) && !this.#expired.has(nonce);
  }

  /**
   * Puts new payments above all that are open, so that they are confirmed in the order in which they were given. It gives
   * their first nonce, and their head's if that is to be signed now. Until it is, later calls join the round.
   */
  #placeFor(fresh: Payment[]): { first: number; head?: number } {
    const isAlone = fresh.length === 1 && this.#end <= this.#tally.checked;
    if (!this.#tallies || isAlone || !fresh.some(({ ref }) => ref)) return { first: this.#end };
    const heads = this.#awaitedHeads();
    const last = heads.at(-1) ?? -1;
    const joins = last >= this.#payer.account.nonce && !this.#open.has(last);
    const [first, head] = joins ? [this.#end, last] : [this.#end + 1, this.#end];
    // To a later wallet with an older proof, an expired transfer would hide that its nonce waits for a head.
    return (heads[0] ?? head) === head || this.#expired.has(head) ? { first, head } : { first };
  }

  /** It costs the round's first payment. Otherwise nothing on the chain would say how far the round reaches. */
  async #replaceHead(nonce: number): Promise<boolean> {
    await this.#review();
    if (this.#end <= nonce + 1 || nonce < this.#payer.account.nonce) return false;
    if (!this.#takesHead(nonce)) await this.#save([{ transfer: await this.#filler(nonce, this.#end) }]);
    this.#reviewed = false;
    await this.#review();
    return true;
  }

  /** The nonce below which payments may leave. */
  #sendable(): number {
    if (!this.#tallies) return Infinity;
    const end = Math.max(this.#tally.checked + 1, this.#payer.account.nonce); // a transfer whose nonce is used can do no harm
    if (!this.#payer.account.proof || !this.#loaded) return end;
    return Math.max(this.#payer.account.nonce, this.#awaitedHeads()[0] ?? Infinity);
  }

  /** Decides a call's transfers, which are in the order of their nonces, a round at a time. */
  async #deliver(all: Outcome[], { onProgress }: SendOptions, since: number, signal: AbortSignal): Promise<void> {
    let rest = all;
    try {
      if (this.#tallies) await this.#tally.resume();
      while (rest.length > 0) {
        // A call whose payments were all signed before has not read the account, and would send one in each block.
        if (!this.#loaded && rest.at(-1)!.transfer.nonce >= this.#sendable()) {
          if (this.#payer.account.proof || (await this.#payer.tryRefresh(0, signal)))
            await this.#payer.inTurn(() => this.#review());
        }
        const [count, before] = [await this.#awaitRound(rest, since, signal), all.length - rest.length];
        if (this.#leftOver) await this.#unblock(signal);
        const options = { onProgress: (decided: number) => onProgress?.(before + decided, all.length) };
        await this.#decide(rest.slice(0, count), options, signal, (pending) => this.#whenStuck(pending, signal), since);
        rest = pendingOf(rest.slice(count));
      }
    } catch (error) {
      for (const o of pendingOf(rest)) o.reason = `it waits for an earlier nonce: ${error}`;
    }
    // The next payment sends these at once, since its deadline may come before it finds itself stuck.
    if (pendingOf(all).length > 0) [this.#abandonedEnd, this.#leftOver] = [this.#end, true];
  }

  /** Sends transfers until each is decided, and tallies them. */
  async #decide(outcomes: Outcome[], options: SendOptions, signal: AbortSignal, stuck: Stuck, since?: number) {
    for (const { transfer } of outcomes) this.#pursued.set(transfer.nonce, transfer);
    await decideAll(this.#prover, outcomes, options, signal, { stuck }, since);
    for (const { transfer } of outcomes) this.#pursued.delete(transfer.nonce);
    const saving = this.#tally.note(outcomes, this.#pursued.size === 0);
    this.#onTallied();
    await saving;
  }

  /** Waits until the first of some transfers may leave or has expired, and returns how many may leave. */
  async #awaitRound(held: Outcome[], since: number, signal: AbortSignal): Promise<number> {
    const first = held[0]!.transfer;
    const hasExpired = (t: Transfer) =>
      this.#payer.account.proof !== undefined && t.expiredAt(this.#payer.account.height + 1);
    const isOver = () => first.nonce < this.#sendable() || hasExpired(first);
    while (!isOver()) {
      signal.throwIfAborted();
      await this.#leading.workOrWait(() => this.#passHead(first.nonce, since, signal), isOver, signal);
      this.#followReplacements(held);
    }
    const end = this.#sendable();
    const kept = held.filter(({ transfer }) => transfer.nonce >= end);
    for (const o of kept) if (hasExpired(o.transfer)) reject(o, "expired");
    return held.length - kept.length;
  }

  /** Takes a step towards accounting for every nonce up to the first head that holds a nonce back. */
  async #passHead(held: number, since: number, signal: AbortSignal): Promise<void> {
    if (!this.#payer.account.proof) return this.#payer.refresh(0, signal, true); // which may show that the nonce is used
    await this.checkStore(signal);
    await this.#payer.inTurn(() => this.#review());
    const nonce = this.#awaitedHeads()[0];
    if (nonce === undefined || held < this.#sendable()) return;
    const head = await this.#payer.inTurn(() => this.#headAt(nonce)).catch(unlessItMayPass);
    if (head && !(await this.#sendHead(head, since, signal))) return;
    if (this.#tally.firstDoubtful(nonce + 1) <= nonce) await this.#proveAndCheckStore(signal);
    if (nonce < this.#tally.checked) return;
    // Other calls may be about to account for the nonces below.
    const tallied = new Promise<void>((resolve) => (this.#onTallied = resolve));
    await within({ signal, timeoutMs: this.#prover.gateways.patienceMs }, (s) => unlessAborted(tallied, s));
  }

  /** Returns a nonce's head, which it signs if need be, unless the nonce is known to be used. */
  async #headAt(nonce: number): Promise<Transfer | undefined> {
    await this.#review();
    if (nonce < this.#payer.account.nonce || this.#tally.isAccountedFor(nonce) || !this.#takesHead(nonce))
      return undefined;
    if (this.#expired.has(nonce)) this.#leftOver = true; // so that all gaps are filled together
    if (!this.#open.has(nonce)) await this.#save([{ transfer: await this.#filler(nonce) }]);
    return this.#newest(nonce);
  }

  /** Whether a head was decided. It gives up when another transfer expires, since a call may be waiting to hear of that. */
  async #sendHead(head: Transfer, since: number, signal: AbortSignal): Promise<boolean> {
    const [outcome, before] = [this.#prover.newOutcome(head), this.#expired.size];
    const sending = new Watchdog(signal, Infinity);
    const stuck = async (pending: Outcome[]) => {
      await this.#whenStuck(pending, signal);
      if (this.#expired.size > before) sending.close();
    };
    try {
      if (this.#leftOver) await stuck([outcome]);
      await this.#decide([outcome], {}, sending.signal, stuck, since);
      if (outcome.status !== "pending" || (sending.signal.aborted && !signal.aborted))
        return outcome.status !== "pending";
      throw new Error(`the head of its round is pending (${outcome.reason ?? "it has not been sent"})`);
    } finally {
      sending.close();
    }
  }

  /** Returns each payment's transfer, which is in the store by then. */
  async #sign(payments: Payment[], recalled: Set<number>, signal: AbortSignal): Promise<Transfer[]> {
    if (!this.#payer.hasStore && !this.#payer.sharesKey && payments.some(({ ref }) => ref)) {
      await this.#payer.refreshToSign(0, true, signal); // the network may have switched
      throw new NoStoreError(
        "a wallet with no store would pay a ref again after a restart; give it a store, or leave the ref out",
      );
    }
    // If every payment was signed before, no gateway is needed here, so a retry ends pending at worst.
    const earlier = await this.#payer.inTurn(() => this.#payer.recall(payments));
    if (earlier.some((transfer) => transfer?.ref)) throw new SwitchedError(); // the command line has noted it
    for (const transfer of earlier) if (transfer) recalled.add(transfer.nonce);
    if (earlier.every((transfer) => transfer !== undefined)) return earlier;
    for (const p of payments.filter((_, i) => !earlier[i])) {
      checkNew(this.#payer.sender.account, p);
      if (equal(parseAddress(p.to), this.#payer.sender.account) && isHeadMemo(memoBytes(p)))
        throw new InvalidPaymentError(
          `in a payment to itself, a memo that begins with "round to " is the wallet's own`,
        );
    }
    await this.#prover.verifier.knownSigners(); // it throws if no outcome could be proven
    const signFromAccount = async (remembered: boolean, awaitTurn: () => Promise<void>) => {
      await this.checkStore(signal);
      const isNew = (i: number) => !earlier[i];
      this.#payer.checkPricesProven(payments.filter((_, i) => isNew(i)));
      const payable = await this.#payer.receivers.check(payments, isNew, this.#payer.currency, signal);
      const checked = await checkHolds(this.#prover, payable, isNew, signal);
      await this.#findBlockingHolds(signal);
      await awaitTurn();
      return this.#payer.inTurn(async () => {
        await this.#saveAgain(payments);
        await this.#review();
        // Again, since an overlapping call may have signed for the same refs.
        return this.#signMissing(checked, await this.#payer.recall(payments), remembered);
      });
    };
    return this.#line.join(this.#prover.gateways.patienceMs, signal, (awaitTurn) =>
      this.#payer.fromProof(signal, (remembered) => signFromAccount(remembered, awaitTurn)),
    );
  }

  /** Whether a nonce's transfer may be signed again at a fee. */
  #allowsFee(nonce: number, fee: bigint): boolean {
    return this.#payer.maxFee === undefined
      ? this.#unpriced.has(nonce) && this.#payer.pricesProven
      : fee <= this.#payer.maxFee;
  }

  /**
   * Signs the new payments in their place. It signs nothing that the balance does not cover, since
   * that would hold up every later nonce, and go through whenever funds came.
   */
  async #signMissing(
    payments: Payment[],
    transfers: (Transfer | undefined)[],
    remembered: boolean,
  ): Promise<Transfer[]> {
    const currency = this.#payer.currency;
    const fresh = payments.filter((_, i) => !transfers[i]);
    if (fresh.length === 0) return transfers as Transfer[];
    this.#checkNotBlocked();
    const { first, head } = this.#placeFor(fresh);
    // Each free nonce below the payments takes a filler, whose fee they would otherwise lack.
    const gaps = BigInt(first - this.#payer.account.nonce - this.#open.size);
    let [cost, nonce] = [gaps * currency.minFee, first];
    if (gaps > 0n && !fresh.some(({ amount }) => amount > 0)) cost++; // a filler's 1 comes back, but must be there
    this.#payer.checkFunds(cost + this.#payer.checkTerms(payments, (i) => !transfers[i]), this.#funds);
    const [places, bodies] = [[] as number[], [] as Body[]];
    for (const [i, p] of signingOrder(payments, openingAmount(currency))) {
      if (transfers[i]) continue;
      while (this.#open.has(nonce)) nonce++;
      this.#checkMaySign(nonce, remembered);
      if (remembered && !p.fee) this.#unpriced.add(nonce);
      else this.#unpriced.delete(nonce);
      places.push(i);
      bodies.push({
        ...p,
        fee: this.#payer.feeFor(p),
        validUntil: this.#lastHeight(p, nonce),
        nonce: nonce++,
      });
    }
    const records: Signed[] = [];
    while (records.length < bodies.length) {
      if (records.length > 0) await sleep(0);
      const some = bodies.slice(records.length, records.length + SIGNATURES_PER_TASK);
      const unsigned = newTags(some.length).map((tag, i) => bodyOf(this.#payer.sender.account, { ...some[i]!, tag }));
      for (const transfer of await signAll(this.#payer.sender, unsigned)) {
        const i = places[records.length]!;
        records.push({ ref: payments[i]!.ref, transfer: (transfers[i] = transfer) });
      }
    }
    if (head !== undefined) records.push({ transfer: await this.#filler(head, nonce) });
    if (first > this.#end) this.#heads.push(first - 1); // if the save fails, the next review sets this right
    await this.#save(records);
    return transfers as Transfer[];
  }

  #checkNotBlocked(): void {
    for (const nonce of this.#underpriced) {
      const [t, currency] = [this.#newest(nonce)!, this.#payer.currency];
      const fee = this.#leastFeeOf(t, currency);
      if (t.fee < fee && !this.#allowsFee(nonce, fee))
        throw new BlockedError(
          `an earlier payment holds up all later ones: ${t.id(this.#prover.genesis.chainId)} pays a fee of ${currency.format(t.fee)}, and the least is now ${currency.format(fee)}; set a maxFee that covers it, or cancel that payment`,
        );
    }
  }

  #lastHeight(p: Payment, nonce: number) {
    const { nonce: first } = this.#payer.account;
    const usualMs = usualLifeMs(p, this.#payer.currency, nonce - first);
    return lastHeightOf(p, usualMs, this.#payer.startAt());
  }

  /**
   * An old proof may hide transfers that the store lacks. They would have used the first nonce that is not accounted
   * for, so an order that takes that one cannot be paid twice. A later one may be free.
   */
  #checkMaySign(nonce: number, remembered: boolean): void {
    const isInDoubt = remembered && this.#payer.isInDoubt;
    if (!this.#tallies || (this.#tally.rulesOutRestore() && !isInDoubt) || this.#tally.reaches(nonce)) return;
    throw new OutdatedError(
      "the chain has stopped, the gateway lies, or this machine's clock is ahead; until it has a recent proof the wallet signs only one payment at a time, since its store may lack later ones",
    );
  }

  /** Brings the open transfers up to date. A nonce is freed only by proof that its transfer expired. */
  async #review(): Promise<void> {
    if (this.#loaded && this.#reviewed) return;
    const { nonce: next, height, balance } = this.#payer.account;
    if (!this.#loaded) {
      // It reads from below any checkpoint, which would pass the check of a store that is another wallet's.
      const read = await this.#store.since(next > 0 && this.#tally.checked >= next ? next - 1 : next);
      this.#payer.checkOwn(read);
      const stored = read.filter(({ nonce }) => nonce >= next);
      for (const transfer of stored) this.#hold(transfer);
      [this.#loaded, this.#leftOver, this.#abandonedEnd] = [true, stored.length > 0, this.#end];
      if (!this.#heads.includes(next - 1)) this.#heads.push(next - 1); // any used nonce may have been a head's
    }
    const unchecked = Math.max(next, this.#tally.checked);
    [this.#funds, this.#end, this.#reviewed] = [balance - this.#payer.currency.reserve, unchecked, true];
    for (const [nonce, rivals] of this.#open) {
      const live = rivals.filter((transfer) => nonce >= next && !transfer.expiredAt(height + 1));
      this.#funds -= dearest(live);
      if (live.length > 0) {
        this.#open.set(nonce, live);
        this.#end = Math.max(this.#end, nonce + 1);
      } else {
        for (const byNonce of [this.#open, this.#unpriced]) byNonce.delete(nonce);
        this.#expired.add(nonce);
      }
    }
    for (const nonce of this.#expired) if (nonce < next) this.#expired.delete(nonce);
    this.#heads = this.#heads.filter((nonce) => nonce < next);
    this.#underpriced = [];
    for (let [nonce, currency] = [unchecked, this.#payer.currency]; nonce < this.#end; nonce++) {
      const t = this.#newest(nonce);
      if (this.#takesHead(nonce)) this.#heads.push(nonce);
      else if (t && t.fee < this.#leastFeeOf(t, currency) && !isHead(t)) this.#underpriced.push(nonce);
    }
  }

  /** The last of a nonce's open transfers, which is the one that the wallet sends again. */
  #newest(nonce: number): Transfer | undefined {
    return this.#open.get(nonce)?.at(-1);
  }

  #hold(transfer: Transfer): void {
    const rivals = this.#open.get(transfer.nonce) ?? [];
    if (rivals.some((held) => equal(held.bytes, transfer.bytes))) return;
    this.#funds -= larger(transfer.cost - dearest(rivals), 0n);
    addTo(this.#open, transfer.nonce, transfer);
    this.#end = Math.max(this.#end, transfer.nonce + 1);
  }

  /** Must succeed before a transfer may leave. */
  async #save(records: Signed[]): Promise<void> {
    if (records.length === 0) return;
    this.#checkNotSwitched();
    try {
      await this.#store.save(records);
    } catch (cause) {
      this.#loaded = false; // it may have kept some, whose nonces are then taken
      for (const record of records) if (record.ref && !this.#setAside.has(record.ref)) this.#unsaved.add(record);
      const advice = "the payment may have been stored, and may yet be made, so try again only with the same ref";
      throw new MayBeStoredError(`${advice}: ${cause}`, { cause });
    }
    for (const { transfer } of records) {
      this.#payer.signedHere.add(transfer);
      this.#hold(transfer);
    }
  }

  /**
   * Repeats the saves that failed. The store may never take one, so other orders go on once it has taken a filler for
   * that nonce. The record is then saved again only if its ref is ordered.
   */
  async #saveAgain(payments: Payment[]): Promise<void> {
    for (const record of this.#unsaved) {
      try {
        await this.#saveIfMissing(record);
      } catch (error) {
        if (!(error instanceof MayBeStoredError) || payments.some(({ ref }) => ref === record.ref)) throw error;
        await this.#save([{ transfer: await this.#filler(record.transfer.nonce) }]);
        this.#setAside.set(record.ref!, record);
      }
      this.#unsaved.delete(record);
    }
    for (const { ref } of payments) {
      const record = this.#setAside.get(ref!);
      if (record) await this.#saveIfMissing(record);
      this.#setAside.delete(ref!);
    }
  }

  async #saveIfMissing(record: Signed): Promise<void> {
    this.#loaded = false; // so that it counts as left over, and is sent
    if (!(await this.#store.find(record.ref!))) await this.#save([record]);
  }

  /** Uses up a nonce and moves no money, but for the least fee. It is the head of the nonces below `end`, unless that is 0. */
  async #filler(nonce: number, end = this.#takesHead(nonce) ? this.#end : 0): Promise<Transfer> {
    this.#payer.checkControl({}); // while the account is frozen, its next nonce is the seizer's to use
    this.#payer.checkPricesProven([{ to: this.#payer.address, amount: 1n }]);
    const memo = end > 0 ? headMemo(end) : undefined;
    return this.#signTerms({
      to: this.#payer.address,
      amount: 1n,
      fee: this.#payer.feeFor(),
      nonce,
      memo,
      tag: newTag(),
    });
  }

  async #whenStuck(pending: Outcome[], signal: AbortSignal): Promise<void> {
    await this.#unblock(signal);
    this.#prover.verifier.checkRunning();
    this.#followReplacements(pending);
  }

  /** Turns each outcome to the dearest transfer that was signed for its payment. */
  #followReplacements(pending: Outcome[]): void {
    for (const outcome of pending) {
      for (const t of this.#open.get(outcome.transfer.nonce) ?? []) {
        if (t.fee > outcome.transfer.fee && t.isSamePayment(outcome.transfer)) {
          Object.assign(outcome, this.#prover.newOutcome(t), { reason: undefined });
        }
      }
    }
  }

  /** Sends what a payment may be queued behind: earlier transfers that nobody waits for, and that a gateway may have lost. */
  async #unblock(signal: AbortSignal): Promise<void> {
    if (this.#unblocking) return;
    [this.#unblocking, this.#leftOver] = [true, false];
    try {
      const isCurrent = await this.#payer.tryRefresh(0, signal);
      if (!isCurrent && !this.#payer.mayRemember(signal)) return;
      const unpayable = new Set(isCurrent ? await this.#findUnpayable(signal).catch(() => []) : []);
      await this.#findFirstHolds(signal);
      const open = await this.#payer.inTurn(() => this.#review().then(() => this.#queue(unpayable, isCurrent)));
      const end = this.#sendable();
      const isHeld = (t: Transfer) => t.nonce >= end && !isHead(t);
      this.#leftOver = open.some((t) => isHeld(t) && t.nonce < this.#abandonedEnd); // to be sent with the next head
      const transfers = open.filter((t) => !isHeld(t) && this.#pursued.get(t.nonce)?.hex !== t.hex);
      const posting = { transfers, since: -Infinity, wait: false, misses: 0 };
      if (transfers.length > 0) await this.#prover.routes.using(transfers, (route) => route.post(posting, signal));
    } catch {
      // This costs only time: a payment that is still stuck calls it again.
    } finally {
      this.#unblocking = false;
    }
  }

  /**
   * The nonces of the open transfers whose receivers cannot take them, if later ones wait. It asks about the others only
   * once it has found the first to be unpayable.
   */
  async #findUnpayable(signal: AbortSignal): Promise<number[]> {
    await this.#payer.inTurn(() => this.#review());
    const open: Transfer[] = [];
    for (let nonce = this.#payer.account.nonce; nonce + 1 < this.#end && open.length < MAX_BATCH; nonce++) {
      const t = this.#newest(nonce);
      if (t && !equal(t.toKey, t.fromKey)) open.push(t);
    }
    const among = (some: Transfer[]) =>
      this.#payer.receivers.unpayableAmong(some, this.#payer.currency, this.#payer.settings.ruleVersion > 1, signal);
    return (await among(open.slice(0, 1))).length > 0 ? among(open) : [];
  }

  #leastFeeOf({ kind, nonce }: Pick<Terms, "kind"> & { nonce: number }, currency: Currency): bigint {
    return leastFee({ kind, isFirstHold: this.#firstHolds.nonces.has(nonce) }, currency);
  }

  /**
   * Lets #checkNotBlocked know the first holds. Only other prices can make one's fee too low, so it asks once for each of
   * the settings, and then only about holds that would have a payment refused.
   */
  async #findBlockingHolds(signal: AbortSignal): Promise<void> {
    if (this.#firstHolds.under === this.#payer.settings && this.#firstHolds.nonces.size === 0) return;
    const timeoutMs = 3 * this.#prover.gateways.patienceMs; // an outage must not keep the wallet from signing
    await within({ signal, timeoutMs }, (s) => this.#findFirstHolds(s));
  }

  /** Learns which open holds must pay a first hold's fee and do not. If it fails, the pockets are read again later. */
  async #findFirstHolds(signal: AbortSignal): Promise<void> {
    try {
      await this.#payer.inTurn(() => this.#review());
      const holds = [...this.#open.values()].map((rivals) => rivals.at(-1)!).filter(({ kind }) => kind === "hold");
      const [under, fee] = [this.#payer.settings, leastFee({ kind: "hold", isFirstHold: true }, this.#payer.currency)];
      this.#firstHolds = { nonces: await firstHolds(this.#prover, holds, fee, signal), under };
      const reviewAgain = () => ((this.#reviewed = false), this.#review());
      if (this.#firstHolds.nonces.size > 0) await this.#payer.inTurn(reviewAgain);
    } catch {
      this.#firstHolds = { nonces: new Set() };
    }
  }

  /**
   * Returns the first batch of open transfers, having filled the gaps that expired ones left, cancelled the
   * unpayable, and replaced those whose fee has become too low.
   */
  async #queue(unpayable: Set<number>, isCurrent: boolean): Promise<Transfer[]> {
    const [queue, signed] = [[] as Transfer[], [] as Signed[]];
    const last = [...this.#open.keys()].reduce((a, b) => Math.max(a, b), -1);
    let funds = this.#funds;
    for (let nonce = this.#payer.account.nonce; nonce <= last && queue.length < MAX_BATCH; nonce++) {
      const [held, next] = [unpayable.has(nonce) ? undefined : this.#newest(nonce), this.#newest(nonce + 1)];
      if (held && next && isHead(held) && (this.#unpriced.has(next.nonce) || next.fee >= this.#payer.currency.minFee))
        this.#unpriced.add(nonce); // a head must not hold up a payment that could go
      const fee = this.#leastFeeOf({ kind: held?.kind, nonce }, this.#payer.currency);
      let transfer = held;
      if (!held) {
        if (this.#isStillJoined(nonce)) break;
        transfer = await this.#filler(nonce).catch(unlessItMayPass);
        if (!transfer) break; // all that follows waits for this nonce
      } else if (held.fee < fee && this.#allowsFee(nonce, fee) && fee - held.fee <= funds) {
        transfer = await this.#signAtFee(held, fee);
        funds -= fee - held.fee;
      }
      queue.push(transfer!);
      if (isCurrent) this.#unpriced.delete(nonce);
      if (transfer !== held && signed.push({ transfer: transfer! }) % SIGNATURES_PER_TASK === 0) await sleep(0);
    }
    await this.#save(signed);
    return queue;
  }
}

/**
 * Puts last each payment below the reserve whose receiver an earlier one may open, and each later hold in a new pocket.
 * Gateways refuse it until the earlier one is confirmed, so in its own place each would hold up all the rest for a whole wait.
 */
function signingOrder(payments: (Payment & Priced)[], reserve: bigint): [number, Payment][] {
  const [first, last, opened] = [[] as [number, Payment][], [] as [number, Payment][], new Set<string>()];
  for (const [i, p] of payments.entries()) {
    const opens = p.kind === "hold" ? p.isFirstHold : p.amount >= reserve;
    if (opens) opened.add(p.to);
    (!opens && opened.has(p.to) ? last : first).push([i, p]);
  }
  return first.concat(last);
}
