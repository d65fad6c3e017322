// What browsers keep in IndexedDB.

import { type Change, MemoryBook } from "./book.js";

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

/**
 * A book as a numbered list of changes. Each beginning of the list is an older book, and so is true: it is read up to the
 * first number that is missing. It has a database of its own, which a browser may evict at no cost but time.
 */
export class BrowserBook extends MemoryBook {
  readonly #name: string;
  #database?: Promise<IDBDatabase>;
  #count = 0;

  constructor(name: string) {
    super();
    this.#name = name;
  }

  protected override async ready(): Promise<void> {
    await (this.#database ??= this.#load().catch((error) => ((this.#database = undefined), Promise.reject(error))));
  }

  async #load(): Promise<IDBDatabase> {
    const opening = indexedDB.open(this.#name);
    opening.onupgradeneeded = () => opening.result.createObjectStore(CHANGES, { keyPath: "number" });
    const database = await settled(opening);
    const changes = database.transaction(CHANGES, "readwrite").objectStore(CHANGES);
    const all: (Change & { number: number })[] = await settled(changes.getAll());
    while (all[this.#count]?.number === this.#count) this.apply(all[this.#count++]!);
    await settled(changes.delete(IDBKeyRange.lowerBound(this.#count)));
    return database;
  }

  protected override async keep(change: Change, needsSync: boolean): Promise<void> {
    if (change.rows.length === 0 && !change.checkpoint) return;
    const numbered = { ...change, number: this.#count++ };
    const durability = needsSync ? "strict" : "relaxed";
    const transaction = (await this.#database!).transaction(CHANGES, "readwrite", { durability });
    transaction.objectStore(CHANGES).put(numbered);
    await committed(transaction);
  }

  close(): void {
    this.#database?.then(
      (database) => database.close(),
      () => undefined,
    );
  }
}
