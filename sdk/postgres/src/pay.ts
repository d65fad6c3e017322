// Paying from the queue with one wallet, under rule version 4. Whatever goes wrong for all orders ends that, and the next
// wallet starts afresh from the database.

import {
  BelowReserveError,
  BlockedError,
  ConflictError,
  FeeAboveLimitError,
  ForeignStoreError,
  FrozenError,
  FundsInUseError,
  InsufficientFundsError,
  InvalidPaymentError,
  NoRefsError,
  NotAllowedError,
  NotOpenedError,
  reached,
  ReceiverFrozenError,
  type RefOutcome,
  RefReusedError,
  StoreBehindError,
  UnknownAccountError,
  UnknownRulesError,
  type Wallet,
  WrongKeysError,
} from "@tallyport/quillway";

import { type Database, MAX_BATCH, POLL_MS, RETRY_MS, sleep } from "./database.js";
import { type OrderRow, termsOf } from "./orders.js";
import type { SharedStore } from "./store.js";
import { hasExpired, paymentOf, receiverOf, type Terms as Order } from "./terms.js";

/** Bounds a payer's memory. The rest wait in the database. */
export const MAX_OPEN_ORDERS = 1 << 14;
/** How often a payer reads the queue from its start, where a restore may have put orders. */
const RESCAN_MS = 5000;
/** How long one batch should take to sign. The wallet sends nothing meanwhile. */
const SIGN_BATCH_MS = 500;
/** How long the decided orders of a batch wait for the others. */
const WAIT_TOGETHER_MS = 6000;
/** How long a payment may be out before a new wallet judges it, since its funds may have gone. */
const JUDGE_AGAIN_MS = 60_000;
export const RETRY_ASIDE_MS = 1000;
const REF_REUSED = "ref_reused";
class ExpiredError extends Error {}
export const STOP_EVERY_ORDER = [
  StoreBehindError,
  ConflictError,
  UnknownRulesError,
  BlockedError,
  UnknownAccountError,
  ForeignStoreError,
];
export const REFUSALS = [
  InsufficientFundsError,
  FeeAboveLimitError,
  BelowReserveError,
  FrozenError,
  ReceiverFrozenError,
  NotAllowedError,
  RefReusedError,
  InvalidPaymentError,
  NotOpenedError,
  ExpiredError,
];

const stopsEveryOrder = (error: unknown) => STOP_EVERY_ORDER.some((kind) => error instanceof kind);

/** Waits for the earlier orders that may open an order's receiver. */
export async function awaitOpeners(database: Database, ref: string, signal: AbortSignal): Promise<void> {
  const waits = () => database.query("SELECT WHERE quillway_awaits_opener($1, $2)", [Buffer.from(ref)]);
  while ((await waits()).length > 0 && (await sleep(RETRY_MS, signal)));
  signal.throwIfAborted();
}

/** Fits batches to the key's speed, given how long one of so many orders took to sign. */
function nextSize(size: number, count: number, tookMs: number): number {
  if (count < size && tookMs < SIGN_BATCH_MS) return size;
  return Math.max(1, Math.min(MAX_BATCH, 4 * size, Math.floor((count * SIGN_BATCH_MS) / tookMs)));
}

/** Has a new wallet judge all pending orders, in the queue's order. */
function endIfOverdue({ ref }: Order, began: number): void {
  if (performance.now() - began > JUDGE_AGAIN_MS) throw new Error(`the order "${ref}" has been pending for a minute`);
}

/** A paid ref takes the terms of its transfer. */
function rowOf(order: Order, { status, reason, id, height, transfer }: RefOutcome) {
  const isPaid = reached(status) && (transfer?.kind ?? order.kind) === order.kind;
  const terms = (isPaid && transfer) || order;
  return [
    Buffer.from(order.ref),
    isPaid ? "confirmed" : "rejected",
    Buffer.from(isPaid ? "" : reached(status) ? REF_REUSED : (reason ?? "")),
    (isPaid && id) || "",
    (isPaid && height) || 0,
    receiverOf(terms),
    terms.amount,
    Buffer.from(terms.memo),
  ];
}

