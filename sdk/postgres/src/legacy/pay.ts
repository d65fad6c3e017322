// One term of paying an account's orders. Whatever goes wrong for all of them ends the term, and the next starts afresh from the database.

import {
  BelowReserveError,
  isRefusal,
  type Outcome,
  type Payment,
  reached,
  type Wallet,
  WrongKeysError,
} from "@tallyport/quillway";

import { type Database, MAX_BATCH, POLL_MS, RETRY_MS, sleep } from "../database.js";
import { type OrderRow, termsOf } from "../orders.js";
import { paymentOf } from "../terms.js";
import { MAX_OPEN_ORDERS } from "../openorders.js";
import { RETRY_ASIDE_MS, STOP_EVERY_ORDER } from "../pay.js";
import { awaitOpeners } from "../reject.js";
import { type Lease, SwitchedError } from "./lease.js";
import { SignedOrders } from "./signed.js";
import { Window } from "./window.js";

/** How often the holder of the lease asks whether the network has switched. */
const LOOK_FOR_REFS_MS = 2000;
/** How long a payer may decide nothing before it gives another replica a try, whose links or signer may work. */
const STALL_MS = 30_000;
/** How often a payer with no open order reads from the start. Logical replication has positions begin again. */
const REREAD_MS = 1000;
/** Takes the place of `STALL_MS` while every open order is set aside, since this replica's signer may be at fault. */
const HAND_OVER_MS = 3000;

type Decision = Pick<Outcome, "status" | "reason" | "height"> & { id?: string };

type Named = Payment & { ref: string };

/**
 * It ends only by throwing. `failedAt` has the orders that were set aside, by ref. It outlasts a term, so that the next takes
 * others first.
 */
