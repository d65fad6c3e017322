// Congestion control for one gateway.

const LEAST_WINDOW = 512;
/** How long a window outlasts the last sign of overload. */
const WINDOW_LIFE_MS = 60_000;

/**
 * Bounds the weight of the transfers that a client has open at a gateway, as TCP's congestion window does. A gateway's
 * credit counts requests, and a batch can be seconds of its work. Batches that time out in its queue are sent again,
 * larger, and then nobody is told anything. So the window halves when the gateway refuses a batch or answers late, and
 * doubles with each block that is answered in time. A new window bounds nothing.
 */
export class CongestionWindow {
  flying = 0;
  #most = 0;
  #halvedAt = -Infinity;

  /** The gateway has not lately refused a batch for want of room, or answered one late. */
  get isOpen(): boolean {
    return performance.now() - this.#halvedAt > WINDOW_LIFE_MS;
  }

  fits(weight: number): boolean {
    return this.flying + weight <= this.#most || this.isOpen;
  }

  /** Counts once for all the batches that were open together. */
  halve(sentAt: number): void {
    if (sentAt < this.#halvedAt) return;
    [this.#most, this.#halvedAt] = [Math.max(this.flying >> 1, LEAST_WINDOW), performance.now()];
  }

  grow(weight: number): void {
    this.#most += weight;
  }
}