/** It ends only by throwing. */
export async function payFromQueue(
  database: Database,
  store: SharedStore,
  wallet: Wallet,
  chainId: string,
): Promise<never> {
  const { signal } = store;
  /** The refs that it has read, and not decided. */
  const open = new Set<string>();
  /** Wakes the orders that are set aside. One goes at a time, so that those which keep failing take little of the signer's time. */
  const aside: (() => void)[] = [];

  /** Gives the wallet some orders, and waits a while for their outcomes. */
  async function sendOnce(orders: Order[], judged?: () => void): Promise<RefOutcome[]> {
    const call = new AbortController();
    const end = () => call.abort(signal.reason);
    let timer: NodeJS.Timeout | undefined;
    const onSigned = () => {
      judged?.();
      timer = setTimeout(end, WAIT_TOGETHER_MS);
    };
    signal.throwIfAborted();
    signal.addEventListener("abort", end);
    try {
      if (orders.some(hasExpired)) throw new ExpiredError("the order's time has passed");
      return await wallet.sendAll(orders.map(paymentOf), { signal: call.signal, onSigned, singly: true });
    } finally {
      clearTimeout(timer);
      signal.removeEventListener("abort", end);
      judged?.();
    }
  }

  /** Closes the ref of an order that the wallet has refused. Another replica's payment may win all the same. */
  async function reject({ ref }: Order, refusal: Error): Promise<RefOutcome[]> {
    const otherwise = refusal instanceof ExpiredError ? "expired" : "refused";
    const reason = refusal instanceof InsufficientFundsError ? "insufficient_funds" : otherwise;
    const outcomes = await wallet.closeRefs(reason, [ref], { signal });
    return outcomes.map((o) => (o.reason === reason ? { ...o, reason: `${reason}: ${refusal.message}` } : o));
  }

  const send = (orders: Order[], judged?: () => void): Promise<RefOutcome[]> =>
    sendOnce(orders, judged)
      .catch((error) => {
        if (orders.length > 1 || !(error instanceof BelowReserveError)) throw error;
        return awaitOpeners(database, orders[0]!.ref, signal).then(() => sendOnce(orders));
      })
      .catch((error) => {
        // Wrong keys are otherwise this replica's own, and another may have the right ones.
        const isOvertaken = orders[0]!.kind === "rekey" && error instanceof WrongKeysError;
        if (orders.length > 1 || !(isOvertaken || REFUSALS.some((kind) => error instanceof kind))) throw error;
        // A rejection is for good, so it must not rest on what other orders may or may not take.
        if (error instanceof FundsInUseError) throw error;
        return reject(orders[0]!, error);
      });

  /** Writes down the orders that are decided, and returns the others. Given a reused ref again, the wallet shows what was paid. */
  async function settle(orders: Order[], outcomes: RefOutcome[]): Promise<Order[]> {
    const isDecided = outcomes.map(({ status, reason }) => status !== "pending" && reason !== REF_REUSED);
    const rows = orders.flatMap((order, i) => (isDecided[i] ? [rowOf(order, outcomes[i]!)] : []));
    const columns = rows[0]?.map((_, column) => rows.map((row) => row[column]));
    if (columns) await database.query("CALL quillway_settle($1, $2, $3, $4, $5, $6, $7, $8, $9)", columns);
    for (const [i, { ref }] of orders.entries()) if (isDecided[i]) open.delete(ref);
    return orders.filter((_, i) => !isDecided[i]);
  }

  /** Sees orders through. It halves a batch that the wallet refuses or cannot sign, until it has found the orders that are at fault. */
  async function pay(orders: Order[], judged?: () => void): Promise<void> {
    for (let [wasAside, began] = [false, performance.now()]; ;) {
      let outcomes: RefOutcome[];
      try {
        outcomes = await send(orders, judged);
      } catch (cause) {
        if (signal.aborted || stopsEveryOrder(cause)) throw cause;
        const half = orders.length >> 1;
        if (half > 0) return void (await Promise.all([pay(orders.slice(0, half)), pay(orders.slice(half))]));
        const awaitsOthers = cause instanceof FundsInUseError;
        if (!awaitsOthers)
          database.report(
            new Error(`the order "${orders[0]!.ref}" is set aside, to be tried again: ${cause}`, { cause }),
          );
        await new Promise<void>((wake) => aside.push(wake));
        [wasAside, began] = [true, awaitsOthers ? began : performance.now()];
        endIfOverdue(orders[0]!, began); // or later orders could keep its funds in use for ever
        continue;
      }
      if ((orders = await settle(orders, outcomes)).length === 0) {
        if (wasAside) for (const wake of aside.splice(0)) wake(); // once one passes, all may
        return;
      }
      await wallet.checkStore({ signal }).catch((error) => {
        if (stopsEveryOrder(error)) throw error;
      });
      endIfOverdue(orders[0]!, began);
      await sleep(RETRY_MS, signal);
    }
  }

  /** Resolves once the wallet has signed or refused a batch, so that earlier orders have the first claim on the funds. */
  async function start(orders: Order[]): Promise<void> {
    if (!(await wallet.usesRefs({ signal }))) throw new NoRefsError();
    const refs = orders.map(({ ref }) => ref);
    const { forget } = await store.remember(refs, chainId);
    await new Promise<void>((judged) => {
      pay(orders, judged)
        .then(forget, (error) => store.end(error))
        .finally(judged);
    });
  }

  void (async () => {
    while (await sleep(RETRY_ASIDE_MS, signal)) aside.shift()?.();
  })();
  let last: OrderRow | undefined;
  let [size, scannedAt] = [1, performance.now()];
  for (let more = true; !signal.aborted && (more || (await sleep(POLL_MS, signal)));) {
    if (!more && performance.now() - scannedAt > RESCAN_MS) [last, scannedAt] = [undefined, performance.now()];
    const most = Math.min(MAX_BATCH, MAX_OPEN_ORDERS - open.size);
    const sql = "SELECT * FROM quillway_pending($1, $2, $3, $4, $5, $6, $7)";
    const rows: OrderRow[] = await store.read<OrderRow>(sql, [last?.position ?? 0, last?.ref, most]);
    [last, more] = [rows.at(-1) ?? last, rows.length === MAX_BATCH];
    const orders = rows.map(termsOf).filter(({ ref }) => !open.has(ref) && open.add(ref));
    while (orders.length > 0 && !signal.aborted) {
      const [batch, began] = [orders.splice(0, size), performance.now()];
      await start(batch);
      size = nextSize(size, batch.length, performance.now() - began);
    }
  }
  throw signal.reason;
}
