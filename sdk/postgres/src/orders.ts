// Placing orders, and waiting for their results.

import { type Deadline, NoRefsError, onlyFields, RefReusedError } from "@tallyport/quillway";

import { CALL_TIMEOUT_MS, type Database, MAX_BATCH, POLL_MS, RETRY_MS, sleep } from "./database.js";
import { checked, isFor, isPlain, type Order, receiverOf, type Terms, termsIn } from "./terms.js";

const DEFAULT_TIMEOUT_MS = 60_000;
const LONGEST_TIMER_MS = 2 ** 31 - 1;
const PLACE_AGAIN_MS = 5000;
/** The codes of bad data, a broken constraint, a limit on size, a statement's time limit, and a trigger's error. */
const MAY_BE_ONE_ORDERS = /^(22|23|54|57014|P0)/;

/** What the replica that paid an order has proven. */
export interface Result {
  /**
   * `rejected` means that the order will never be paid, as for want of funds. It is `pending` if the deadline came first.
   * The order may then yet be paid: send it again to find out.
   */
  status: "pending" | "confirmed" | "rejected";
  reason?: string;
  /** Of its transfer, once confirmed. `Client.receipt` takes it, with the `account`. */
  id?: string;
  height?: number;
  /** Set if the ref names another order. This one is then rejected. */
  error?: RefReusedError;
}

/** A row of quillway_orders. */
export interface OrderRow {
  ref: Buffer;
  position: string;
  receiver: Buffer;
  amount: string;
  memo: Buffer;
  status: Result["status"];
  reason: Buffer;
  transfer_id: string;
  height: string;
  even_if_frozen: "t" | "f";
  origin: string;
}

export const termsOf = (row: OrderRow): Terms => ({
  ref: row.ref.toString(),
  ...termsIn(row.receiver),
  amount: BigInt(row.amount),
  memo: row.memo,
  evenIfFrozen: row.even_if_frozen === "t",
});

/** One order of one call. */
interface Waiter {
  terms: Terms;
  /** The last of its receiver's that came before it in its call. It is never placed without that one. */
  rekey?: Waiter;
  /** It has been seen in the database. */
  placed?: boolean;
  /** When the database last refused this order alone, as a constraint or trigger of the service's may. */
  refusedAt?: number;
  answer(result: Result): void;
}

function linkToRekeys(call: Waiter[]): void {
  const rekeys = new Map<string, Waiter>();
  for (const waiter of call) {
    const { kind, to, pocket } = waiter.terms;
    if (kind === "rekey") rekeys.set(to, waiter);
    else if (kind !== "freeze") waiter.rekey = rekeys.get(pocket?.payee ?? to);
  }
}

/** Gives the error of a row that cannot be read, so that it holds no other up. */
export function tryTermsOf(row: OrderRow): Terms | Error {
  try {
    return termsOf(row);
  } catch (cause) {
    return new Error(`the order "${row.ref}" cannot be read: ${cause}`, { cause });
  }
}

function describe(placed: Terms | Error): string {
  if (placed instanceof Error) return "an order that this release cannot read";
  return `${placed.kind === "pay" ? "a payment" : `an order to ${placed.kind},`} of ${placed.amount} to ${placed.to}`;
}

function resultOf(row: OrderRow, { terms }: Waiter): Result {
  // A restore may have let another order have the row of one that is paid. So a row that the chain has yet to decide refuses nobody.
  if (row.status === "pending" && row.origin === "refs") return { status: row.status };
  const placed = tryTermsOf(row);
  if (placed instanceof Error || !isFor(placed, terms)) {
    const reason = `the ref "${terms.ref}" already names ${describe(placed)}`;
    return { status: "rejected", reason, error: new RefReusedError(reason) };
  }
  if (row.status === "confirmed" && !row.transfer_id) return { status: row.status }; // a person has decided it
  if (row.status === "confirmed") return { status: row.status, id: row.transfer_id, height: Number(row.height) };
  return { status: row.status, reason: row.reason.toString() };
}

export class Orders {
  readonly #database: Database;
  readonly #address: string;
  readonly #lookForRefs: (signal?: AbortSignal) => Promise<boolean>;
  readonly #waiters = new Set<Waiter>();
  #watching = false;

