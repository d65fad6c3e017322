// One term of paying an account's orders. Whatever goes wrong ends the term, and the next starts afresh from the database.

import {
  BelowReserveError,
  FeeAboveLimitError,
  FrozenError,
  InsufficientFundsError,
  NotAllowedError,
  type Outcome,
  type Payment,
  reached,
  RefReusedError,
  toAddress,
  type Wallet,
} from "@tallyport/quillway";

import { MAX_BATCH, POLL_MS, sleep } from "./database.js";
import type { OrderRow } from "./orders.js";
import type { Lease } from "./store.js";

/** Bounds a payer's memory. The rest wait in the database. */
const MAX_OPEN_ORDERS = 1 << 14;
/** How long a payer may decide nothing before it gives another replica a try, whose links or signer may work. */
const STALL_MS = 30_000;
const REFUSALS = [
  InsufficientFundsError,
  FeeAboveLimitError,
  BelowReserveError,
  FrozenError,
  NotAllowedError,
  RefReusedError,
];

type Decision = Pick<Outcome, "status" | "reason" | "height"> & { id?: string };

/** It ends only by throwing. */
export async function payOrders(lease: Lease, wallet: Wallet, chainId: string): Promise<never> {
  const { signal } = lease;
  let [open, movedAt] = [0, performance.now()];
  let last: OrderRow | undefined;

  async function decide(payments: Payment[], decisions: Decision[]): Promise<void> {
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
    if (!undecided) return;
    await wallet.checkStore({ signal });
    throw new Error(`an order is still pending: ${undecided.reason}`);
  }

  /** Halves a batch that the wallet refuses, until it has found the orders that are at fault. */
  const pay = (payments: Payment[]): Promise<void> =>
    wallet.sendAll(payments, { signal }).then(
      (outcomes) => decide(payments, outcomes),
      async (error: Error) => {
        if (!REFUSALS.some((kind) => error instanceof kind)) throw error;
        if (payments.length === 1) return decide(payments, [{ status: "rejected", reason: error.message }]);
        await Promise.all([pay(payments.slice(0, payments.length >> 1)), pay(payments.slice(payments.length >> 1))]);
      },
    );

  for (let more = true; more || (await sleep(POLL_MS, signal));) {
    if (open === 0) movedAt = performance.now();
    if (performance.now() - movedAt > STALL_MS) throw new Error("no order has been decided for 30 s");
    const most = Math.min(MAX_BATCH, MAX_OPEN_ORDERS - open);
    const sql = "SELECT * FROM quillway_pending($1, $2, $3, $4, $5, $6, $7)";
    const rows = await lease.read<OrderRow>(sql, [last?.position ?? 0, last?.ref, most]);
    [last, open, more] = [rows.at(-1) ?? last, open + rows.length, rows.length === MAX_BATCH];
    if (rows.length === 0) continue;
    const payments = rows.map((r) => ({
      ref: r.ref.toString(),
      to: toAddress(r.receiver),
      amount: BigInt(r.amount),
      memo: r.memo,
    }));
    const refs = payments.map(({ ref }) => ref);
    lease.remembering(refs, chainId, () => pay(payments)).catch((error) => lease.end(error));
  }
  throw signal.reason;
}
