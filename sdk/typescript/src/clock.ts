// A wallet's clocks. The monotonic one stands still while a device sleeps, and the wall clock may be wrong.

import { dateOf, type Reading, yieldsTo } from "./once/reading.js";

/** A moment, by both. */
export interface Instant {
  monotonicMs: number;
  wallMs: number;
}

export const instant = (): Instant => ({ monotonicMs: performance.now(), wallMs: Date.now() });

/** Goes by whichever clock has run further. */
function msBetween(from: Instant, to: Instant): number {
  const [monotonic, wall] = [to.monotonicMs - from.monotonicMs, to.wallMs - from.wallMs];
  return monotonic < 0 ? Math.min(monotonic, wall) : Math.max(monotonic, wall);
}

export class Clock {
  readonly #madeAt = instant();
  readonly #slackMs: number;
  /** The chain had reached this date by this time. */
  #dated?: { dateMs: number; at: Instant };
  #isSure = false;

  /** Takes how old the newest block may be while all is well. */
  constructor(slackMs: number) {
    this.#slackMs = slackMs;
  }

  /** The wallet's own time, which nobody can set back. It is never 0. */
  ownMs(at = instant()): number {
    return Math.max(msBetween(this.#madeAt, at), 0) + 1;
  }

  /** Takes the date of a block that has been proven. */
  noteDate(dateMs: number, isNewest: boolean, at = instant()): this {
    if (!this.#dated || (isNewest && this.#hasLeapt(at)) || yieldsTo(this.#reading(at), dateMs, isNewest))
      this.#dated = { dateMs, at };
    this.#isSure ||= isNewest;
    return this;
  }

  /**
   * Takes a proof of the account. An old block may be a stalled chain's, or have an old date, so the gateway's clock may speak
   * for the device's. It cannot speak for more.
   */
  noteProof(dateMs: number, isNewest: boolean, repliedAtMs: number | undefined, at = instant()): this {
    if (repliedAtMs === undefined) return this.noteDate(dateMs, isNewest, at);
    this.#dated = undefined; // a step of the device's clock has moved it too
    return this.noteDate(Math.max(dateMs, Math.min(repliedAtMs, at.wallMs)), true, at);
  }

  /** The date from which a payment that was ordered at a time counts. */
  chainMs(at = instant()): number {
    return this.#dated ? dateOf(this.#reading(at)) : at.wallMs;
  }

  /**
   * Whether the device has slept since the dating, or has had its clock set forward. Those look alike, and both move the
   * chain's date on too, so that the two clocks' agreement shows nothing.
   */
  #hasLeapt(at: Instant): boolean {
    const since = this.#dated!.at;
    return msBetween(since, at) - (at.monotonicMs - since.monotonicMs) > this.#slackMs;
  }

  #reading(at: Instant): Reading {
    const chainMs = this.#dated!.dateMs + msBetween(this.#dated!.at, at);
    return { chainMs, deviceMs: at.wallMs, isSure: this.#isSure, slackMs: this.#slackMs };
  }
}
