// An account's part of quillway_book. The rules are in queue.sql.

import { type Book, BookBehindError, type BookEntry, type Checkpoint, Transfer } from "@tallyport/quillway";

import type { Database } from "./database.js";

/** The code of queue.sql for a checkpoint that would leave a gap. */
const BOOK_BEHIND = "QW003";
const CHAIN_ID_BYTES = 32;
/** How many entries quillway_book_page gives unless they are the last. */
const PAGE = 20_000;
/** How many one statement writes. That takes about 50 ms, so a very busy server still ends it within a call's time limit. */
const BATCH = 2000;

type Row = Record<"owner" | "ref" | "id" | "transfer" | "block_hash", Buffer> &
  Record<"height" | "time_ms" | "nonce" | "fenced" | "unread" | "settled", string>;

const bytes = (hex: string) => Buffer.from(hex, "hex");
const isEntry = (row: Row) => row.id.length > 0;
const pointOf = (c: Checkpoint) => [c.height, c.timeMs, c.nonce, Number(c.fenced), c.unread, c.settled];

const entryOf = (row: Row): BookEntry => ({
  ref: row.ref.toString("hex"),
  id: row.id.toString("hex"),
  transfer: Transfer.parse(Uint8Array.from(row.transfer)),
  height: Number(row.height),
  blockHash: row.block_hash.toString("hex"),
  timeMs: Number(row.time_ms),
});

const checkpointOf = (row: Row): Checkpoint => ({
  chainId: row.owner.subarray(0, CHAIN_ID_BYTES).toString("hex"),
  account: row.owner.subarray(CHAIN_ID_BYTES).toString("hex"),
  height: Number(row.height),
  nonce: Number(row.nonce),
  fenced: row.fenced === "t",
  timeMs: Number(row.time_ms),
  unread: Number(row.unread),
  settled: Number(row.settled),
});

export class TableBook implements Book {
  readonly #database: Database;
  readonly #earlierKey: Buffer;
  readonly #onFailure: (error: unknown) => void;

  /** `earlierKey` names the account on the network from which this one was refounded, or else none. */
  constructor(database: Database, earlierKey: Buffer, onFailure: (error: unknown) => void) {
    [this.#database, this.#earlierKey, this.#onFailure] = [database, earlierKey, onFailure];
  }

  #query(sql: string, values: unknown[]): Promise<Row[]> {
    return this.#database.query<Row>(sql, values).catch((error) => {
      if (error?.code === BOOK_BEHIND) throw new BookBehindError();
      this.#onFailure(error);
      throw error;
    });
  }

  async find(refs: string[]): Promise<{ newest?: Checkpoint; entries: BookEntry[] }> {
    const sql = "SELECT * FROM quillway_find_in_book($1, $2, $3)";
    const rows = await this.#query(sql, [this.#earlierKey, refs.map(bytes)]);
    const newest = rows.find((row) => !isEntry(row));
    return { newest: newest && checkpointOf(newest), entries: rows.filter(isEntry).map(entryOf) };
  }

  async from(height: number): Promise<BookEntry[]> {
    for (const all: BookEntry[] = []; ;) {
      const page = await this.#query("SELECT * FROM quillway_book_page($1, $2, $3)", [this.#earlierKey, height]);
      for (const entry of page.map(entryOf)) {
        all.push(entry);
        height = Math.max(height, entry.height + 1);
      }
      if (page.length < PAGE) return all;
    }
  }

  async add(entries: BookEntry[]): Promise<void> {
    for (let i = 0; i < entries.length; i += BATCH) await this.#add(0, null, entries.slice(i, i + BATCH));
  }

  async advance(from: number, to: Checkpoint, entries: BookEntry[]): Promise<void> {
    if (entries.length <= BATCH) return this.#add(from, pointOf(to), entries);
    await this.add(entries);
    const passed = entries.filter(({ height }) => from < height && height <= to.height).length;
    await this.#query("CALL quillway_advance_book($1, $2, $3, $4)", [from, pointOf(to), passed]);
  }

  async #add(after: number, point: number[] | null, entries: BookEntry[]): Promise<void> {
    await this.#query("CALL quillway_add_to_book($1, $2, $3, $4, $5, $6, $7, $8, $9)", [
      after,
      point,
      entries.map(({ ref }) => bytes(ref)),
      entries.map(({ id }) => bytes(id)),
      entries.map(({ height }) => height),
      entries.map(({ timeMs }) => timeMs),
      entries.map(({ transfer }) => Buffer.from(transfer.bytes)),
      entries.map(({ blockHash }) => bytes(blockHash)),
    ]);
  }

  async refound(lastHeight: number, opening: Checkpoint): Promise<void> {
    await this.#query("CALL quillway_refound_book($1, $2, $3, $4)", [this.#earlierKey, lastHeight, pointOf(opening)]);
  }
}
