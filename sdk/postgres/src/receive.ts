// Crediting each deposit once, by a plan. The rules are in receive.sql.

import { type Client, type Cursor, HoleError, type Paid, type Receipt } from "@tallyport/quillway";
import type { PoolClient } from "pg";

import { CALL_TIMEOUT_MS, type Database, RETRY_MS, sleep } from "./database.js";
import { Feed } from "./feed.js";
import { unlessOtherSchema } from "./store.js";

/** So many credits share one commit, which comes sooner if they take `COMMIT_AFTER_MS`. */
const MAX_CREDITS = 256;
const COMMIT_AFTER_MS = 1000;
/** How soon a `receive` with nothing to do notices that credits were lost. */
const CHECK_CURSOR_MS = 5000;
/** How far a receiver looks for a deposit that can be credited. If none can, the service is at fault, and not they. */
const MAX_FAILURES_IN_A_ROW = 4096;
/** How long it waits for those deposits. */
const GATHER_MS = 1000;
/** The codes of bad data, a broken constraint, a trigger's error, and a failure that a credit has not passed on. */
const MAY_BE_A_CREDITS = /^(22|23|P0|25P02)/;

export type Deposit = Receipt & { next: Cursor };
/**
 * Writes one deposit into your own tables. Its transaction may yet fail, so it must change nothing outside it. Other replicas
 * wait for the transaction, so the server ends it if it is idle for 5 s.
 */
export type Credit = (tx: PoolClient, deposit: Deposit) => Promise<unknown>;

interface Source {
  client: Client;
  address: string;
  wait?: Paid;
  signal?: AbortSignal;
}

const BEGINNING: Cursor = { height: 0, index: 0 };
const isBefore = (a: Cursor, b: Cursor) => (a.height - b.height || a.index - b.index) < 0;
const after = (at: Cursor, batch: Deposit[]) => batch.filter(({ next }) => isBefore(at, next));
const placeOf = ({ height, index }: Cursor): Cursor => ({ height, index });

/** The database also writes Go's field `known`. */
function parseCursor(text: string): Cursor {
  const { known: _, ...cursor } = JSON.parse(text);
  return cursor;
}

/** The failure of the service's own `Credit`. */
class CreditFailure {
  constructor(
    readonly deposit: Deposit,
    readonly cause: unknown,
    /** Those of its transaction, whose credits were rolled back with it. */
    readonly earlier: Deposit[] = [],
    readonly at = BEGINNING,
  ) {}

  /** Says which deposit it was. */
  explain(prefix: string): Error {
    const alone = JSON.stringify({ from: placeOf(this.deposit), to: placeOf(this.deposit.next) });
    const message = `the deposit ${this.deposit.id} could not be credited (to give it up, add ${alone} to the plan's skips)`;
    return new Error(`${prefix}${message}: ${this.cause}`, { cause: this.cause });
  }
}

/** One call of `receive`. */
export class Receiver {
  readonly #database: Database;
  /** As `quillway_read_plan` gives it. */
  readonly #plan: string;
  readonly #skips: { from: Cursor; to: Cursor }[];
  readonly #source: Source;
  readonly #credit: Credit;
  /** Where the cursor was last seen. Every deposit after it is in the feed, or is skipped. */
  #reached = BEGINNING;

  private constructor(database: Database, plan: string, source: Source, credit: Credit) {
    [this.#database, this.#plan, this.#source, this.#credit] = [database, plan, source, credit];
    this.#skips = JSON.parse(plan).skips;
  }

  static async run(database: Database, written: string, source: Source, credit: Credit): Promise<void> {
    const [row] = await database
      .query<{ plan: string }>("SELECT quillway_read_plan($1, $2) AS plan", [Buffer.from(written)])
      .catch(unlessOtherSchema);
    const [receiver, ending] = [new Receiver(database, row!.plan, source, credit), new AbortController()];
    const signal = AbortSignal.any([ending.signal, source.signal ?? ending.signal]);
    await receiver.#advance(async (at) => at).catch(unlessOtherSchema);
    const retrying = receiver.#retrySetAside(signal);
    try {
      await receiver.#run(signal);
    } catch (error) {
      if (!(error instanceof CreditFailure)) unlessOtherSchema(error as { code?: string });
      database.report(error.explain(""));
      throw error.cause; // as it was thrown, since the service may look for its own errors
    } finally {
      ending.abort();
      await retrying;
    }
  }

  /** Calls a function whose first parameters are the account and the plan. */
  async #call(name: string, values: unknown[], tx?: PoolClient): Promise<(string | null)[]> {
    const sql = `SELECT ${name}($1, $2${values.map((_, i) => `, $${i + 3}`).join("")}) AS value`;
    const rows = await this.#database.query<{ value: string | null }>(sql, [this.#plan, ...values], tx);
    return rows.map(({ value }) => value);
  }

