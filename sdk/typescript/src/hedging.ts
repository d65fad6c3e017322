// A gateway can die, or lose its producer, while a payment waits there. So a payment that is late goes to the next nearest
// gateway too, and the first proof wins. Under overload every payment is late, so such hedges are rationed.

/**
 * A posting of more transfers than the first is dear to send twice, and may be late only for its size. So it is hedged only where
 * blocks are quicker than the second, and only if its gateway does not show within the third that it is well.
 */
export const [MAX_HEDGED, QUICK_INTERVAL_MS, SILENT_AFTER_MS] = [16, 500, 250];
/** A client may hedge so many postings in a row, and after that one for each so many that are confirmed, or reads that are on time. */
const [BURST, POSTS_PER_HEDGE] = [8, 10];
/** How long after its block is sealed a payment may be unconfirmed, in calm, with signers in five regions. */
const WORLDWIDE_VOTES_MS = 650;
/**
 * A read of a balance is late after these. A gateway gives an answer that may be old at once, and any other after a round of
 * questions to the signers.
 */
export const [LATE_OLD_READ_MS, LATE_READ_MS] = [350, WORLDWIDE_VOTES_MS];

/** Follows the word of a second gateway that its own payments are late. */
export const ASK_AGAIN_AFTER_MS = 500;

export const expectedWaitMs = (intervalMs: number): number => 1.25 * intervalMs + WORLDWIDE_VOTES_MS;

/** What a client has measured of its waits, and how many hedges it may send. */
export class Hedging {
  /** A moving average of the waits that ended in a confirmation. */
  #usualMs?: number;
  /** In confirmed postings. */
  #debt = 0;

  /** Half as much again as the usual wait. A gateway can stretch that, so it stays near what the interval implies. */
  lateAfterMs(intervalMs: number): number {
    const expectedMs = expectedWaitMs(intervalMs);
    if (this.#usualMs === undefined) return expectedMs;
    return Math.min(Math.max(1.5 * this.#usualMs, expectedMs - WORLDWIDE_VOTES_MS / 2), 2 * expectedMs);
  }

  noteOnTime(): void {
    this.#debt = Math.max(this.#debt - 1, 0);
  }

  noteConfirmed(tookMs: number): void {
    this.noteOnTime();
    this.#usualMs = (7 * (this.#usualMs ?? tookMs) + tookMs) / 8;
  }

  spend(): boolean {
    if (this.#debt + POSTS_PER_HEDGE > BURST * POSTS_PER_HEDGE) return false;
    this.#debt += POSTS_PER_HEDGE;
    return true;
  }
}
