import type * as once from "./once/book.js";
import { NO_REF } from "./ref.js";
import { Transfer } from "./transfer.js";

/** A confirmed transfer in a `Book`. */
export interface BookEntry {
  /** The transfer's own, or `NO_REF`. A transfer of an earlier release may get a second entry, with the ref that it paid. A wallet also keeps its notes as entries. */
  ref: string;
  id: string;
  transfer: Transfer;
  /** Of its block. It is 0 if that is a block of the network from which this one was refounded. */
  height: number;
  blockHash: string;
  timeMs: number;
}

/** Says that a `Book` has what an account had sent by a block. */
export interface Checkpoint extends once.Checkpoint {
  chainId: string;
  /** As 64 hex digits. */
  account: string;
}

/**
 * A cache of the transfers that one account has sent, from which a wallet proves that a ref is unused. An old copy is
 * still true, and a lost one is read again from the chain. Many wallets may share one, and calls may overlap.
 *
 * It has one duty: a checkpoint must never be seen without the entries up to it. So keep both where a backup takes them
 * together, and never delete an entry.
 */
export interface Book {
  /** The newest checkpoint, and all the entries that have one of the refs, as of one moment. */
  find(refs: string[], signal?: AbortSignal): Promise<{ newest?: Checkpoint; entries: BookEntry[] }>;
  /** The entries at a height or above, in any order. */
  from(height: number, signal?: AbortSignal): Promise<BookEntry[]>;
  /** Keeps entries. It passes over each that has the id and the ref of one that it has. */
  add(entries: BookEntry[], signal?: AbortSignal): Promise<void>;
  /**
   * Adds entries and then a checkpoint, or does neither. The entries are all that lie above the height `from`, so it throws
   * a `BookBehindError` unless it has a checkpoint of that height or above. With 0 it needs none. The newest checkpoint is
   * then `mergeCheckpoints` of `to` and the newest before.
   */
  advance(from: number, to: Checkpoint, entries: BookEntry[], signal?: AbortSignal): Promise<void>;
  /**
   * Carries the book over to the network of `opening`, unless it is there already. It drops the entries above `lastHeight`,
   * gives the others the height 0, and replaces every checkpoint with `opening`; or it does none of that.
   */
  refound(lastHeight: number, opening: Checkpoint, signal?: AbortSignal): Promise<void>;
}

/** A book's refusal of a checkpoint that would leave a gap, as after a restore. The wallet reads more. */
export class BookBehindError extends Error {
  override name = "BookBehindError";
  override message = "the book lacks the checkpoint from which these entries follow";
}

/** The higher of two checkpoints of one book, with the greater `unread` and `settled`. */
export function mergeCheckpoints(a: Checkpoint, b: Checkpoint = a): Checkpoint {
  const higher = (b.height - a.height || b.nonce - a.nonce) > 0 ? b : a;
  return { ...higher, unread: Math.max(a.unread, b.unread), settled: Math.max(a.settled, b.settled) };
}

/** An entry whose transfer is in hex, which takes a fifth of the memory. */
export type Row = Omit<BookEntry, "transfer"> & { hex: string };

const rowOf = ({ transfer, ...rest }: BookEntry): Row => ({ ...rest, hex: transfer.hex });
const entryOf = ({ hex, ...rest }: Row): BookEntry => ({ ...rest, transfer: Transfer.parse(hex) });

/** What one call has added to a book. With `lastHeight` it has refounded the book. */
export interface Change {
  rows: Row[];
  checkpoint?: Checkpoint;
  lastHeight?: number;
}

/** The book of a wallet that was given none, and the copy in memory of those that last. */
export class MemoryBook implements Book {
  #newest?: Checkpoint;
  readonly #byRef = new Map<string, Row[]>();
  #byHeight: Row[] = [];
  #isSorted = true;
  /** The ids under `NO_REF`, which may be many. */
  readonly #refless = new Set<string>();

  /** Is told of the first change that could not be kept. */
  onUnsaved?: (error: unknown) => void;

  /** Is awaited before each call. A book that lasts gives `apply` what it has kept. */
  protected async ready(): Promise<void> {}

  /** Is given each change, in order. A change needs a sync only if the chain could not give it again. After one has failed, all must. */
  protected async keep(_change: Change, _needsSync: boolean): Promise<void> {}

  /** Returns the change without the rows that the book had. */
  protected apply(change: Change): Change {
    const { checkpoint, lastHeight } = change;
    if (lastHeight === undefined) {
      if (checkpoint) this.#newest = mergeCheckpoints(checkpoint, this.#newest);
    } else if (this.#newest?.chainId !== checkpoint!.chainId) {
      const kept = this.#byHeight.filter(({ height }) => height <= lastHeight);
      for (const index of [this.#byRef, this.#refless]) index.clear();
      [this.#newest, this.#byHeight] = [checkpoint, []];
      for (const row of kept) this.#insert({ ...row, height: 0 });
    }
    return { ...change, rows: change.rows.filter((row) => this.#insert(row)) };
  }

  #insert(row: Row): boolean {
    const held = this.#byRef.get(row.ref);
    if (row.ref === NO_REF ? this.#refless.has(row.id) : held?.some(({ id }) => id === row.id)) return false;
    if (row.ref === NO_REF) this.#refless.add(row.id);
    if (held) held.push(row);
    else this.#byRef.set(row.ref, [row]);
    this.#isSorted &&= row.height >= (this.#byHeight.at(-1)?.height ?? 0);
    this.#byHeight.push(row);
    return true;
  }

  /** What was kept is an older book, and so is true. So only a person's word fails if it will not last. */
  async #change(change: Change, needsSync: boolean): Promise<void> {
    await this.keep(this.apply(change), needsSync).catch((error) => {
      const tell = this.onUnsaved;
      this.onUnsaved = undefined;
      queueMicrotask(() => tell?.(error)); // so that a callback that throws fails no payment
      if (needsSync && change.rows.length > 0) throw error;
    });
  }

  async find(refs: string[]) {
    await this.ready();
    return { newest: this.#newest, entries: refs.flatMap((ref) => this.#byRef.get(ref) ?? []).map(entryOf) };
  }

  async from(height: number): Promise<BookEntry[]> {
    await this.ready();
    if (!this.#isSorted) this.#byHeight.sort((a, b) => a.height - b.height);
    this.#isSorted = true;
    return this.#byHeight.slice(this.#byHeight.findLastIndex((row) => row.height < height) + 1).map(entryOf);
  }

  async add(entries: BookEntry[]): Promise<void> {
    await this.ready();
    await this.#change({ rows: entries.map(rowOf) }, false);
  }

  async advance(from: number, to: Checkpoint, entries: BookEntry[]): Promise<void> {
    await this.ready();
    if (from > (this.#newest?.height ?? 0)) throw new BookBehindError();
    // A checkpoint that goes no further is the first, or that of `reconcile`.
    await this.#change({ rows: entries.map(rowOf), checkpoint: to }, from >= to.height);
  }

  async refound(lastHeight: number, opening: Checkpoint): Promise<void> {
    await this.ready();
    await this.#change({ rows: [], checkpoint: opening, lastHeight }, true);
  }
}
