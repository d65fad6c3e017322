import { randomUUID } from "node:crypto";
import { setMaxListeners } from "node:events";

import { type Payment, type Signed, type Store, Transfer } from "@tallyport/quillway";

import { type Database, RETRY_MS, SCHEMA_VERSION, sleep } from "./database.js";
import { type OrderRow, paymentOf } from "./orders.js";

/** A sixth of the lease in the schema. */
const RENEW_MS = 500;

const UNDEFINED_FUNCTION = "42883";

export class OtherSchemaError extends Error {
  override message =
    "the database no longer has this release's tables, as after a restore from an older backup; open the account again";
}

/** Explains the failure of a statement whose function a restore has taken away. */
export function unlessOtherSchema(error: { code?: string }): never {
  throw error.code === UNDEFINED_FUNCTION ? new OtherSchemaError() : error;
}

const parse = (bytes: Buffer) => Transfer.parse(Uint8Array.from(bytes));

/**
 * One term of an account's lease, and the wallet's store for that term. Its first failed write ends it: that write may yet
 * be committed, but not after the next claim. So the next wallet reads all that was ever signed.
 */
export class Lease implements Store {
  readonly #database: Database;
  readonly #term = randomUUID();
  readonly #ending = new AbortController();
  onSaved?: (records: Signed[], signingMs: number) => void;
  readonly signal = this.#ending.signal;
  /** Every statement names these counts, so that a server which lacks one of the term's writes refuses it. */
  #saved = 0;
  #decided = 0;
  #checkpoint?: number;
  #lastWrite: Promise<unknown> = Promise.resolve();
  /** The refs that are being paid, and their transfers if any. Nobody else writes in this term, so it stays true. */
  readonly #known = new Map<string, Transfer | undefined>();
  /** When the wallet last looked a ref up, which it does just before it signs. */
  #askedAt = 0;

  private constructor(database: Database) {
    this.#database = database;
    setMaxListeners(0, this.signal); // each batch has one
  }

  /** Waits for the lease, and holds it while work runs. */
  static async hold<T>(database: Database, signal: AbortSignal | undefined, work: (lease: Lease) => Promise<T>) {
    const lease = new Lease(database);
    await lease.#claim(signal);
    const [keeping, follow] = [lease.#keep(), () => lease.end(signal?.reason)];
    signal?.addEventListener("abort", follow);
    try {
      signal?.throwIfAborted();
      return await work(lease);
    } catch (error) {
      throw lease.signal.reason ?? error;
    } finally {
      lease.end(new Error("the lease has been given up"));
      signal?.removeEventListener("abort", follow);
      await keeping;
    }
  }

  end(reason: unknown): void {
    this.#ending.abort(reason);
  }

  async #claim(signal?: AbortSignal): Promise<void> {
    for (; ; await sleep(RETRY_MS, signal)) {
      signal?.throwIfAborted();
      type Row = { saved: string; decided: string; checkpoint: string | null; version: string };
      const [row] = await this.#database
        .query<Row>("SELECT *, quillway_version() AS version FROM quillway_claim_lease($1, $2)", [this.#term])
        .catch(unlessOtherSchema);
      if (!row) continue;
      if (Number(row.version) < SCHEMA_VERSION) throw new OtherSchemaError();
      [this.#saved, this.#decided] = [Number(row.saved), Number(row.decided)];
      this.#checkpoint = row.checkpoint ? Number(row.checkpoint) : undefined;
      return;
    }
  }

  /** Gives the lease up as soon as the term ends, even if the wallet's signer hangs. */
  async #keep(): Promise<void> {
    const ignore = () => undefined; // a failed write ends the term, and a lease that is not released runs out
    while (await sleep(RENEW_MS, this.signal))
      await this.write("SELECT quillway_hold($1, $2, $3, $4, $5)").catch(ignore);
    await this.#database.query("SELECT quillway_release($1, $2)", [this.#term]).catch(ignore);
  }

  /** Runs a function whose first parameters are those of quillway_in_term. */
  read<Row>(sql: string, values: unknown[]): Promise<Row[]> {
    return this.#database.query<Row>(sql, [this.#term, this.#saved, this.#decided, ...values]);
  }

  /** Runs a function that begins with quillway_hold, and that adds so much to the counts. */
  write(sql: string, values: unknown[] = [], { saved = 0, decided = 0 } = {}): Promise<void> {
    const write = this.#lastWrite.then(async () => {
      this.signal.throwIfAborted();
      await this.read(sql, [this.#checkpoint, ...values]);
      this.#saved += saved;
      this.#decided += decided;
    });
    this.#lastWrite = write.catch((error) => this.end(error));
    return write;
  }

  async save(records: Signed[]): Promise<void> {
    const signingMs = performance.now() - this.#askedAt;
    const [nonces, refs] = [records.map((r) => r.transfer.nonce), records.map((r) => Buffer.from(r.ref ?? ""))];
    const values = [nonces, refs, records.map((r) => Buffer.from(r.transfer.bytes))];
    await this.write("SELECT quillway_save($1, $2, $3, $4, $5, $6, $7, $8)", values, { saved: records.length });
    for (const { ref, transfer } of records) {
      if (ref && this.#known.has(ref)) this.#known.set(ref, transfer);
    }
    this.onSaved?.(records, signingMs);
  }

  async find(ref: string): Promise<Transfer | undefined> {
    this.#askedAt = performance.now();
    return (this.#known.has(ref) ? this.#known : await this.#findAll([ref])).get(ref);
  }

  async #findAll(refs: string[]): Promise<Map<string, Transfer>> {
    const sql = "SELECT * FROM quillway_find_transfers($1, $2, $3, $4, $5)";
    const rows = await this.read<{ ref: Buffer; transfer: Buffer }>(sql, [refs.map((ref) => Buffer.from(ref))]);
    return new Map(rows.map(({ ref, transfer }) => [ref.toString(), parse(transfer)]));
  }

  /**
   * Reads many refs at once, since a wallet asks for one at a time. For a ref that has a transfer, the wallet
   * also asks for the one under which `reconcile` would have saved another. It resolves with the refs that have a transfer.
   */
  async remember(refs: string[], chainId: string): Promise<{ signed: Set<string>; forget(): void }> {
    let found = await this.#findAll(refs);
    refs = refs.concat([...found.values()].map((transfer) => `instead of ${transfer.id(chainId)}`));
    if (found.size > 0) found = await this.#findAll(refs);
    for (const ref of refs) this.#known.set(ref, found.get(ref));
    return { signed: new Set(found.keys()), forget: () => refs.forEach((ref) => this.#known.delete(ref)) };
  }

  async since(nonce: number): Promise<Transfer[]> {
    const sql = "SELECT * FROM quillway_transfers_since($1, $2, $3, $4, $5)";
    return (await this.read<{ transfer: Buffer }>(sql, [nonce])).map(({ transfer }) => parse(transfer));
  }

  async unsigned(): Promise<Payment[]> {
    return (await this.read<OrderRow>("SELECT * FROM quillway_unsigned($1, $2, $3, $4)", [])).map(paymentOf);
  }

  async checkpoint(): Promise<number | undefined> {
    return this.#checkpoint;
  }

  /** Leaves it to the next write. */
  async setCheckpoint(nonce: number): Promise<void> {
    this.#checkpoint = nonce;
  }
}
