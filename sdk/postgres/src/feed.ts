import { setImmediate } from "node:timers/promises";

import { sleep } from "./database.js";

/** Reads a source one item ahead, so that a caller can take what is ready and need not wait for more. */
export class Feed<T> {
  readonly #source: AsyncIterator<T>;
  /** What the source has given and nobody has taken: an item, its end, or its failure. */
  #ready?: IteratorResult<T> | { failure: unknown };
  #wake = () => {};

  constructor(source: AsyncIterator<T>) {
    this.#source = source;
    this.#ask();
  }

  #ask(): void {
    this.#ready = undefined;
    void this.#source
      .next()
      .catch((failure: unknown) => ({ failure }))
      .then((ready) => {
        this.#ready = ready;
        this.#wake();
      });
  }

  /** Resolves with whether the source has an item or has ended, within a time. It throws if the source has. */
  async awaitOne(ms: number): Promise<boolean> {
    const woken = new AbortController();
    this.#wake = () => woken.abort();
    if (!this.#ready) await sleep(ms, woken.signal);
    if (this.#ready && "failure" in this.#ready) throw this.#ready.failure;
    return this.#ready !== undefined;
  }

  /** Adds the items that come at once, or within a time, until the batch is full. It leaves a failure to `awaitOne`. */
  async addReady(batch: T[], most: number, ms = 0): Promise<void> {
    let isOver = false;
    void (ms > 0 ? sleep(ms) : setImmediate()).then(() => {
      isOver = true;
      wake();
    });
    let wake = () => {};
    while (batch.length < most) {
      if (!this.#ready && !isOver) await new Promise<void>((resolve) => (this.#wake = wake = resolve));
      if (!this.#ready || "failure" in this.#ready || this.#ready.done) return;
      batch.push(this.#ready.value);
      this.#ask();
    }
  }
}
