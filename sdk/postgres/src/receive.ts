// Crediting each deposit once.

import type { Cursor, Receipt } from "@tallyport/quillway";
import type { PoolClient } from "pg";

import { type Database, sleep } from "./database.js";

/** So many credits share one commit, which comes sooner if they take `COMMIT_AFTER_MS`. */
const MAX_CREDITS = 256;
const COMMIT_AFTER_MS = 1000;
/** How soon a `receive` with nothing to do notices that credits were lost. */
const CHECK_CURSOR_MS = 5000;

export type Deposit = Receipt & { next: Cursor };
export type Credit = (tx: PoolClient, deposit: Deposit) => Promise<unknown>;
type Row = Record<string, string | null>;

const isBefore = (a: Cursor, b: Cursor) => (a.height - b.height || a.index - b.index) < 0;
const hasBegun = (at: Cursor) => isBefore({ height: 0, index: 0 }, at);

/** Keeps the longest list. Lists only grow, and replies may come out of order. */
function rememberSkips(database: Database, name: string, row?: Row): void {
  const skips = row?.shared ?? "";
  if (skips.length > (database.skips.get(name)?.length ?? 0)) database.skips.set(name, skips);
}

/** Locks a cursor while work runs, and saves the one that work returns, if any. It resolves with where the cursor then is. */
async function withCursor(
  database: Database,
  name: string,
  why: "crediting" | "skipping",
  work: (at: Cursor, tx: PoolClient) => Promise<Cursor | undefined>,
): Promise<Cursor> {
  let moved: Row | undefined;
  const reached = await database.transact(async (tx) => {
    const sql = "SELECT *, quillway_share_skips($1, $2, $4) AS shared FROM quillway_lock_cursor($1, $2, $3)";
    const wanted = [Buffer.from(name), database.mayHaveSkipped.get(name) ?? false, database.skips.get(name)];
    const row = (await database.query<Row>(sql, wanted, tx))[0]!;
    rememberSkips(database, name, row);
    const at: Cursor = { height: Number(row.height), index: Number(row.index) };
    if (row.balance) [at.balance, at.nonce] = [row.balance, Number(row.nonce)];
    if (row.gap_balance)
      at.gap = { height: Number(row.gap_height), balance: row.gap_balance, nonce: Number(row.gap_nonce) };
    const to = await work(at, tx);
    if (!to) return at;
    const values = [
      Buffer.from(name),
      to.height,
      to.index,
      to.balance,
      to.nonce,
      to.gap?.height,
      to.gap?.balance,
      to.gap?.nonce,
      why === "skipping",
    ];
    const move = "SELECT quillway_move_cursor($1, $2, $3, $4, $5, $6, $7, $8, $9, $10) AS shared";
    [moved] = await database.query<Row>(move, values, tx);
    return to;
  });
  rememberSkips(database, name, moved);
  return reached;
}

export async function skip(database: Database, name: string, to: Cursor): Promise<void> {
  await withCursor(database, name, "skipping", async (at) => (isBefore(to, at) ? undefined : to));
  if (hasBegun(to)) database.mayHaveSkipped.set(name, true);
}

/** Waits for a promise, and runs a check every so often meanwhile. It fails if the check does. */
async function checking<T>(promise: Promise<T>, check: () => Promise<unknown>): Promise<T> {
  const settled = new AbortController();
  const settle = () => settled.abort();
  promise.then(settle, settle);
  while (await sleep(CHECK_CURSOR_MS, settled.signal)) await check();
  return promise;
}

/** Yields all that a source has ready, in batches. */
async function* batches<T>(source: AsyncIterator<T>, whileIdle: () => Promise<unknown>): AsyncGenerator<T[]> {
  const ask = () => {
    const next = source.next();
    next.catch(() => undefined); // it is thrown when it is awaited, after the batch before it
    return next;
  };
  for (let next = ask(), item; !(item = await checking(next, whileIdle)).done;) {
    const [batch, later] = [[item.value], new Promise<undefined>((resolve) => setImmediate(resolve, undefined))];
    for (next = ask(); batch.length < MAX_CREDITS; next = ask()) {
      const ready = await Promise.race([next.catch(() => undefined), later]);
      if (!ready || ready.done) break;
      batch.push(ready.value);
    }
    yield batch;
  }
}

export async function receive(
  database: Database,
  name: string,
  incoming: (from: Cursor) => AsyncIterator<Deposit>,
  credit: Credit,
): Promise<void> {
  let known = await withCursor(database, name, "crediting", async () => undefined);
  if (!database.mayHaveSkipped.has(name)) database.mayHaveSkipped.set(name, hasBegun(known));
  const reached = () => [Buffer.from(name), known.height, known.index];
  const check = async () => {
    const sql = "SELECT quillway_share_skips($1, $2, $5) AS shared FROM quillway_check_cursor($1, $2, $3, $4)";
    rememberSkips(database, name, (await database.query<Row>(sql, [...reached(), database.skips.get(name)]))[0]);
  };
  for await (const batch of batches(incoming(known), check)) {
    // Another replica may have credited some of them, or all.
    while (isBefore(known, batch.at(-1)!.next)) {
      known = await withCursor(database, name, "crediting", async (at, tx) => {
        const due = batch.filter(({ next }) => isBefore(at, next));
        const places = [due.map(({ next }) => next.height), due.map(({ next }) => next.index)];
        const sql = "SELECT quillway_check_credit($1, $2, $3, $4, $5, $6, $7) AS allowed";
        const [row] = await database.query<Row>(sql, [...reached(), batch[0]!.timeMs, ...places], tx);
        const began = performance.now();
        let to: Cursor | undefined;
        for (const deposit of due.slice(0, Number(row!.allowed))) {
          await credit(tx, deposit);
          to = deposit.next;
          if (performance.now() - began > COMMIT_AFTER_MS) break;
        }
        return to;
      });
    }
  }
}
