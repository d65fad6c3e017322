// What to do next for one payment, from when it is given to the wallet until it is decided.

import { endsBy, type Expiry, NEVER } from "../expiry.js";
import { type Checkpoint, ORIGIN } from "./book.js";
import { type Decided, type Evidence, judge, type Naming, type Use } from "./verdict.js";

/**
 * How far a claim may lag behind the account when it is signed. The shortest window of a full network is three times as
 * long, and a claim that lapses all the same costs only a signature.
 */
const CLAIM_LIFE_MS = 20_000;

/** In the memo of a close, this is followed by the id of the transfer with which an earlier release paid the ref. */
export const PAID_EARLIER = "paid";

/** The transfer that an earlier release's store has for an order's ref, if that is not confirmed. */
export interface Old {
  validUntil?: number | bigint;
  fate:
    | "open" // it may yet be confirmed, or the fence has ended it; nobody has been told that its ref is rejected
    | "displaced" // it has lost its nonce to a transfer with no ref, so its ref may have been reported as rejected
    | "unknown"; // its nonce is used, by a transfer that cannot be read
}

/** All that varies between the transfers of one order. */
export interface Draft {
  since: number;
  nonce: number;
  fee: bigint;
  /** The memo, if the transfer is a close and not the payment. */
  close: string;
}

/** What the wallet knows when it asks for an order's next step. */
export interface View {
  nowMs: number;
  /** The newest that is proven. */
  account: Checkpoint;
  /** As for `extend`. */
  earlier: boolean;
  /** Of this order's payment. */
  leastFee: bigint;
  closeFee: bigint;
  feeLimit?: bigint;
  /** Those fees are from a recent proof. */
  pricesProven: boolean;
  /** Another order has a transfer out for the account's exact nonce. */
  nonceTaken: boolean;
  /** The wallet has just tried to take the step `follow`. It is not asked for another. */
  followed: boolean;
}

/** Why an order sends nothing for now. */
export type Obstacle =
  | "nonce" // one transfer at a time may have the account's exact nonce
  | "fee" // a close would cost more than the caller has allowed
  | "old"; // an earlier release's transfer may have paid it

export type Step =
  | { do: "sign" | "send"; draft: Draft } // sign the draft and send it, or send the last transfer again
  | { do: "follow" } // prove the account, read what it has sent since `clear`, and call `used` or `cleared`
  | { do: "wait"; reason: Obstacle }
  | Decided;

/** What a later call asks of an order that it finds open. A field that it leaves out is 0 or empty. */
export interface Retry {
  closing: string;
  expiry: Expiry;
  closeAtMs: number;
  fee: bigint;
}

/** Takes 0 for never. */
const earlierOf = <T extends number | bigint>(a: T, b: T) => (!a || (b && b < a) ? b : a);

const isSame = (a: Draft, b: Draft) =>
  a.since === b.since && a.nonce === b.nonce && a.fee === b.fee && a.close === b.close;

export class OrderState {
  naming: Naming;
  /** No transfer up to this has the ref. Every claim is made from it. */
  clear = ORIGIN;
  old?: Old;
  expiry: Expiry = NEVER;
  /** When to stop waiting for the payment, by the wallet's own clock, or 0 for never. */
  closeAtMs = 0;
  fee = 0n;
  /**
   * The height of the proof from which the wallet remembered the least fee, if the caller gave no fee. Had the wallet
   * asked first it would have paid the fee in force, so it may still do that once.
   */
  guessedAt = 0;
  /** The memo of the close to send in place of the payment. */
  closing = "";
  /** The last transfer that was signed. */
  signed?: Draft;
  /** For how many more of the account's exact nonces the payment is signed, before it makes the usual claim. */
  exactTries = 0;

  /** Nobody has asked for the close. */
  private isOwnClose = false;
  /** A gateway says that `signed` can never be confirmed, and nobody has looked yet. */
  private isDoubted = false;
  /** It said so, and `signed` should make way for a newer claim. */
  private isStale = false;
  private end?: Decided;

