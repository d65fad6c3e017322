// Paying from the queue with one wallet, under rule version 4. Whatever goes wrong for all orders ends that, and the next
// wallet starts afresh from the database.

import {
  BlockedError,
  ConflictError,
  ForeignStoreError,
  FundsInUseError,
  isRefusal,
  NoRefsError,
  reached,
  type RefOutcome,
  StoreBehindError,
  UnknownAccountError,
  UnknownRulesError,
  type Wallet,
} from "@tallyport/quillway";

import { type Database, MAX_BATCH, POLL_MS, RETRY_MS, sleep } from "./database.js";
import { OpenOrders } from "./openorders.js";
import { type OrderRow, tryTermsOf } from "./orders.js";
import { Line } from "./refused.js";
import { BarredError, ExpiredError, isOwnFault, JUDGE_AGAIN_MS, keepsItsFunds, Rejecter } from "./reject.js";
import type { SharedStore } from "./store.js";
import { canOrder, hasExpired, holdsOthersBack, paymentOf, receiverOf, type Terms as Order } from "./terms.js";

/** How often a payer reads the queue from its start, where a restore may have put orders. */
const RESCAN_MS = 5000;
/** How long one batch should take to sign. The wallet sends nothing meanwhile. */
const SIGN_BATCH_MS = 500;
/** How long the decided orders of a batch wait for the others. */
const WAIT_TOGETHER_MS = 6000;
export const RETRY_ASIDE_MS = 1000;
const REF_REUSED = "ref_reused";
export const STOP_EVERY_ORDER = [
  StoreBehindError,
  ConflictError,
  UnknownRulesError,
  BlockedError,
  UnknownAccountError,
  ForeignStoreError,
];

const stopsEveryOrder = (error: unknown) => STOP_EVERY_ORDER.some((kind) => error instanceof kind);

/** Fits batches to the key's speed, given how long one of so many orders took to sign. */
function nextSize(size: number, count: number, tookMs: number): number {
  if (count < size && tookMs < SIGN_BATCH_MS) return size;
  return Math.max(1, Math.min(MAX_BATCH, 4 * size, Math.floor((count * SIGN_BATCH_MS) / tookMs)));
}

/** Has a new wallet judge all pending orders, in the queue's order. */
function endIfOverdue(ref: string, began: number): void {
  if (performance.now() - began > JUDGE_AGAIN_MS) throw new Error(`the order "${ref}" has been pending for a minute`);
}

/** An order that the queue holds back is due only once it has expired by this clock too. */
function isDue(row: OrderRow): boolean {
  if (row.status === "pending") return true;
  const terms = tryTermsOf(row);
  return !(terms instanceof Error) && hasExpired(terms);
}

