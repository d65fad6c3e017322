/** Few enough orders for a slow key to sign long before its term counts as stalled. */
const LEAST_WINDOW = 32;

/**
 * Gives the wallet only about as many new orders as it has lately signed or refused. A wallet saves nothing until it has
 * signed all of a call, so with a slow key a larger call could outlast every term.
 */
export class Window {
  readonly #unsigned = new Set<string | undefined>();
  /** How many have passed in the second from `#since`, and in the one before. */
  #passed = 0;
  #passedBefore = 0;
  #since = performance.now();

  /** Returns how many of the first payments there is room for. */
  admit(payments: { ref?: string }[]): number {
    const seconds = Math.floor((performance.now() - this.#since) / 1000);
    if (seconds > 0)
      [this.#passed, this.#passedBefore, this.#since] = [0, Math.floor(this.#passed / seconds), performance.now()];
    const room = LEAST_WINDOW + this.#passed + this.#passedBefore - this.#unsigned.size;
    const admitted = payments.slice(0, Math.max(room, 0));
    for (const { ref } of admitted) this.#unsigned.add(ref);
    return admitted.length;
  }

  /** Is told of each ref that is saved or decided. */
  pass(ref?: string): void {
    if (this.#unsigned.delete(ref)) this.#passed++;
  }
}