  /** Begins again inside each gap that the plan accepts. */
  async #run(signal: AbortSignal): Promise<void> {
    for (let hole: HoleError | undefined, last: string | undefined; ;) {
      const values = [JSON.stringify(this.#reached), hole?.firstHeight, hole?.lastHeight];
      const [from] = await this.#call("quillway_read_from", values);
      if (hole && (!from || from === last)) {
        const skip = JSON.stringify({ from: placeOf(hole.next), to: hole.next });
        hole.message += `. To accept the gap, add this to the plan's skips: ${skip}`;
        throw hole;
      }
      try {
        const [named] = await this.#call("quillway_with_block", [(last = from!)]);
        return await this.#follow(parseCursor(named!), signal);
      } catch (error) {
        if (!(error instanceof HoleError)) throw error;
        hole = error;
      }
    }
  }

  async *#unskipped(from: Cursor, signal: AbortSignal): AsyncGenerator<Deposit> {
    const { client, address, wait } = this.#source;
    for await (const deposit of client.incoming(address, { from, wait, signal }))
      if (!this.#skips.some(({ from, to }) => isBefore(from, deposit.next) && !isBefore(to, deposit.next)))
        yield deposit;
  }

  /** Credits the deposits after a place, until the signal aborts. */
  async #follow(from: Cursor, signal: AbortSignal): Promise<void> {
    const feed = new Feed(this.#unskipped(from, signal));
    for (let batch: Deposit[] = []; !signal.aborted; batch = after(this.#reached, batch)) {
      if (batch.length === 0 && !(await feed.awaitOne(CHECK_CURSOR_MS))) {
        await this.#call("quillway_check_cursor", [this.#reached.height, this.#reached.index]);
        continue;
      }
      await feed.addReady(batch, MAX_CREDITS);
      batch = after(this.#reached, batch); // another replica may have credited some of them, or all
      if (batch.length > 0) await this.#creditSome(batch).catch((error) => this.#getPast(error, batch, feed));
    }
  }

  /** Takes the next deposits, and commits the credits of at least the first. */
  #creditSome(batch: Deposit[]): Promise<void> {
    return this.#creditWith(this.#credit, batch).catch((error) => {
      if (!MAY_BE_A_CREDITS.test(error?.code ?? "")) throw error;
      return this.#creditWith(this.#checkedCredit, batch);
    });
  }

