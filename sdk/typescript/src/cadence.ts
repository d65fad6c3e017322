// How often blocks come, which every pause follows.

import { equal } from "./codec.js";

const [LEAST_INTERVAL_MS, MOST_INTERVAL_MS] = [50, 5000];

/**
 * The genesis gives the interval until the first switch. After that it is measured from proven headers, unless a wallet
 * has proven the settings. That spares other calls a request for them.
 */
export class Cadence {
  #intervalMs: number;
  /** The hash of the settings that the interval is from, if it was not measured. */
  #settings?: Uint8Array;
  #height = 0;
  #provenAt = 0;

  constructor(foundingIntervalMs: number) {
    this.#intervalMs = foundingIntervalMs;
  }

  note(height: number, epoch: number, now = performance.now(), settings?: Uint8Array): void {
    if (epoch === 0 || height <= this.#height || (settings && this.#settings && equal(settings, this.#settings)))
      return;
    if (this.#height > 0) {
      const eachMs = (now - this.#provenAt) / (height - this.#height);
      this.#intervalMs = Math.min(Math.max(eachMs, LEAST_INTERVAL_MS), MOST_INTERVAL_MS);
    }
    [this.#height, this.#provenAt] = [height, now];
  }

  set(settings: Uint8Array, intervalMs: number): void {
    [this.#settings, this.#intervalMs, this.#height] = [settings, intervalMs, 0];
  }

  get intervalMs(): number {
    return this.#intervalMs;
  }

  /** The time between two polls. */
  get pauseMs(): number {
    return this.#intervalMs / 4;
  }
}