  constructor(database: Database, address: string, lookForRefs: (signal?: AbortSignal) => Promise<boolean>) {
    [this.#database, this.#address, this.#lookForRefs] = [database, address, lookForRefs];
  }

  async sendAll(orders: Order[], deadline: Deadline): Promise<Result[]> {
    onlyFields(deadline, "a deadline", ["signal", "timeoutMs"]);
    const { signal, timeoutMs } = deadline;
    const results = orders.map((): Result => ({ status: "pending" }));
    let [open, end] = [orders.length, () => {}];
    const waiters = orders.map((order, i): Waiter => ({
      terms: checked(order, this.#address),
      answer(result) {
        results[i] = result;
        if (--open === 0) end();
      },
    }));
    linkToRekeys(waiters);
    if (!waiters.every(({ terms }) => isPlain(terms)) && !(await this.#lookForRefs(signal))) throw new NoRefsError();
    if (open === 0 || signal?.aborted) return results;
    const ended = new Promise<void>((resolve) => (end = resolve));
    const timer = setTimeout(end, Math.min(timeoutMs ?? (signal ? Infinity : DEFAULT_TIMEOUT_MS), LONGEST_TIMER_MS));
    signal?.addEventListener("abort", end);
    for (const waiter of waiters) this.#waiters.add(waiter);
    if (!this.#watching) void this.#watch();
    await ended;
    clearTimeout(timer);
    signal?.removeEventListener("abort", end);
    for (const waiter of waiters) this.#waiters.delete(waiter);
    return [...results];
  }

  /** Serves all calls, for as long as there are any. */
  async #watch(): Promise<void> {
    this.#watching = true;
    let [decided, readAt] = [undefined as string | undefined, 0];
    for (; this.#waiters.size > 0; await sleep(POLL_MS)) {
      try {
        // The orders that are placed are read again only when some have been decided, or now and then in case of a restore.
        const sql = "SELECT quillway_decided($1) AS decided";
        const now = (await this.#database.query<{ decided: string }>(sql))[0]?.decided;
        const readsAll = now !== decided || performance.now() - readAt > CALL_TIMEOUT_MS;
        if (readsAll) [decided, readAt] = [now, performance.now()];
        const waiters = [...this.#waiters].filter(({ placed }) => readsAll || !placed);
        for (let i = 0; i < waiters.length; i += MAX_BATCH) await this.#serve(waiters.slice(i, i + MAX_BATCH));
      } catch (error) {
        decided = undefined;
        this.#database.report(error);
        await sleep(RETRY_MS);
      }
    }
    this.#watching = false;
  }

  /** Halves a batch that the database refuses, if it takes an empty one. An order that is at fault is left for later. */
  async #place(waiters: Waiter[]): Promise<void> {
    const withRekeys = new Set(waiters.flatMap((waiter) => (waiter.rekey ? [waiter.rekey, waiter] : waiter)));
    const rows = [...withRekeys].map(({ terms: t }) => [
      Buffer.from(t.ref),
      receiverOf(t),
      t.amount,
      t.memo,
      t.evenIfFrozen,
    ]);
    const columns = [0, 1, 2, 3, 4].map((column) => rows.map((row) => row[column]));
    try {
      await this.#database.query("SELECT quillway_place($1, $2, $3, $4, $5, $6)", columns);
    } catch (cause) {
      if (waiters.length === 0 || !MAY_BE_ONE_ORDERS.test((cause as { code?: string }).code ?? "")) throw cause;
      await this.#place([]);
      if (waiters.length === 1) {
        waiters[0]!.refusedAt = performance.now();
        const message = `the order "${waiters[0]!.terms.ref}" could not be placed, and will be tried again: ${cause}`;
        return this.#database.report(new Error(message, { cause }));
      }
      await this.#place(waiters.slice(0, waiters.length >> 1));
      await this.#place(waiters.slice(waiters.length >> 1));
    }
  }

  /** Places the orders that need it, and answers those that are decided. */
  async #serve(waiters: Waiter[]): Promise<void> {
    const fresh = waiters.filter(
      ({ placed, refusedAt = -Infinity }) => !placed && performance.now() - refusedAt > PLACE_AGAIN_MS,
    );
    if (fresh.length > 0) await this.#place(fresh);
    const refs = waiters.map(({ terms }) => Buffer.from(terms.ref));
    const rows = await this.#database.query<OrderRow>("SELECT * FROM quillway_find_orders($1, $2)", [refs]);
    const found = new Map(rows.map((row) => [row.ref.toString(), row]));
    for (const waiter of waiters) {
      const row = found.get(waiter.terms.ref);
      const result = row && resultOf(row, waiter);
      waiter.placed = Number(row?.position) > 0; // or else it is lost or in doubt, and waits to be placed again
      if (result && result.status !== "pending" && this.#waiters.delete(waiter)) waiter.answer(result);
    }
  }
}
