// Calls to one account's part of the database. The rules are in the functions of the Go package's SQL files.

import { readFile } from "node:fs/promises";
import type { Socket } from "node:net";
import { setTimeout } from "node:timers/promises";

import pg, { type Pool, type PoolClient } from "pg";

import { Hangs } from "./hangs.js";

/** Ends a call to a server that has vanished. */
export const CALL_TIMEOUT_MS = 15_000;
const TRANSACTION_TIMEOUT_MS = 60_000;
const CANCEL_TIMEOUT_MS = 1000;
export const SCHEMA_VERSION = 6;
/** After so long a silence the system probes a connection, and ends it about 10 s later if its server has vanished. */
const KEEP_ALIVE_MS = 2000;
const WARN_EVERY_MS = 60_000;
export const POLL_MS = 25;
export const RETRY_MS = 250;
export const MAX_BATCH = 4096;

/** Resolves with whether the signal has lasted. */
export const sleep = (ms: number, signal?: AbortSignal): Promise<boolean> =>
  setTimeout(ms, true, { signal }).catch(() => false);

const ignore = () => undefined;
const { BYTEA } = pg.types.builtins;
/** All but bytes come as text, whatever parsers the service has set. One that made numbers of amounts would round them. */
const types = { getTypeParser: (type: number) => (type === BYTEA ? pg.types.getTypeParser(BYTEA) : String) };

/** What node-postgres has for cancelling, and its types leave out. */
type Backend = PoolClient & { host: string; port: number; processID: number; secretKey: number };
type Canceller = pg.Connection & {
  connect(portOrPath: number | string, host?: string): void;
  cancel(processID: number, secretKey: number): void;
};

/** Ends a connection's statement. A server that waits for a lock or its standby does not notice a closed connection. */
async function cancel({ host, port, processID, secretKey }: Backend): Promise<void> {
  const canceller = new pg.Connection() as Canceller;
  const ended = new Promise((resolve) => canceller.on("end", resolve).on("error", resolve));
  canceller.on("connect", () => canceller.cancel(processID, secretKey));
  if (host.startsWith("/")) canceller.connect(`${host}/.s.PGSQL.${port}`);
  else canceller.connect(port, host);
  await Promise.race([ended, setTimeout(CANCEL_TIMEOUT_MS, undefined, { ref: false })]);
  canceller.stream.destroy();
}

/** Each would take as long as a call may to show that its server is gone. */
function closeIdle(pool: Pool): void {
  for (let left = pool.idleCount; left > 0; left--)
    pool.connect((_, client) => client?.on("error", ignore).release(true));
}

/** Work on a connection. It may give itself a new time limit, or none. */
type Work<T> = (connection: PoolClient, limit: (ms?: number) => void) => Promise<T>;

/** Closes a connection on which anything has failed. That rolls back, and lets go of a server that is no longer the primary. */
async function borrow<T>(pool: Pool, work: Work<T>): Promise<T> {
  // It listens at once. An error in the very packet that ends the login would come before a promise resolves, and end the process.
  const connection = await new Promise<PoolClient>((resolve, reject) =>
    pool.connect((error, client) => (client ? resolve(client.on("error", ignore)) : reject(error))),
  );
  (connection as unknown as pg.Client & { connection: { stream: Partial<Socket> } }).connection.stream.setKeepAlive?.(
    true,
    KEEP_ALIVE_MS,
  );
  let [failed, late] = [true, false];
  let timer: NodeJS.Timeout | undefined;
  try {
    const result = await new Promise<T>((resolve, reject) => {
      const expire = () => {
        late = true;
        reject(new Error("a call to the database took too long"));
      };
      const limit = (ms?: number) => {
        clearTimeout(timer);
        if (ms && !late) timer = globalThis.setTimeout(expire, ms);
      };
      limit(CALL_TIMEOUT_MS);
      work(connection, limit).then(resolve, reject);
    });
    failed = false;
    return result;
  } finally {
    clearTimeout(timer);
    if (late) closeIdle(pool);
    if (late) await cancel(connection as Backend).catch(ignore);
    if (!failed) connection.off("error", ignore);
    connection.release(failed);
  }
}

const WARNING_CLASS = "01";
/** The part of the server that warns of a cancelled wait for the standby. Its name is the same in every language. */
const STANDBY_ROUTINE = "SyncRepWaitForLSN";
type Warn = (warning: Error) => void;