  constructor(naming: Naming) {
    this.naming = naming;
  }

  /** Takes proof that the ref is used. The first proof stands. */
  used(use: Use): void {
    this.endBy({ refUser: use });
  }

  private endBy(evidence: Evidence): void {
    const verdict = judge({ naming: this.naming }, evidence);
    if (verdict.do !== "wait") this.end ??= verdict;
  }

  /** `clear`, moved up to the account if nothing can have used the ref meanwhile. */
  private clearBy({ account }: View): Checkpoint {
    const isUnborn = this.naming === "unnamed" && !this.signed;
    return (account.nonce === this.clear.nonce || isUnborn) && account.height > this.clear.height
      ? account
      : this.clear;
  }

  /** What the order's checkpoint proves of its payment. */
  evidence(view: View): Evidence {
    return endsBy(this.expiry, this.clearBy(view)) ? { ends: "expired", isWhole: true } : {};
  }

  /** Takes proof that no transfer up to a checkpoint has the ref. */
  cleared(to: Checkpoint): void {
    this.isDoubted = false;
    if (to.height < this.clear.height) return;
    if (this.exactTries > 0 && this.signed?.nonce === this.clear.nonce && to.nonce > this.clear.nonce)
      this.exactTries--;
    this.clear = to;
  }

  /** Takes the code with which a gateway has refused the last transfer. */
  heard(code: string): void {
    if (["ref_used", "lapsed", "expired", "nonce_used"].includes(code)) this.isDoubted = this.isStale = true;
  }

  /** Has the next draft signed, even if it is the last one. The transfer that is out may still be confirmed. */
  forget(): void {
    this.signed = { ...this.signed!, fee: -1n }; // no draft is like that one
  }

  /** Has the order race its payment with a close. The first reason stands. */
  cancel(reason: string): void {
    [this.closing, this.isOwnClose] = [this.closing || reason, false];
  }

  /** Heeds a retry. The earlier of each end stands, and a fee that is named replaces the order's. */
  join({ closing, expiry, closeAtMs, fee }: Retry): void {
    if (closing) this.cancel(closing);
    if (fee) [this.fee, this.guessedAt] = [fee, 0];
    this.closeAtMs = earlierOf(this.closeAtMs, closeAtMs);
    const validUntil = earlierOf(this.expiry.validUntil, expiry.validUntil);
    const deadlineMs = earlierOf(this.expiry.deadlineMs, expiry.deadlineMs);
    const isSooner = BigInt(validUntil) !== BigInt(this.expiry.validUntil) || deadlineMs !== this.expiry.deadlineMs;
    if (isSooner && this.signed && !this.signed.close) this.forget();
    this.expiry = { validUntil, deadlineMs };
  }

  /** Whether it will send its payment no more. */
  isOver(view: View): boolean {
    return !!(this.closing || this.whyGiveUp(view));
  }

  /**
   * Whether no block can take its last transfer, because that has expired or its nonce is used. One that has only lost a try at the
   * exact nonce does not count, since it stands for a transfer with the usual claim.
   */
  hasLapsed(view: View): boolean {
    return (
      !!this.evidence(view).ends ||
      (this.exactTries === 0 && this.signed?.since === 0 && this.signed.nonce < this.clear.nonce)
    );
  }

  /** The step that `next` would give. */
  peek(view: View): Step {
    return Object.assign(new OrderState(this.naming), this).next(view);
  }