export async function payOrders(
  database: Database,
  lease: Lease,
  wallet: Wallet,
  chainId: string,
  failedAt: Map<string, number>,
  lookForRefs: (signal: AbortSignal) => Promise<boolean>,
): Promise<never> {
  const { signal } = lease;
  let [open, movedAt] = [0, performance.now()];
  let last: OrderRow | undefined;
  let hadSwitched: Promise<boolean> | undefined;
  let rereadAt = performance.now();
  /** The open orders that the wallet could not sign, as when a key service refuses one. They stay pending. */
  const aside = new Set<Named>();
  let lastFailure: Error | undefined;
  const window = new Window();
  const signedOrders = new SignedOrders();
  lease.onSaved = (records, signingMs) => {
    window.noteSaved(records, signingMs);
    for (const { ref } of records) signedOrders.add(ref, true);
  };

  async function decide(payments: Payment[], decisions: Decision[]): Promise<void> {
    const rejects = decisions.some(({ status }) => status === "rejected");
    if (rejects && (await wallet.usesRefs({ signal }).catch(() => false))) throw new SwitchedError(); // only a close can reject now
    for (const { ref } of payments) {
      window.noteDecided(ref);
      failedAt.delete(ref!);
    }
    const columns = [
      payments.map(({ ref }) => Buffer.from(ref!)),
      decisions.map(({ status }) => (reached(status) ? "confirmed" : status)),
      decisions.map(({ status, reason }) => Buffer.from((status === "rejected" && reason) || "")),
      decisions.map(({ status, id }) => (reached(status) ? id : "")),
      decisions.map(({ height }) => height ?? 0),
    ];
    await lease.write("SELECT quillway_decide($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)", columns, { decided: 1 });
    [open, movedAt] = [open - payments.length, performance.now()];
    const undecided = decisions.find(({ status }) => status === "pending");
    if (!undecided) return payments.forEach(({ ref }, i) => signedOrders.remove(ref!, reached(decisions[i]!.status)));
    await wallet.checkStore({ signal });
    throw new Error(`an order is still pending: ${undecided.reason}`);
  }

  /** An order that is too small to open its receiver is tried again, after the earlier ones that may open it. */
  const send = (payments: Payment[]): Promise<Outcome[]> =>
    wallet.sendAll(payments, { signal }).catch(async (error) => {
      if (payments.length > 1 || !(error instanceof BelowReserveError)) throw error;
      await awaitOpeners(database, { ref: payments[0]!.ref! }, signal);
      return wallet.sendAll(payments, { signal });
    });

  function setAside(payment: Named, cause: unknown): void {
    lastFailure = new Error(`the order "${payment.ref}" is set aside, to be tried again: ${cause}`, { cause });
    failedAt.set(payment.ref, performance.now());
    window.noteDecided(payment.ref);
    signedOrders.remove(payment.ref, false);
    aside.add(payment);
    database.report(lastFailure);
  }

  /** Halves a batch that the wallet refuses or cannot sign, until it has found the orders that are at fault. */
  const pay = (payments: Named[], refusalCounts = signedOrders.watch()): Promise<void> =>
    send(payments).then(
      (outcomes) => decide(payments, outcomes),
      async (error: Error) => {
        const isRefused = isRefusal(error) && !(error instanceof WrongKeysError);
        if (!isRefused && (signal.aborted || STOP_EVERY_ORDER.some((kind) => error instanceof kind))) throw error;
        if (payments.length === 1 && isRefused && !refusalCounts())
          return signedOrders.settled(payments[0]!.ref, signal).then(() => pay(payments));
        if (payments.length === 1 && isRefused)
          return decide(payments, [{ status: "rejected", reason: error.message }]);
        if (payments.length === 1) return setAside(payments[0]!, error);
        await Promise.all([pay(payments.slice(0, payments.length >> 1)), pay(payments.slice(payments.length >> 1))]);
      },
    );

  /**
   * Resolves once the wallet has been given all the payments: at once those that an earlier term has signed, and the rest as
   * the window admits them.
   */
  async function start(payments: Named[]): Promise<void> {
    const refs = payments.map(({ ref }) => ref);
    const { signed, forget } = await lease.remember(refs, chainId);
    for (const ref of refs) if (signed.has(ref)) signedOrders.add(ref, false);
    const parts: Promise<void>[] = [];
    const give = (part: Named[]) => {
      if (part.length > 0) parts.push(pay(part).catch((error) => lease.end(error)));
    };
    give(payments.filter(({ ref }) => signed.has(ref)));
    const fresh = payments.filter(({ ref }) => !signed.has(ref));
    do give(fresh.splice(0, window.admit(fresh)));
    while (fresh.length > 0 && (await sleep(POLL_MS, signal)));
    void Promise.all(parts).then(forget);
  }

  /** Tries one order at a time, so that those which keep failing take little of the signer's time. Once one passes, all may. */
  async function retrySetAside(): Promise<void> {
    while (await sleep(RETRY_ASIDE_MS, signal)) {
      if (aside.size === 0) continue;
      const one = [...aside].reduce((a, b) => (failedAt.get(b.ref)! < failedAt.get(a.ref)! ? b : a));
      aside.delete(one);
      await pay([one]);
      if (failedAt.has(one.ref)) continue;
      const rest = [...aside];
      aside.clear();
      while (rest.length > 0) await start(rest.splice(0, MAX_BATCH));
    }
  }

  async function endIfStalled(): Promise<void> {
    while (await sleep(RETRY_MS, signal)) {
      if (open === 0) movedAt = performance.now();
      if (performance.now() - movedAt > STALL_MS) lease.end(new Error("no order has been decided for 30 s"));
      if (lastFailure && aside.size === open && performance.now() - movedAt > HAND_OVER_MS) lease.end(lastFailure);
    }
  }

  async function endIfSwitched(): Promise<void> {
    while (!(await lookForRefs(signal)) && (await sleep(LOOK_FOR_REFS_MS, signal)));
    lease.end(new SwitchedError()); // unless it has ended
  }

  void endIfStalled();
  void endIfSwitched();
  retrySetAside().catch((error) => lease.end(error));
  for (let more = true; !signal.aborted && (more || (await sleep(POLL_MS, signal)));) {
    if (open === 0 && performance.now() - rereadAt > REREAD_MS) [last, rereadAt] = [undefined, performance.now()];
    const most = Math.min(MAX_BATCH, MAX_OPEN_ORDERS - open);
    const sql = "SELECT * FROM quillway_pending($1, $2, $3, $4, $5, $6, $7)";
    const rows = await lease.read<OrderRow>(sql, [last?.position ?? 0, last?.ref, most]);
    [last, open, more] = [rows.at(-1) ?? last, open + rows.length, rows.length === MAX_BATCH];
    if (rows.length === 0) continue;
    // Tables that were restored from before the switch still give a lease, and with it orders that may have been rejected since.
    if (await (hadSwitched ??= wallet.usesRefs({ signal }))) throw new SwitchedError();
    const payments = rows.map(termsOf).map(paymentOf);
    for (const payment of payments) if (failedAt.has(payment.ref)) aside.add(payment);
    await start(payments.filter(({ ref }) => !failedAt.has(ref)));
  }
  throw signal.reason;
}