/**
 * Takes one warning for a failure: if a commit's wait for the standby is cancelled, the server only warns. No later statement
 * can make up for that, since it may reach another server.
 */
async function queryStrictly(connection: PoolClient, warn: Warn, text: string, values?: unknown[]) {
  let warning: Error | undefined;
  const hear = ({ code, message, routine }: { code?: string; message?: string; routine?: string }) => {
    if (!code?.startsWith(WARNING_CLASS)) return;
    const heard = new Error(`the database warned: ${message}`);
    if (!routine || routine === STANDBY_ROUTINE)
      warning = heard; // one that names none may be that one
    else warn(heard);
  };
  connection.on("notice", hear);
  const result = await connection.query({ text, values, types }).finally(() => connection.off("notice", hear));
  if (warning) throw warning;
  return result;
}

/** It names its level, since at a higher one it would not see what was committed while it waited for a lock. */
function transact<T>(pool: Pool, warn: Warn, work: Work<T>): Promise<T> {
  return borrow(pool, async (tx, limit) => {
    await tx.query("BEGIN ISOLATION LEVEL READ COMMITTED");
    limit(TRANSACTION_TIMEOUT_MS);
    const result = await work(tx, limit);
    limit(CALL_TIMEOUT_MS);
    const { command } = await queryStrictly(tx, warn, "COMMIT");
    if (command !== "COMMIT") throw new Error("a statement of the transaction failed, so it was rolled back");
    return result;
  });
}

export class Database {
  readonly #pool: Pool;
  /** The chain's id and the address, by which every statement names the account. */
  readonly #key: Buffer;
  /** Is told of each failure that a call will try to get past. */
  report: (error: unknown) => void = ignore;
  readonly hangs = new Hangs();
  #warnedAt = -Infinity;
  /** Passes on few of the server's warnings, since some come with every write. */
  readonly #warn: Warn = (warning) => {
    if (performance.now() - this.#warnedAt < WARN_EVERY_MS) return;
    this.#warnedAt = performance.now();
    this.report(warning);
  };

  private constructor(pool: Pool, key: Buffer) {
    [this.#pool, this.#key] = [pool, key];
  }

  static async open(
    pool: Pool,
    chain: Uint8Array,
    address: Uint8Array,
    earlier: { key: Buffer; height: number },
    isDevnet: boolean,
    hasRefs: boolean,
  ): Promise<Database> {
    // With no listener, a restart of the server would end the process.
    if (!pool.listeners("error").includes(ignore)) pool.on("error", ignore);
    pool.options.connectionTimeoutMillis ||= CALL_TIMEOUT_MS; // or a silent server would keep a place in the pool for good
    const schema = await readFile(new URL("schema.sql", import.meta.url), "utf8");
    const key = Buffer.concat([chain, address]);
    await transact(pool, ignore, async (tx, limit) => {
      // The lock is for replicas that start together.
      await tx.query(`SET LOCAL idle_in_transaction_session_timeout = '5s'; SET LOCAL statement_timeout = 0;
        SELECT pg_advisory_xact_lock(hashtext('quillway_open'))`);
      const found = await tx.query(`SELECT FROM pg_proc JOIN pg_namespace AS n ON n.oid = pronamespace
        WHERE proname = 'quillway_version' AND nspname = ANY (current_schemas(false))`);
      const upToDate = "SELECT WHERE quillway_version() >= $1";
      if (found.rowCount === 0 || (await tx.query(upToDate, [SCHEMA_VERSION])).rowCount === 0) {
        limit(); // an upgrade takes as long as the tables need
        await tx.query(schema);
        limit(CALL_TIMEOUT_MS);
      }
      await tx.query("SELECT quillway_check_last_blocks($1, $2, $3)", [key, earlier.key, earlier.height]);
      await tx.query("SELECT quillway_open_account($1, $2, $3)", [key, SCHEMA_VERSION, isDevnet]);
      if (hasRefs) await tx.query("SELECT quillway_share_term($1)", [key]);
    });
    return new Database(pool, key);
  }

  /** Runs one statement, whose first parameter is the account. */
  async query<Row = unknown>(sql: string, values: unknown[] = [], tx?: PoolClient): Promise<Row[]> {
    const run = (connection: PoolClient) => queryStrictly(connection, this.#warn, sql, [this.#key, ...values]);
    return (await (tx ? run(tx) : borrow(this.#pool, run))).rows;
  }

  transact<T>(work: Work<T>): Promise<T> {
    return transact(this.#pool, this.#warn, work);
  }
}
