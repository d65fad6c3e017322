import { MAX_BATCH } from "./database.js";
import type { OrderRow } from "./orders.js";
import type { Terms as Order } from "./terms.js";

/** Bounds a payer's memory. The rest wait in the database, as do those that are set aside. */
export const MAX_OPEN_ORDERS = 1 << 14;

/**
 * The orders that a payer has read, and not decided. Of one that is set aside it keeps only the ref, so any number of them
 * leave room for later orders.
 */
export class OpenOrders {
  /** Their positions. */
  readonly #fresh = new Map<string, number>();
  /** `since` is from when each has waited only for other orders' outcomes, if it does. */
  readonly #aside = new Map<string, { position: number; since: number | undefined; isStalled: boolean }>();
  /** Those that are set aside and not being tried, the next first. */
  readonly #turns: string[] = [];
  /** Of the orders that wait for earlier ones or for the signer, until the wallet has signed them. Or a later order could take their funds. */
  readonly #claims = new Map<string, { position: number; amount: bigint }>();

  get room(): number {
    return Math.min(MAX_BATCH, MAX_OPEN_ORDERS - this.#fresh.size);
  }

  /** Says whether the order was not open already. */
  add(ref: string, position: number): boolean {
    return !this.#aside.has(ref) && !this.#fresh.has(ref) && !!this.#fresh.set(ref, position);
  }

  forget(ref: string): void {
    this.#fresh.delete(ref);
    this.#aside.delete(ref);
    this.#claims.delete(ref);
  }

  /** Takes the pending rows that follow a position. An order among those that it lacks has been decided by another replica. */
  noteClaims(after: number, rows: OrderRow[], areAll: boolean): void {
    const positions = new Set(rows.map(({ position }) => Number(position)));
    const last = areAll ? Infinity : Number(rows.at(-1)?.position ?? 0);
    for (const [ref, { position }] of this.#claims)
      if (position > after && position < last && !positions.has(position)) this.#claims.delete(ref);
    for (const { ref, status, position, amount } of rows)
      if (status !== "pending" && !this.#fresh.has(ref.toString()))
        this.#claims.set(ref.toString(), { position: Number(position), amount: BigInt(amount) });
  }

  /** For an open order that could not be signed yet. */
  claimFor({ ref, amount }: Order): void {
    this.#claims.set(ref, { position: this.#positionOf(ref), amount });
  }

  dropClaims(orders: Order[]): void {
    for (const { ref } of orders) this.#claims.delete(ref);
  }

  /** The amounts that a batch must leave for earlier orders. A freeze is urgent, and leaves none. */
  claimsBefore(batch: Order[]): bigint[] {
    if (this.#claims.size === 0) return [];
    const own = new Set(batch.map(({ ref }) => ref));
    const last = Math.max(...batch.map(({ ref, kind }) => (kind === "freeze" ? 0 : this.#positionOf(ref))));
    const amounts = [];
    for (const [ref, { position, amount }] of this.#claims) if (position < last && !own.has(ref)) amounts.push(amount);
    return amounts;
  }

  /** Returns since when the order has waited only for others, if it does. */
  setAside(ref: string, awaitsOthers: boolean, isStalled: boolean): number | undefined {
    const since = awaitsOthers ? (this.#aside.get(ref)?.since ?? performance.now()) : undefined;
    this.#aside.set(ref, { position: this.#positionOf(ref), since, isStalled });
    this.#fresh.delete(ref);
    this.#turns.push(ref);
    return since;
  }

  /**
   * Gives orders in the queue's order. One that is stalled leaves its turn to the earliest such, or chance would decide which
   * of them goes first when the obstacle ends.
   */
  takeTurns(most: number): string[] {
    const turns = this.#turns;
    for (const [i, ref] of turns.entries()) {
      const [next, other] = [this.#aside.get(turns[0]!), this.#aside.get(ref)];
      if (next?.isStalled && other?.isStalled && other.position < next.position)
        [turns[0], turns[i]] = [ref, turns[0]!];
    }
    return turns.splice(0, most).sort((a, b) => this.#positionOf(a) - this.#positionOf(b));
  }

  #positionOf(ref: string): number {
    return this.#fresh.get(ref) ?? this.#aside.get(ref)?.position ?? 0;
  }
}
