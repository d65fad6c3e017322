import { MAX_BATCH } from "./database.js";
import { type OrderRow, tryTermsOf } from "./orders.js";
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
  /**
   * Of the orders that later ones may pass while they wait: for earlier ones, for their verdicts or for the signer. Once the wallet
   * has signed an order, it holds that one's funds itself. `isUntilJudged` says that the claim ends with the wallet's verdict.
   */
  readonly #claims = new Map<string, { position: number; order: Order; isUntilJudged?: boolean }>();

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
    for (const row of rows) {
      const order = row.status !== "pending" && !this.#fresh.has(row.ref.toString()) && tryTermsOf(row);
      if (order && !(order instanceof Error)) this.#claims.set(order.ref, { position: Number(row.position), order });
    }
  }

  /** For orders that the wallet has yet to sign, or to refuse one by one. */
  claimUntilJudged(orders: Order[]): void {
    for (const order of orders)
      if (!this.#claims.has(order.ref))
        this.#claims.set(order.ref, { position: this.#positionOf(order.ref), order, isUntilJudged: true });
  }

  /** For one order that could not be sent. */
  noteFailure(order: Order, keepsItsFunds: boolean): void {
    if (keepsItsFunds) this.#claims.set(order.ref, { position: this.#positionOf(order.ref), order });
    else if (this.#claims.get(order.ref)?.isUntilJudged) this.#claims.delete(order.ref);
  }

  dropClaims(orders: Order[]): void {
    for (const { ref } of orders) this.#claims.delete(ref);
  }

  /** The earlier orders for which a batch must leave funds. A freeze is urgent, and leaves none. */
  claimsBefore(batch: Order[]): Order[] {
    if (this.#claims.size === 0) return [];
    const own = new Set(batch.map(({ ref }) => ref));
    const last = Math.max(...batch.map(({ ref, kind }) => (kind === "freeze" ? 0 : this.#positionOf(ref))));
    const earlier = [];
    for (const [ref, { position, order }] of this.#claims) if (position < last && !own.has(ref)) earlier.push(order);
    return earlier;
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
