import { setMaxListeners } from "node:events";

import { type Payment, type Store, Transfer } from "@tallyport/quillway";

import { TableBook } from "./book.js";
import { type Database, SCHEMA_VERSION } from "./database.js";
import { type OrderRow, termsOf } from "./orders.js";
import { paymentOf } from "./terms.js";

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

export type TermRow = { saved: string; checkpoint: string | null; version: string };

/** Reads what an account has signed below rule version 4. It lasts for one term, in which nobody else adds to that. */
export abstract class TermStore {
  readonly #ending = new AbortController();
  readonly signal = this.#ending.signal;
  protected readonly database: Database;
  protected term = "";
  /** Every statement names these counts, so that a server which lacks one of the term's writes refuses it. */
  protected saved = 0;
  protected decided = 0;
  protected matchedBelow?: number;
  /** The refs that are being paid, and their transfers if any. Nobody else writes in this term, so it stays true. */
  protected readonly known = new Map<string, Transfer | undefined>();

  protected constructor(database: Database) {
    this.database = database;
    setMaxListeners(0, this.signal); // each batch has one
  }

  protected begin(term: string, { saved, checkpoint, version }: TermRow): void {
    if (Number(version) < SCHEMA_VERSION) throw new OtherSchemaError();
    [this.term, this.saved, this.matchedBelow] = [term, Number(saved), checkpoint ? Number(checkpoint) : undefined];
  }

  /** Ends the term with the work, or when the signal aborts. */
  protected async during<T>(signal: AbortSignal | undefined, work: () => Promise<T>): Promise<T> {
    const follow = () => this.end(signal?.reason);
    signal?.addEventListener("abort", follow);
    try {
      signal?.throwIfAborted();
      return await work();
    } catch (error) {
      throw this.signal.reason ?? error;
    } finally {
      this.end(new Error("the store has been given up"));
      signal?.removeEventListener("abort", follow);
    }
  }

  end(reason: unknown): void {
    this.#ending.abort(reason);
  }

  /** Runs a function whose first parameters are those of quillway_in_term. */
  read<Row>(sql: string, values: unknown[]): Promise<Row[]> {
    return this.database.query<Row>(sql, [this.term, this.saved, this.decided, ...values]);
  }

  async find(ref: string): Promise<Transfer | undefined> {
    return (this.known.has(ref) ? this.known : await this.#findAll([ref])).get(ref);
  }

  #findAll(refs: string[]): Promise<Map<string, Transfer>> {
    const sql = "SELECT * FROM quillway_find_transfers($1, $2, $3, $4, $5)";
    return this.readByRef(sql, [refs.map((ref) => Buffer.from(ref))]);
  }

  protected async readByRef(sql: string, values: unknown[]): Promise<Map<string, Transfer>> {
    const rows = await this.read<{ ref: Buffer; transfer: Buffer }>(sql, values);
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
    for (const ref of refs) this.known.set(ref, found.get(ref));
    return { signed: new Set(found.keys()), forget: () => refs.forEach((ref) => this.known.delete(ref)) };
  }

  async since(nonce: number): Promise<Transfer[]> {
    const sql = "SELECT * FROM quillway_transfers_since($1, $2, $3, $4, $5)";
    return (await this.read<{ transfer: Buffer }>(sql, [nonce])).map(({ transfer }) => parse(transfer));
  }

  async unsigned(): Promise<Payment[]> {
    return (await this.read<OrderRow>("SELECT * FROM quillway_unsigned($1, $2, $3, $4)", []))
      .map(termsOf)
      .map(paymentOf);
  }

  async checkpoint(): Promise<number | undefined> {
    return this.matchedBelow;
  }
}

/** The wallet's store under rule version 4. All replicas have one term, and write only to the book. */
export class SharedStore extends TermStore implements Store {
  readonly book: TableBook;
  /** Its wallet may be given any ref, and not only the queue's. */
  isLent = false;

  private constructor(database: Database, earlierKey: Buffer) {
    super(database);
    this.book = new TableBook(database, earlierKey, (error) => this.end(error));
  }

  static async use<T>(
    database: Database,
    earlierKey: Buffer,
    signal: AbortSignal | undefined,
    work: (store: SharedStore) => Promise<T>,
  ) {
    const sql = "SELECT *, quillway_version() AS version FROM quillway_share_term($1)";
    const [row] = await database.query<TermRow & { term: string }>(sql).catch(unlessOtherSchema);
    const store = new SharedStore(database, earlierKey);
    store.begin(row!.term, row!);
    return store.during(signal, () => work(store));
  }

  override async find(ref: string): Promise<Transfer | undefined> {
    const transfer = await super.find(ref);
    if (this.isLent && !transfer)
      await this.database.query("SELECT quillway_check_undecided($1, $2)", [Buffer.from(ref)]);
    return transfer;
  }

  /** Is for `publish`. A replica's own wallet has none, or each cancel would read the whole table. */
  get byRef(): Store["byRef"] {
    const sql =
      "SELECT name AS ref, transfer FROM quillway_transfers, unnest(ARRAY[ref, alias]) AS name " +
      "WHERE account = (SELECT quillway_in_term($1, $2, $3, $4)) AND name IS NOT NULL";
    return this.isLent ? () => this.readByRef(sql, []) : undefined;
  }

  /** Is for `publish`. An order that was refused below rule version 4 is only a row. */
  async rejectedRefs(): Promise<string[]> {
    const sql =
      "SELECT name AS ref FROM quillway_orders, unnest(ARRAY[ref, alias]) AS name " +
      "WHERE account = (SELECT quillway_in_term($1, $2, $3, $4)) AND name IS NOT NULL AND status = 'rejected' AND origin <> 'refs'";
    return (await this.read<{ ref: Buffer }>(sql, [])).map(({ ref }) => ref.toString());
  }

  async save(): Promise<void> {
    throw new Error("nothing is saved under rule version 4");
  }
}
