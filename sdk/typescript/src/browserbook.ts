// What browsers keep in IndexedDB.

import { type Change, MemoryBook } from "./book.js";
import { hashOf, toHex, utf8 } from "./codec.js";
import { NO_REF } from "./ref.js";
import { Transfer } from "./transfer.js";

export const settled = <T>(request: IDBRequest<T>) =>
  new Promise<T>((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

export const committed = (transaction: IDBTransaction) =>
  new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error);
  });

const CHANGES = "changes";

/** `sum` covers the change and all before it, since a browser may keep a large value with no checksum. The last release wrote none. */
type Numbered = Change & { number: number; sum?: string };

const sumOf = (before: string, { rows, checkpoint, lastHeight }: Change) =>
  toHex(hashOf("book", utf8(before + JSON.stringify([rows, checkpoint, lastHeight]))));

/** Is for a change with no sum. A ref that is damaged in one of its two places would be paid again. */
function hasTrueRefs({ rows }: Change): boolean {
  return rows.every(({ ref, hex }) => {
    const t = Transfer.parse(hex);
    return ref === (t.ref ?? NO_REF) || t.tag.length > 0; // a tagged one may have a second entry, for its ref
  });
}

/** All the changes, or else those before the first that cannot be read. */
async function readChanges(database: IDBDatabase): Promise<Numbered[]> {
  const ask = async <T>(request: (changes: IDBObjectStore) => IDBRequest<T>) =>
    settled(request(database.transaction(CHANGES).objectStore(CHANGES))).catch(() => undefined);
  const all: Numbered[] | undefined = await ask((changes) => changes.getAll());
  const first: Numbered[] = [];
  for (let one; !all && (one = await ask((changes) => changes.get(first.length)));) first.push(one);
  return all ?? first;
}

/**
 * A book as a numbered list of changes. Each beginning of the list is an older book, and so is true: it is cut at the first
 * change that is missing or damaged. It has a database of its own, which a browser may evict or fill at no cost but time.
 */
export class BrowserBook extends MemoryBook {
  readonly #name: string;
  #loaded?: Promise<void>;
  #database?: IDBDatabase;
  #count = 0;
  #sum = "";
  /** Once the database has failed, the book goes on in memory. */
  #failure?: Error;
  #isClosed = false;

  constructor(name: string) {
    super();
    this.#name = name;
  }

  protected override async ready(): Promise<void> {
    if (!this.#isClosed) await (this.#loaded ??= this.#load().catch((cause) => void this.#fail(cause)));
    if (this.#isClosed) throw new Error("the store is closed");
  }

  async #load(): Promise<void> {
    const opening = indexedDB.open(this.#name);
    opening.onupgradeneeded = () => opening.result.createObjectStore(CHANGES, { keyPath: "number" });
    const database = (this.#database = await settled(opening));
    if (this.#isClosed) return database.close(); // another tab may have the store by now
    for (const change of await readChanges(database)) if (!this.#take(change)) break;
    const cutting = database.transaction(CHANGES, "readwrite");
    cutting.objectStore(CHANGES).delete(IDBKeyRange.lowerBound(this.#count));
    await committed(cutting);
  }

  /** Applies a change if it is the next, and whole. */
  #take(change: Numbered): boolean {
    try {
      const sum = sumOf(this.#sum, change);
      if (change.number !== this.#count || (change.sum === undefined ? !hasTrueRefs(change) : change.sum !== sum))
        return false;
      this.apply(change);
      [this.#count, this.#sum] = [this.#count + 1, sum];
      return true;
    } catch {
      return false; // it has lost its shape
    }
  }

  protected override async keep(change: Change, needsSync: boolean): Promise<void> {
    if (this.#failure) throw this.#failure;
    if (change.rows.length === 0 && !change.checkpoint) return;
    try {
      const numbered: Numbered = { ...change, number: this.#count++, sum: (this.#sum = sumOf(this.#sum, change)) };
      const transaction = this.#database!.transaction(CHANGES, "readwrite", {
        durability: needsSync ? "strict" : "relaxed",
      });
      transaction.objectStore(CHANGES).add(numbered);
      await committed(transaction);
    } catch (cause) {
      throw this.#fail(cause);
    }
  }

  #fail(cause: unknown): Error {
    return (this.#failure ??= new Error(`the book cannot be saved (${cause}); open the store again`, { cause }));
  }

  close(): void {
    this.#isClosed = true;
    this.#database?.close();
  }
}
