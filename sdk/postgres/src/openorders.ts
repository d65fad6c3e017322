import { MAX_BATCH } from "./database.js";

/** Bounds a payer's memory. The rest wait in the database, as do those that are set aside. */
export const MAX_OPEN_ORDERS = 1 << 14;

/**
 * The orders that a payer has read, and not decided. Of one that is set aside it keeps only the ref, so any number of them
 * leave room for later orders.
 */
export class OpenOrders {
  readonly #fresh = new Set<string>();
  /** Since when each has waited only for other orders' outcomes, if it does. */
  readonly #aside = new Map<string, number | undefined>();
  /** Those that are set aside and not being tried, the next first. */
  readonly #turns: string[] = [];

  get room(): number {
    return Math.min(MAX_BATCH, MAX_OPEN_ORDERS - this.#fresh.size);
  }

  /** Says whether the order was not open already. */
  add(ref: string): boolean {
    return !this.#aside.has(ref) && !this.#fresh.has(ref) && !!this.#fresh.add(ref);
  }

  forget(ref: string): void {
    this.#fresh.delete(ref);
    this.#aside.delete(ref);
  }

  /** Returns since when the order has waited only for others, if it does. */
  setAside(ref: string, awaitsOthers: boolean): number | undefined {
    const since = awaitsOthers ? (this.#aside.get(ref) ?? performance.now()) : undefined;
    this.#fresh.delete(ref);
    this.#aside.set(ref, since);
    this.#turns.push(ref);
    return since;
  }

  takeTurns(most: number): string[] {
    return this.#turns.splice(0, most);
  }
}