  /** Also fails for what would otherwise show only at the commit, such as a deferred constraint. */
  readonly #checkedCredit: Credit = async (tx, deposit) => {
    await this.#credit(tx, deposit);
    await tx.query(
      "SAVEPOINT quillway_check; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO quillway_check; RELEASE quillway_check",
    );
  };

  #creditWith(credit: Credit, batch: Deposit[]): Promise<void> {
    return this.#advance(async (at, tx) => {
      const [began, due] = [performance.now(), after(at, batch).slice(0, MAX_CREDITS)];
      if (due.length === 0) return at;
      for (const [i, deposit] of due.entries()) {
        await this.#creditOne(credit, tx, deposit, due, i, at);
        at = deposit.next;
        if (performance.now() - began > COMMIT_AFTER_MS) break;
      }
      return this.#move(tx, at, {});
    });
  }

  async #creditOne(
    credit: Credit,
    tx: PoolClient,
    deposit: Deposit,
    due: Deposit[] = [],
    done = 0,
    at?: Cursor,
  ): Promise<void> {
    try {
      await this.#database.hangs.watch(deposit.id, tx, () => credit(tx, deposit));
    } catch (cause) {
      throw new CreditFailure(deposit, cause, due.slice(0, done), at);
    }
  }

  async #move(tx: PoolClient, to: Cursor, setAside: Record<string, Cursor>): Promise<Cursor> {
    await this.#call("quillway_move_cursor", [JSON.stringify(to), JSON.stringify(setAside)], tx);
    return to;
  }

  /** Runs work with the cursor locked, and notes where work has left it. */
  async #advance(work: (at: Cursor, tx: PoolClient) => Promise<Cursor>): Promise<void> {
    this.#reached = await this.#withCursor(this.#reached, work);
  }

  /** Fails if the cursor is before a place that it had reached. */
  #withCursor<T>({ height, index }: Cursor, work: (at: Cursor, tx: PoolClient) => Promise<T>): Promise<T> {
    let working: Promise<T> | undefined;
    const transaction = this.#database.transact(async (tx) => {
      const [at] = await this.#call("quillway_take_cursor", [height, index], tx);
      return (working = work(parseCursor(at!), tx));
    });
    return transaction.catch(async (error) => {
      // A transaction that ran out of time does not say in whose credit. The work does, once its connection is closed.
      const failure = await Promise.race([working?.catch((failure: unknown) => failure), sleep(RETRY_MS)]);
      if (failure === error || !(failure instanceof CreditFailure)) throw error;
      throw new CreditFailure(failure.deposit, error, failure.earlier, failure.at);
    });
  }

  /** Keeps a deposit whose credit has failed from holding others up. It adds to the batch what it takes from the feed. */
  async #getPast(failure: unknown, batch: Deposit[], feed: Feed<Deposit>): Promise<void> {
    if (!(failure instanceof CreditFailure)) throw failure;
    if (failure.earlier.length > 0) return this.#creditSome(failure.earlier);
    const [hasLasted] = await this.#database
      .transact((tx, limit) => {
        limit(CALL_TIMEOUT_MS);
        return this.#call("quillway_note_failure", [failure.at.height, failure.at.index], tx);
      })
      .catch(() => []);
    if (hasLasted !== "t") throw failure;
    await feed.addReady(batch, MAX_FAILURES_IN_A_ROW + 1, GATHER_MS);
    await this.#setAside(batch);
  }

  /** Commits the first credit that passes, and sets aside the deposits before it. */
  async #setAside(batch: Deposit[]): Promise<void> {
    const failures: CreditFailure[] = [];
    await this.#advance(async (at, tx) => {
      for (const deposit of after(at, batch)) {
        const hang = this.#database.hangs.resting(deposit.id);
        if (hang) {
          failures.push(new CreditFailure(deposit, hang.cause));
          continue;
        }
        await tx.query("SAVEPOINT quillway_credit");
        const failure = await this.#creditOne(this.#checkedCredit, tx, deposit).catch(
          (failure: CreditFailure) => failure,
        );
        if (!failure)
          return this.#move(
            tx,
            deposit.next,
            Object.fromEntries(failures.map(({ deposit }) => [deposit.id, placeOf(deposit)])),
          );
        failures.push(failure);
        await tx.query("ROLLBACK TO quillway_credit; RELEASE quillway_credit").catch(() => Promise.reject(failures[0]));
      }
      if (failures.length > 0) throw failures[0];
      return at;
    });
    for (const failure of failures) this.#database.report(failure.explain("set aside, to be tried again: "));
  }

  /** Goes round the deposits that are set aside, and rests after each that fails again. It never throws. */
  async #retrySetAside(signal: AbortSignal): Promise<void> {
    do {
      // The receiver's own statements report a database that fails.
      for (const id of await this.#call("quillway_set_aside", []).catch(() => [])) {
        if (signal.aborted) return;
        if (this.#database.hangs.resting(id!)) continue;
        await this.#retry(id!, signal).catch((error) => {
          if (!signal.aborted)
            this.#database.report(error instanceof CreditFailure ? error.explain("still set aside: ") : error);
          return sleep(RETRY_MS, signal);
        });
      }
    } while (await sleep(CHECK_CURSOR_MS, signal));
  }

  async #retry(id: string, signal: AbortSignal): Promise<void> {
    const { client, address: account, wait } = this.#source;
    const receipt = await client.receipt(id, { account, wait, signal, timeoutMs: CALL_TIMEOUT_MS });
    const next = { height: receipt.height, index: receipt.index + 1, chain_id: client.genesis.chainId };
    await this.#withCursor(BEGINNING, async (_, tx) => {
      const [isOwed] = await this.#call("quillway_take_set_aside", [id], tx);
      if (isOwed === "t") await this.#creditOne(this.#credit, tx, Object.assign(receipt, { next }));
    });
  }
}
