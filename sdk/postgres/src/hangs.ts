import type { PoolClient } from "pg";

/** How long the server lets a credit's transaction be idle. A credit that fails later than this has hung. */
const HANGS_AFTER_MS = 5000;
/** How many times as long as such credits have held the cursor they then leave it to others. */
const REST_PER_HANG = 5;

/** The deposits whose last credits hung. To try one again holds all replicas up, and may take the transaction with it. */
export class Hangs {
  readonly #byId = new Map<string, { cause: unknown; restEnd: number }>();

  /** Runs a deposit's credit, and notes a hang. It throws once the transaction has ended, even if the credit never does. */
  async watch(id: string, tx: PoolClient, credit: () => Promise<unknown>): Promise<void> {
    const began = performance.now();
    const tookMs = () => performance.now() - began;
    let end = () => {};
    const ended = new Promise((_, reject) => (end = () => reject(new Error("its transaction ended before it did"))));
    tx.once("end", end);
    this.#byId.delete(id);
    try {
      await Promise.race([credit(), ended]);
    } catch (cause) {
      const restEnd = performance.now() + REST_PER_HANG * tookMs() * (this.#byId.size + 1);
      if (tookMs() >= HANGS_AFTER_MS) this.#byId.set(id, { cause, restEnd });
      throw cause;
    } finally {
      tx.off("end", end);
    }
  }

  /** The failure of a deposit's credit, if that hung and is not to be tried yet. */
  resting(id: string): { cause: unknown } | undefined {
    const last = this.#byId.get(id);
    return last && performance.now() < last.restEnd ? last : undefined;
  }
}
