// Placing orders, and waiting for their results.

import {
  currencyOf,
  type Deadline,
  InvalidError,
  isPocket,
  onlyFields,
  parseAddress,
  RefReusedError,
  toAddress,
} from "@tallyport/quillway";

import { CALL_TIMEOUT_MS, type Database, MAX_BATCH, POLL_MS, RETRY_MS, sleep } from "./database.js";

const DEFAULT_TIMEOUT_MS = 60_000;
const LONGEST_TIMER_MS = 2 ** 31 - 1;
const PLACE_AGAIN_MS = 5000;
/** The codes of bad data, a broken constraint, a limit on size, a statement's time limit, and a trigger's error. */
const MAY_BE_ONE_ORDERS = /^(22|23|54|57014|P0)/;

/** A payment that any replica may be given, any number of times. Its fee and expiry are the wallet's usual ones. */
export interface Order {
  /** Your own name for it, such as an order number. */
  ref: string;
  to: string;
  amount: bigint;
  memo?: Uint8Array | string;
  /** Pays a receiver that is frozen or not admitted. Without it the order is rejected. A ref keeps its first choice. */
  evenIfFrozen?: boolean;
}

/** What the replica that paid an order has proven. */
export interface Result {
  /**
   * `rejected` means that the order will never be paid, as for want of funds. It is `pending` if the deadline came first.
   * The order may then yet be paid: send it again to find out.
   */
  status: "pending" | "confirmed" | "rejected";
  reason?: string;
  /** Of its transfer, once confirmed. `Client.receipt` takes it. */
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
}

export const paymentOf = (row: OrderRow) => ({
  ref: row.ref.toString(),
  to: toAddress(row.receiver),
  amount: BigInt(row.amount),
  memo: row.memo,
  evenIfFrozen: row.even_if_frozen === "t",
});

/** One order of one call. */
interface Waiter extends Pick<OrderRow, "ref" | "receiver" | "amount" | "memo"> {
  evenIfFrozen: boolean;
  /** It has been seen in the database. */
  placed?: boolean;
  /** When the database last refused this order alone, as a constraint or trigger of the service's may. */
  refusedAt?: number;
  answer(result: Result): void;
}

function checked(order: Order, currency: number) {
  onlyFields(order, "an order to replicas", ["ref", "to", "amount", "memo", "evenIfFrozen"]);
  const { ref, to, amount, memo, evenIfFrozen } = order;
  if (typeof (memo ?? "") !== "string" && !((memo as unknown) instanceof Uint8Array))
    throw new InvalidError("a memo is text or a Uint8Array");
  if (typeof (evenIfFrozen ?? false) !== "boolean") throw new InvalidError("evenIfFrozen is true or false");
  const row = { receiver: Buffer.from(parseAddress(to)), amount: String(amount), memo: Buffer.from(memo ?? "") };
  if (typeof ref !== "string" || !ref || Buffer.byteLength(ref) > 256 || /[\0\p{Surrogate}]/u.test(ref))
    throw new InvalidError("an order needs a ref, which is text of at most 256 bytes");
  if (typeof amount !== "bigint" || amount <= 0n || amount >= 2n ** 63n)
    throw new InvalidError("the amount must be a bigint above 0 and below 2^63");
  if (!row.receiver.some(Boolean)) throw new InvalidError("the address of zeros is nobody's");
  if (row.memo.length > 64) throw new InvalidError("a memo has at most 64 bytes");
  if (currencyOf(row.receiver) !== currency) throw new InvalidError(`${to} holds another currency than the sender`);
  if (isPocket(row.receiver)) throw new InvalidError(`${to} is a pocket, which takes no payment`);
  return { ...row, ref: Buffer.from(ref), evenIfFrozen: evenIfFrozen === true };
}

function resultOf(row: OrderRow, { receiver, amount, memo }: Waiter): Result {
  if (!row.receiver.equals(receiver) || row.amount !== amount || !row.memo.equals(memo)) {
    const reason = `the ref "${row.ref}" already names a payment of ${row.amount} to ${toAddress(row.receiver)}`;
    return { status: "rejected", reason, error: new RefReusedError(reason) };
  }
  if (row.status === "confirmed" && !row.transfer_id) return { status: row.status }; // a person has decided it
  if (row.status === "confirmed") return { status: row.status, id: row.transfer_id, height: Number(row.height) };
  return { status: row.status, reason: row.reason.toString() };
}

export class Orders {
  readonly #database: Database;
  readonly #currency: number;
  readonly #waiters = new Set<Waiter>();
  #watching = false;

  constructor(database: Database, address: string) {
    [this.#database, this.#currency] = [database, currencyOf(address)];
  }

  async sendAll(orders: Order[], deadline: Deadline): Promise<Result[]> {
    onlyFields(deadline, "a deadline", ["signal", "timeoutMs"]);
    const { signal, timeoutMs } = deadline;
    const results = orders.map((): Result => ({ status: "pending" }));
    let [open, end] = [orders.length, () => {}];
    const waiters = orders.map((order, i): Waiter => ({
      ...checked(order, this.#currency),
      answer(result) {
        results[i] = result;
        if (--open === 0) end();
      },
    }));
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
    const columns = (["ref", "receiver", "amount", "memo", "evenIfFrozen"] as const).map((name) =>
      waiters.map((w) => w[name]),
    );
    try {
      await this.#database.query("SELECT quillway_place($1, $2, $3, $4, $5, $6)", columns);
    } catch (cause) {
      if (waiters.length === 0 || !MAY_BE_ONE_ORDERS.test((cause as { code?: string }).code ?? "")) throw cause;
      await this.#place([]);
      if (waiters.length === 1) {
        waiters[0]!.refusedAt = performance.now();
        const message = `the order "${waiters[0]!.ref}" could not be placed, and will be tried again: ${cause}`;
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
    const refs = waiters.map(({ ref }) => ref);
    const rows = await this.#database.query<OrderRow>("SELECT * FROM quillway_find_orders($1, $2)", [refs]);
    const found = new Map(rows.map((row) => [row.ref.toString(), row]));
    for (const waiter of waiters) {
      const row = found.get(waiter.ref.toString());
      const result = row && resultOf(row, waiter);
      waiter.placed = Number(row?.position) > 0; // or else it is lost or in doubt, and waits to be placed again
      if (result && result.status !== "pending" && this.#waiters.delete(waiter)) waiter.answer(result);
    }
  }
}
