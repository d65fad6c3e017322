// Calls to one account's part of the database. The rules are in the functions of schema.sql, which the Go package shares.

import { readFile } from "node:fs/promises";
import { setTimeout } from "node:timers/promises";

import pg, { type Pool, type PoolClient, type QueryConfig } from "pg";

/** Ends a call to a server that has vanished. */
export const CALL_TIMEOUT_MS = 15_000;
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
const limited = (text: string, values?: unknown[]) =>
  ({ text, values, types, query_timeout: CALL_TIMEOUT_MS }) as QueryConfig;

async function borrow<T>(pool: Pool, work: (connection: PoolClient) => Promise<T>): Promise<T> {
  const connection = await pool.connect();
  connection.on("error", ignore); // the next query fails too
  let failed = true;
  try {
    const result = await work(connection);
    failed = false;
    return result;
  } finally {
    if (!failed) connection.off("error", ignore);
    connection.release(failed); // closing the connection rolls back
  }
}

const WARNING_CLASS = "01";

/** Takes a warning for a failure. If a commit's wait for the standby is cancelled, the server only warns. */
async function queryStrictly(connection: PoolClient, query: QueryConfig) {
  let warning: Error | undefined;
  const hear = ({ code, message }: { code?: string; message?: string }) => {
    if (code?.startsWith(WARNING_CLASS)) warning = new Error(`the database warned: ${message}`);
  };
  connection.on("notice", hear);
  const result = await connection.query(query).finally(() => connection.off("notice", hear));
  if (warning) throw warning;
  return result;
}

/** It names its level, since at a higher one it would not see what was committed while it waited for a lock. */
function transact<T>(pool: Pool, work: (tx: PoolClient) => Promise<T>): Promise<T> {
  return borrow(pool, async (tx) => {
    await tx.query(limited("BEGIN ISOLATION LEVEL READ COMMITTED"));
    const result = await work(tx);
    const { command } = await tx.query(limited("COMMIT"));
    if (command !== "COMMIT") throw new Error("a statement of the transaction failed, so it was rolled back");
    return result;
  });
}

export class Database {
  readonly #pool: Pool;
  readonly #id: number;

  private constructor(pool: Pool, id: number) {
    [this.#pool, this.#id] = [pool, id];
  }

  static async open(pool: Pool, chain: Uint8Array, address: Uint8Array): Promise<Database> {
    // With no listener, a restart of the server would end the process.
    if (!pool.listeners("error").includes(ignore)) pool.on("error", ignore);
    const schema = await readFile(new URL("schema.sql", import.meta.url), "utf8");
    return transact(pool, async (tx) => {
      // The lock is for replicas that start together.
      await tx.query(
        "SET LOCAL idle_in_transaction_session_timeout = '5s'; SELECT pg_advisory_xact_lock(hashtext('quillway_open'))",
      );
      const found = await tx.query(
        "SELECT FROM pg_tables WHERE tablename = 'quillway_accounts' AND schemaname = ANY (current_schemas(false))",
      );
      if (found.rowCount === 0) await tx.query(schema);
      return new Database(pool, (await tx.query("SELECT quillway_open($1, $2) AS id", [chain, address])).rows[0].id);
    });
  }

  /** Runs one statement, whose first parameter is the account. */
  async query<Row = unknown>(sql: string, values: unknown[] = [], tx?: PoolClient): Promise<Row[]> {
    const query = limited(sql, [this.#id, ...values]);
    return (await (tx?.query(query) ?? borrow(this.#pool, (connection) => queryStrictly(connection, query)))).rows;
  }

  transact<T>(work: (tx: PoolClient) => Promise<T>): Promise<T> {
    return transact(this.#pool, work);
  }
}