/** A paid ref takes the terms of its transfer. */
function rowOf(order: Order, { status, reason, id, height, transfer }: RefOutcome) {
  const isPaid = reached(status) && canOrder(transfer?.kind ?? order.kind);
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
  const [open, refused] = [new OpenOrders(), new Line()];
  const rejecter = new Rejecter(database, wallet, open, signal);
  /** An order has been decided for which the queue may have held others back. */
  let mustRescan = false;

  /** Gives the wallet some orders, and waits a while for their outcomes. */
  async function sendOnce(orders: Order[], signed?: () => void): Promise<RefOutcome[]> {
    const call = new AbortController();
    const end = () => call.abort(signal.reason);
    let timer: NodeJS.Timeout | undefined;
    const onSigned = () => {
      open.dropClaims(orders); // the wallet counts them now
      signed?.();
      timer = setTimeout(end, WAIT_TOGETHER_MS);
    };
    signal.throwIfAborted();
    signal.addEventListener("abort", end);
    try {
      for (const { barred } of orders) if (barred) throw new BarredError(barred);
      if (orders.some(hasExpired)) throw new ExpiredError();
      const claims = open.claimsBefore(orders);
      return await wallet.sendAll(orders.map(paymentOf), {
        signal: call.signal,
        onSigned,
        singly: true,
        repeats: true,
        claims,
      });
    } finally {
      clearTimeout(timer);
      signal.removeEventListener("abort", end);
    }
  }

  const send = (orders: Order[], judged: () => void, sending = sendOnce(orders, judged)): Promise<RefOutcome[]> =>
    sending.catch((error) => {
      if (orders.length > 1) throw error;
      open.noteFailure(orders[0]!, keepsItsFunds(error));
      judged();
      return rejecter.rejectIfLasting(orders[0]!, error, () => sendOnce(orders));
    });

  /** Writes down the orders that are decided, and returns the others. Given a reused ref again, the wallet shows what was paid. */
  async function settle(orders: Order[], outcomes: RefOutcome[]): Promise<Order[]> {
    const isDecided = outcomes.map(({ status, reason }) => status !== "pending" && reason !== REF_REUSED);
    const rows = orders.flatMap((order, i) => (isDecided[i] ? [rowOf(order, outcomes[i]!)] : []));
    const columns = rows[0]?.map((_, column) => rows.map((row) => row[column]));
    if (columns) await database.query("CALL quillway_settle($1, $2, $3, $4, $5, $6, $7, $8, $9)", columns);
    for (const order of orders.filter((_, i) => isDecided[i])) {
      open.forget(order.ref);
      mustRescan ||= holdsOthersBack(order);
    }
    return orders.filter((_, i) => !isDecided[i]);
  }

  function setAside(ref: string, cause: unknown): void {
    const since = open.setAside(ref, cause instanceof FundsInUseError, rejecter.isStall(cause));
    if (since !== undefined) return endIfOverdue(ref, since); // or later orders could keep its funds in use for ever
    database.report(new Error(`the order "${ref}" is set aside, to be tried again: ${cause}`, { cause }));
  }

  /**
   * Sees orders through, and says whether that took one batch. It halves a batch that the wallet refuses or cannot sign, until
   * it has found the orders that are at fault. It calls `judged` once each has been signed, or refused by itself.
   * The first send may have been made.
   */
  async function pay(orders: Order[], judged: () => void, sent?: Promise<RefOutcome[]>): Promise<boolean> {
    for (const began = performance.now(); ; sent = undefined, await sleep(RETRY_MS, signal)) {
      let outcomes: RefOutcome[];
      try {
        outcomes = await send(orders, judged, sent);
        judged();
      } catch (cause) {
        if (signal.aborted || stopsEveryOrder(cause)) throw cause;
        if (orders.length > 1) await payHalves(orders, judged);
        else setAside(orders[0]!.ref, cause);
        return false;
      }
      if ((orders = await settle(orders, outcomes)).length === 0) return true;
      await wallet.checkStore({ signal }).catch((error) => {
        if (stopsEveryOrder(error)) throw error;
      });
      endIfOverdue(orders[0]!.ref, began);
    }
  }

  async function payHalves(orders: Order[], judged: () => void): Promise<void> {
    const half = orders.length >> 1;
    let first: Promise<boolean> | undefined;
    await new Promise<void>((firstJudged, fail) => (first = pay(orders.slice(0, half), firstJudged)).catch(fail));
    await Promise.all([first, pay(orders.slice(half), judged)]);
  }

  /**
   * `pay` for a batch that the wallet has not been given yet. It calls `mayGoOn` once later orders can do it no harm, and
   * before that `onRefusal`, if the wallet refuses the batch.
   */
  async function payNew(orders: Order[], onRefusal: () => void, mayGoOn: () => void): Promise<boolean> {
    const [wasAlone, sent] = [refused.isEmpty, sendOnce(orders, mayGoOn)];
    sent.catch((error) => isRefusal(error) && onRefusal());
    const mustWait = await sent.then(
      () => false,
      (error) => !signal.aborted && !stopsEveryOrder(error) && (orders.length > 1 || !(wasAlone || isOwnFault(error))),
    );
    if (!mustWait) return pay(orders, mayGoOn, sent);
    const [freezes, others] = [true, false].map((is) => orders.filter(({ kind }) => (kind === "freeze") === is));
    let freezing: Promise<boolean> | undefined;
    if (freezes!.length > 0 && others!.length > 0) {
      // Freezes wait for no other order's verdict.
      await new Promise<void>((judged, fail) => (freezing = pay(freezes!, judged)).catch(fail));
      orders = others!;
    }
    open.claimUntilJudged(orders);
    const { turn, leave } = refused.join();
    mayGoOn();
    const paying = Promise.resolve(turn).then(() => pay(orders, leave));
    return (await Promise.all([paying.finally(leave), freezing]))[0];
  }

  /** Resolves once each order is signed, refused or claimed for, so that earlier ones have the first claim on the funds. */
  async function start(orders: Order[], onRefusal: () => void, decided?: () => void): Promise<void> {
    if (!(await wallet.usesRefs({ signal }))) throw new NoRefsError();
    const refs = orders.map(({ ref }) => ref);
    const { forget } = await store.remember(refs, chainId);
    await new Promise<void>((judged) => {
      payNew(orders, onRefusal, judged)
        .then((areDecided) => areDecided && decided?.())
        .then(forget, (error) => store.end(error))
        .finally(judged);
    });
  }

  /** Starts the orders of some open rows in batches, from one of some size on. It resolves with the size to go on with. */
  async function startAll(rows: OrderRow[], size: number, decided?: () => void): Promise<number> {
    const orders: Order[] = [];
    for (const row of rows) {
      const terms = tryTermsOf(row);
      if (terms instanceof Error) setAside(row.ref.toString(), terms);
      else orders.push({ ...terms, barred: row.reason.toString() });
    }
    while (orders.length > 0 && !signal.aborted) {
      const [batch, began] = [orders.splice(0, size), performance.now()];
      let isRefused = false;
      await start(batch, () => (isRefused = true), decided);
      // A refusal's time goes on a proof, which smaller batches would need more often.
      size = nextSize(size, batch.length, isRefused ? 0 : performance.now() - began);
    }
    return size;
  }

  /** Reads orders again, and says whether some no longer wait, as when another replica has decided them. */
  async function retry(refs: string[], decided?: () => void): Promise<boolean> {
    if (refs.length === 0) return false;
    const sql = "SELECT * FROM quillway_find_orders($1, $2) WHERE status = 'pending' AND position > 0";
    const rows = await database.query<OrderRow>(sql, [refs.map((ref) => Buffer.from(ref))]);
    const waiting = new Set(rows.map(({ ref }) => ref.toString()));
    for (const ref of refs) if (!waiting.has(ref)) open.forget(ref);
    await startAll(rows, 1, decided);
    return rows.length < refs.length;
  }

  /** Tries one order at a time, so that those which keep failing take little of the signer's time. Once one passes, all may. */
  async function retrySetAside(): Promise<void> {
    let isRelieved = false;
    while (await sleep(RETRY_ASIDE_MS, signal)) {
      const refs = open.takeTurns(isRelieved ? Infinity : 1);
      if (isRelieved) {
        isRelieved = false;
        while (refs.length > 0) await retry(refs.splice(0, MAX_BATCH));
      } else if (await retry(refs, () => (isRelieved = true))) isRelieved = true;
    }
  }

  retrySetAside().catch((error) => store.end(error));
  let last: OrderRow | undefined;
  let [size, scannedAt] = [1, performance.now()];
  for (let more = true; !signal.aborted && (more || (await sleep(POLL_MS, signal)));) {
    if (!more && performance.now() - scannedAt > (mustRescan ? RETRY_MS : RESCAN_MS))
      [last, scannedAt, mustRescan] = [undefined, performance.now(), false];
    const sql = "SELECT * FROM quillway_queue($1, $2, $3, $4, $5, $6, $7, true)";
    const after: number = Number(last?.position ?? 0);
    const { room } = open;
    const rows: OrderRow[] = await store.read<OrderRow>(sql, [after, last?.ref, room]);
    open.noteClaims(after, rows, rows.length < room);
    [last, more] = [rows.at(-1) ?? last, rows.length === MAX_BATCH];
    size = await startAll(
      rows.filter((row) => isDue(row) && open.add(row.ref.toString(), Number(row.position))),
      size,
    );
  }
  throw signal.reason;
}
