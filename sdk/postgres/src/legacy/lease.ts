// This folder pays below rule version 4, where only the tables know which refs are paid.

import { randomUUID } from "node:crypto";

import type { Signed, Store, Transfer } from "@tallyport/quillway";

import { type Database, RETRY_MS, sleep } from "../database.js";
import { type TermRow, TermStore, unlessOtherSchema } from "../store.js";

/** The code of schema.sql for an account that some replica has seen under rule version 4. */
const LEASE_IS_OVER = "QW002";

export class SwitchedError extends Error {
  override message = "the network has switched to rule version 4";
}

/** A sixth of the lease in the schema. */
const RENEW_MS = 500;

/**
 * One term of an account's lease, and the wallet's store for that term. Its first failed write ends it: that write may yet
 * be committed, but not after the next claim. So the next wallet reads all that was ever signed.
 */
export class Lease extends TermStore implements Store {
  onSaved?: (records: Signed[], signingMs: number) => void;
  #lastWrite: Promise<unknown> = Promise.resolve();
  /** When the wallet last looked a ref up, which it does just before it signs. */
  #askedAt = 0;

  /** Waits for the lease, and holds it while work runs. */
  static async hold<T>(database: Database, signal: AbortSignal | undefined, work: (lease: Lease) => Promise<T>) {
    const lease = new Lease(database);
    await lease.#claim(signal);
    const keeping = lease.#keep();
    return lease.during(signal, () => work(lease)).finally(() => keeping);
  }

  async #claim(signal?: AbortSignal): Promise<void> {
    for (const term = randomUUID(); ; await sleep(RETRY_MS, signal)) {
      signal?.throwIfAborted();
      const sql = "SELECT *, quillway_version() AS version FROM quillway_claim_lease($1, $2)";
      const [row] = await this.database.query<TermRow & { decided: string }>(sql, [term]).catch((error) => {
        if (error?.code === LEASE_IS_OVER) throw new SwitchedError();
        return unlessOtherSchema(error);
      });
      if (!row) continue;
      this.decided = Number(row.decided);
      return this.begin(term, row);
    }
  }

  /** Gives the lease up as soon as the term ends, even if the wallet's signer hangs. */
  async #keep(): Promise<void> {
    const ignore = () => undefined; // a failed write ends the term, and a lease that is not released runs out
    while (await sleep(RENEW_MS, this.signal))
      await this.write("SELECT quillway_hold($1, $2, $3, $4, $5)").catch(ignore);
    await this.database.query("SELECT quillway_release($1, $2)", [this.term]).catch(ignore);
  }

  /** Runs a function that begins with quillway_hold, and that adds so much to the counts. */
  write(sql: string, values: unknown[] = [], { saved = 0, decided = 0 } = {}): Promise<void> {
    const write = this.#lastWrite.then(async () => {
      this.signal.throwIfAborted();
      await this.read(sql, [this.matchedBelow, ...values]);
      this.saved += saved;
      this.decided += decided;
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
      if (ref && this.known.has(ref)) this.known.set(ref, transfer);
    }
    this.onSaved?.(records, signingMs);
  }

  override find(ref: string): Promise<Transfer | undefined> {
    this.#askedAt = performance.now();
    return super.find(ref);
  }

  /** Leaves it to the next write. */
  async setCheckpoint(nonce: number): Promise<void> {
    this.matchedBelow = nonce;
  }
}
