// Lets the replicas of a service share one account, through PostgreSQL. Only this entry point needs the package `pg`.
// The rules are in the schema, which the Go client shares. docs/wallets/postgres.md is the guide.

import type { Pool, PoolClient, QueryArrayResult } from "pg";

import type { Client } from "./client.js";
import { demand, equal, toHex, utf8 } from "./codec.js";
import { unlessAborted, within } from "./deadline.js";
import type { Cursor } from "./incoming.js";
import { parseAddress, toAddress } from "./keys.js";
import { SCHEMA } from "./schema.js";
import type { Lock, SharedStore } from "./shared.js";
import type { Signed } from "./store.js";
import { Transfer } from "./transfer.js";
import type { Paid, Receipt } from "./verifier.js";

export { SCHEMA };

/** A quarter of the lease in the schema, which leaves one signature 1.5 s. */
const RENEW_MS = 500;
/** Ends a call to a server that has vanished. It is longer than the schema's lock_timeout. */
const CALL_TIMEOUT_MS = 15_000;
/** At a higher level, a transaction would not see what was committed while it waited for a lock. */
const BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED;";
const LOCK_NOT_AVAILABLE = "55P03";

/**
 * The database lacks transfers that the account has signed, as it would after a restore from a backup. No replica
 * signs again until a person has found out which orders those paid.
 */
export class StoppedError extends Error {
  override name = "StoppedError";
}

// Values are written into the SQL, as hex, so that each call is one message. The server times the lease only between
// calls, so a replica that froze between the several messages of a call with parameters would keep its lock for ever.
const bytea = (data: Uint8Array) => `decode('${toHex(data)}', 'hex')`;
function text(value: string): string {
  demand(!/\p{Surrogate}/u.test(value), "a ref or a name must be well-formed Unicode"); // or two could become one
  return `convert_from(${bytea(utf8(value))}, 'UTF8')`;
}
function whole(value: number): number {
  demand(Number.isSafeInteger(value), `${value} is not a whole number`);
  return value;
}

type Rows = string[][];
const isBefore = (a: Cursor, b: Cursor) => (a.height - b.height || a.index - b.index) < 0;
const ignore = () => {};

/** Waits for work, unless the signal aborts or the server has vanished. */
function limited<T>(work: Promise<T>, signal?: AbortSignal): Promise<T> {
  return within({ signal, timeoutMs: CALL_TIMEOUT_MS }, async (limit) => {
    await unlessAborted(work, limit);
    limit.throwIfAborted();
    return work;
  });
}

/** A connection that one caller has to itself. */
class Session {
  lastCallMs = 0;
  /** Set unless the server is known to have no transaction open here. */
  #inDoubt = false;

  private constructor(readonly db: PoolClient) {
    db.on("error", ignore); // the next call fails, where an unheard event would end the process
  }

  static async open(pool: Pool, signal?: AbortSignal): Promise<Session> {
    const connecting = pool.connect();
    try {
      return new Session(await limited(connecting, signal));
    } catch (error) {
      connecting.then((db) => db.release(), ignore);
      throw error;
    }
  }

  /** Sends statements, and returns the rows that any of them gave. */
  async run(sql: string, signal?: AbortSignal): Promise<Rows> {
    const isInTransaction = this.#inDoubt || sql.startsWith(BEGIN);
    this.#inDoubt = true;
    const results: QueryArrayResult[] = [await limited(this.db.query({ text: sql, rowMode: "array" }), signal)].flat();
    const { command } = results.at(-1)!;
    this.lastCallMs = performance.now();
    this.#inDoubt = isInTransaction && command !== "COMMIT" && command !== "ROLLBACK";
    demand(
      command !== "ROLLBACK" || sql === command,
      "the transaction was rolled back, because a statement had failed",
    );
    return results.flatMap((result) => result.rows);
  }