  /** After the step `sign` it takes the draft for signed. */
  next(view: View): Step {
    this.clear = this.clearBy(view);
    this.endBy(this.evidence(view));
    if (this.end) return this.end;
    if (!view.followed && this.mustFollow(view)) return { do: "follow" };
    if (this.old?.fate === "unknown") return { do: "wait", reason: "old" };
    if (!this.closing && (this.closing = this.whyGiveUp(view))) this.isOwnClose = true;
    const draft = this.draft(view);
    if (draft.close && draft.fee > this.mostCloseFee(view)) return { do: "wait", reason: "fee" };
    if (draft.since === 0 && view.nonceTaken) return { do: "wait", reason: "nonce" };
    if (this.signed && isSame(this.signed, draft)) return { do: "send", draft };
    [this.signed, this.isStale] = [draft, false];
    if (draft.since > 0) this.exactTries = 0; // this transfer would outlive a later one that lost its nonce
    return { do: "sign", draft };
  }

  /** Whether an earlier release may have signed a transfer for the ref that could still be confirmed. */
  private needsFence({ earlier }: View): boolean {
    return earlier && this.naming === "named" && !this.clear.fenced;
  }

  /**
   * Whether the last transfer has an exact nonce that `clear` has not reached, as one that was signed early may. No other may
   * be signed meanwhile. If that were confirmed and forgotten first, this one could still be confirmed too.
   */
  private get isAhead(): boolean {
    return this.signed?.since === 0 && this.signed.nonce > this.clear.nonce;
  }

  private mustFollow(view: View): boolean {
    if (this.isDoubted) return true;
    if (view.account.height <= this.clear.height) return false;
    if (this.exactTries > 0 && view.account.nonce > this.clear.nonce) return true;
    if (this.isAhead || this.needsFence(view) || (this.naming === "unnamed" && endsBy(this.expiry, view.account)))
      return true;
    return this.naming === "named" && !this.signed && view.account.timeMs > this.clear.timeMs + CLAIM_LIFE_MS;
  }

  /**
   * The memo of a close for a payment that has had its time, or else nothing. Another machine may order a named ref with a later deadline, so only a
   * close can prove that it is never paid. A close also ends the wait while the chain's dates stand still.
   */
  private whyGiveUp({ account, nowMs }: View): string {
    if (this.old?.fate === "displaced") return "nonce_used";
    if (this.old?.validUntil && this.old.validUntil <= this.clear.height) return "expired";
    return endsBy(this.expiry, account) || (this.closeAtMs > 0 && nowMs >= this.closeAtMs) ? "expired" : "";
  }

  /**
   * The limit, if there is one. Otherwise whoever asks for a close agrees to the fee in force, and a close that nobody has asked
   * for costs no more than the payment would have.
   */
  private mostCloseFee({ feeLimit }: View): bigint | number {
    return feeLimit ?? (this.isOwnClose ? this.fee : Infinity);
  }

  /** The transfer that should be out now. It keeps the last one's claim for as long as that may be good. */
  private draft(view: View): Draft {
    const { clear, closing: close, signed: last } = this;
    if (this.isAhead) return last!;
    this.updateFee(view);
    const fee = close ? view.closeFee : this.fee;
    // A hole in history may keep `clear` behind the account.
    const triesExact = this.exactTries > 0 && !close && view.account.nonce <= clear.nonce;
    // With 0, only one transfer can have this nonce. If it is this one, its fence ends all that earlier releases signed.
    const since = this.needsFence(view) || triesExact ? 0 : clear.height;
    const isLike = last?.fee === fee && last.close === close && (this.exactTries === 0 || since === 0);
    if (isLike && !this.isStale && (last.since > 0 || last.nonce === clear.nonce)) return last;
    return { since, nonce: clear.nonce, fee, close };
  }

  /** Follows the prices: both ways, once, for a fee that was remembered, and otherwise upwards within a limit. */
  private updateFee({ pricesProven, account, leastFee, feeLimit }: View): void {
    const isCorrected = this.guessedAt !== 0 && pricesProven && account.height > this.guessedAt;
    if (isCorrected) this.guessedAt = 0;
    const mustRise = feeLimit !== undefined && leastFee > this.fee;
    if ((isCorrected || mustRise) && leastFee <= (feeLimit ?? leastFee)) this.fee = leastFee;
    if (feeLimit !== undefined && this.fee > feeLimit) this.fee = feeLimit;
  }
}
