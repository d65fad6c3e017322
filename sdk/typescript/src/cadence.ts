// How often blocks come, for calls that poll.

const [LEAST_INTERVAL_MS, MOST_INTERVAL_MS] = [50, 5000];

/**
 * The genesis gives the interval until the first switch. After that it is measured from proven headers, which spares
 * those calls a request for the settings.
 */
export class Cadence {
  #intervalMs: number;
  #height = 0;
  #provenAt = 0;

  constructor(foundingIntervalMs: number) {
    this.#intervalMs = foundingIntervalMs;
  }

  note(height: number, epoch: number, now = performance.now()): void {
    if (epoch === 0 || height <= this.#height) return;
    if (this.#height > 0) {
      const eachMs = (now - this.#provenAt) / (height - this.#height);
      this.#intervalMs = Math.min(Math.max(eachMs, LEAST_INTERVAL_MS), MOST_INTERVAL_MS);
    }
    [this.#height, this.#provenAt] = [height, now];
  }

  /** The time between two polls. */
  get pauseMs(): number {
    return this.#intervalMs / 4;
  }
}