  /** Ends a transaction that is still open. */
  async end(how: "COMMIT" | "ROLLBACK"): Promise<void> {
    if (this.#inDoubt) await this.run(how);
  }

  /** Gives the connection back, or ends it and so rolls back. */
  close(): void {
    if (!this.#inDoubt) this.db.off("error", ignore);
    this.db.release(this.#inDoubt);
  }
}

export interface ReceiveOptions {
  /** Of the cursor. Replicas that give the same name credit each payment once between them. */
  name: string;
  /** The status that each payment must have; `confirmed` by default. */
  wait?: Paid;
  /** Ends the receiving. */
  signal?: AbortSignal;
}

/** One account's part of a database: it hands out nonces, and holds refs and cursors. Give it to `Client.wallet`. */
export class PostgresStore implements SharedStore {
  readonly #pool: Pool;
  readonly #account: Uint8Array;
  /** The chain and the account, as two values in SQL. */
  readonly #key: string;

  private constructor(pool: Pool, chainId: string, address: string) {
    demand(/^[0-9a-f]{64}$/.test(chainId), "a chain id is 64 hex digits");
    this.#pool = pool;
    this.#account = parseAddress(address);
    this.#key = `decode('${chainId}', 'hex'), ${bytea(this.#account)}`;
  }

  /** Makes the tables if they are missing. The pool stays the caller's, to use and to end. */
  static async open(pool: Pool, chainId: string, address: string): Promise<PostgresStore> {
    if (pool.listenerCount("error") === 0) pool.on("error", ignore); // or a restart of the server ends the process
    const store = new PostgresStore(pool, chainId, address);
    const found = await store.#query("SELECT 1 WHERE to_regclass('quillway_accounts') IS NOT NULL");
    // The lock is for replicas that start together.
    const create = `DO $$ BEGIN PERFORM pg_advisory_xact_lock(hashtext('quillway')); END $$;${SCHEMA}`;
    if (found.length === 0) await store.#query(create);
    return store;
  }

  async #using<T>(work: (session: Session) => Promise<T>, signal?: AbortSignal): Promise<T> {
    const session = await Session.open(this.#pool, signal);
    return work(session).finally(() => session.close());
  }

  #query(sql: string, signal?: AbortSignal): Promise<Rows> {
    return this.#using((session) => session.run(sql, signal), signal);
  }

  async lock(nonce: number, last: Transfer | undefined, signal: AbortSignal): Promise<Lock> {
    const seen = `${last?.nonce ?? 0}, ${bytea(last?.bytes ?? new Uint8Array())}`;
    for (;;) {
      const session = await Session.open(this.#pool, signal);
      try {
        const sql = `${BEGIN} SELECT * FROM quillway_lock(${this.#key}, ${whole(nonce)}, ${seen})`;
        const rows = await session.run(sql, signal);
        const why = rows[0]?.[0];
        if (why) {
          await session.end("COMMIT"); // which stops the other replicas
          throw new StoppedError(
            `the account is stopped, because its database may have forgotten payments; see docs/wallets/postgres.md: ${why}`,
          );
        }
        return this.#lockOf(session, rows);
      } catch (error) {
        session.close();
        if ((error as { code?: string }).code !== LOCK_NOT_AVAILABLE) throw error; // or another is signing a large payout
      }
    }
  }

  #lockOf(session: Session, rows: Rows): Lock {
    let isSound = true;
    const run = (sql: string) =>
      session.run(sql).catch((error) => {
        isSound = false;
        throw error;
      });
    return {
      saved: rows.map(([, hex]) => Transfer.parse(hex!)),
      findAll: (refs) => this.#find(refs, run),
      renew: async () => void (performance.now() - session.lastCallMs > RENEW_MS && (await run("SELECT 1"))),
      save: async (records) => void (await run(this.#insert(records))),
      async unlock() {
        if (isSound) await session.end("ROLLBACK").catch(ignore); // a turn that saved nothing needs no sync
        session.close();
      },
    };
  }

  #insert(records: Signed[]): string {
    const rows = records.map(({ ref = "", transfer }) => {
      demand(equal(transfer.fromKey, this.#account), "this is the store of another account");
      return `(${transfer.nonce}, ${text(ref)}, ${bytea(transfer.bytes)})`;
    });
    return `INSERT INTO quillway_transfers (chain, account, nonce, ref, transfer)
      SELECT ${this.#key}, nonce, nullif(ref, ''), transfer FROM (VALUES ${rows}) AS records (nonce, ref, transfer); COMMIT`;
  }

  findAll(refs: string[], signal?: AbortSignal): Promise<Map<string, Transfer>> {
    return this.#find(refs, (sql) => this.#query(sql, signal));
  }

  async #find(refs: string[], query: (sql: string) => Promise<Rows>): Promise<Map<string, Transfer>> {
    if (refs.length === 0) return new Map();
    // LIMIT keeps the planner to one probe of the index for each ref, however old its statistics are.
    const rows = await query(`SELECT wanted.ref, encode(transfer, 'hex')
      FROM (VALUES ${refs.map((ref) => `(${text(ref)})`)}) AS wanted (ref),
      LATERAL (SELECT transfer FROM quillway_transfers WHERE (chain, account, ref) = (${this.#key}, wanted.ref) LIMIT 1) AS found`);
    return new Map(rows.map(([ref, hex]) => [ref!, Transfer.parse(hex!)]));
  }

  async find(ref: string): Promise<Transfer | undefined> {
    return (await this.findAll([ref])).get(ref);
  }

  async since(nonce: number): Promise<Transfer[]> {
    const rows = await this.#query(`SELECT encode(transfer, 'hex') FROM quillway_transfers
      WHERE (chain, account) = (${this.#key}) AND nonce >= ${whole(nonce)} ORDER BY position`);
    return rows.map(([hex]) => Transfer.parse(hex!));
  }

  /** Adds transfers that were signed elsewhere, or that the database has lost. It works on a stopped account too. */
  async save(records: Signed[]): Promise<void> {
    if (records.length > 0) await this.#query(`${BEGIN} SELECT quillway_hold(${this.#key}); ${this.#insert(records)}`);
  }

  /**
   * Credits each payment to the account exactly once, in the chain's order, however many replicas run it under one name.
   * It calls `credit` in the transaction that moves the name's cursor. That transaction may yet fail, so `credit` must
   * change nothing outside it. Other replicas wait for it, so the server ends it if it is idle for 2 s.
   *
   * It runs until the signal aborts or something throws. Then call it again: it goes on from the saved cursor.
   */
  async receive(
    client: Client,
    { name, wait, signal }: ReceiveOptions,
    credit: (db: PoolClient, receipt: Receipt) => Promise<unknown>,
  ): Promise<void> {
    let known = await this.#advance(name, { height: 0, index: 0 });
    for await (const receipt of client.incoming(toAddress(this.#account), { from: known, wait, signal })) {
      if (!isBefore(known, receipt.next)) continue; // another replica has credited it
      const was = await this.#advance(name, receipt.next, (db, was) => {
        // To move it now would pass over the payments whose credits were lost.
        demand(
          !isBefore(was, known),
          "the cursor has gone back, as after a restore from a backup; receive again to credit what was lost",
        );
        return credit(db, receipt);
      });
      known = isBefore(receipt.next, was) ? was : receipt.next;
    }
  }

  /** Moves a cursor forward, and credits nothing on the way. Use it to start at a height, or to pass a `HoleError`. */
  async skip(name: string, to: Cursor): Promise<void> {
    await this.#advance(name, to);
  }

  /**
   * Moves a cursor to a place unless it is there or beyond, and returns where it was. If it moves, it does so in one
   * transaction with any work.
   */
  #advance(name: string, to: Cursor, work?: (db: PoolClient, was: Cursor) => Promise<unknown>): Promise<Cursor> {
    return this.#using(async (session) => {
      const place = `${text(name)}, ${whole(to.height)}, ${whole(to.index)}`;
      const [row] = await session.run(`${BEGIN} SELECT * FROM quillway_advance(${this.#key}, ${place})`);
      const was = { height: Number(row![0]), index: Number(row![1]) };
      if (work && isBefore(was, to)) await limited(work(session.db, was));
      await session.end(isBefore(was, to) ? "COMMIT" : "ROLLBACK");
      return was;
    });
  }
}
