// Books that are damaged, full, closed or very large. They need no network.

import assert from "node:assert/strict";
import { mkdtempSync, readdirSync, readFileSync, rmSync, truncateSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";

import { FileBook } from "../src/filebook.js";
import type * as Client from "../src/index.js";
import { PrivateKey, Transfer } from "../src/index.js";
import { ORIGIN } from "../src/once/book.js";
import { findChromium } from "./browser.js";
import { serveClient, visit } from "./chromium.js";

const dir = mkdtempSync(join(tmpdir(), "books-"));
after(() => rmSync(dir, { recursive: true, force: true, maxRetries: 5 }));

const [zeros, key, ref] = ["0".repeat(64), PrivateKey.dev(0), "8".repeat(32)];
const transfer = Transfer.sign(zeros, key, {
  to: key.address,
  amount: 0n,
  fee: 1n,
  nonce: 0,
  claim: { ref, since: 1 },
});
const entryAt = (height: number) => ({
  ref,
  id: String(height).padStart(64, "0"),
  transfer,
  height,
  blockHash: zeros,
  timeMs: 0,
});
const at = (height: number) => ({ ...ORIGIN, chainId: zeros, account: zeros, height });

async function savedBook(name: string, count: number): Promise<string> {
  const book = new FileBook(join(dir, name));
  await book.advance(
    0,
    at(count),
    Array.from({ length: count }, (_, i) => entryAt(i + 1)),
  );
  await book.close();
  return join(dir, name);
}

test("a file book of over 2 GiB opens", async () => {
  const path = await savedBook("large", 6000); // which takes several pieces
  truncateSync(path, 2 ** 31 + 1); // the rest takes no room on the disk
  const { newest, entries } = await new FileBook(path).find([ref]);
  assert.deepEqual([newest?.height, entries.length], [6000, 6000]);
});

test("a file book is cut at damage in any piece, and its copy is kept", async () => {
  const path = await savedBook("damaged", 6000);
  const data = readFileSync(path);
  data[data.indexOf(entryAt(5000).id)]! ^= 1;
  writeFileSync(path, data);
  const { newest, entries } = await new FileBook(path).find([ref]);
  assert.deepEqual([newest, entries.length], [undefined, 4999]);
  assert.ok(
    data.equals(
      readFileSync(
        join(
          dir,
          readdirSync(dir).find((name) => name.includes(".damaged-"))!,
        ),
      ),
    ),
  );
});

test("a file book that cannot be written goes on in memory, but takes no person's word in silence", async () => {
  const book = new FileBook(join(dir, "absent", "book"));
  const told: unknown[] = [];
  book.onUnsaved = (error) => told.push(error);
  await book.advance(0, at(0), []);
  await book.advance(0, at(1), [entryAt(1)]);
  assert.equal((await book.find([ref])).entries.length, 1);
  await assert.rejects(book.advance(1, at(1), [entryAt(0)]), /cannot be saved/);
  assert.equal(told.length, 1);
});

/** Runs in the browser. It gives, for each fault, the height that a book of three changes then has, and then reaches. */
async function playFaults(Q: typeof Client, hex: string, entry: object, checkpoint: Client.Checkpoint) {
  const done = (request: IDBRequest) =>
    new Promise<any>((resolve) => (request.onsuccess = () => resolve(request.result)));
  const advance = (book: Client.Book, height: number) => {
    const one = { ...(entry as Client.BookEntry), transfer: Q.Transfer.parse(hex), id: String(height), height };
    return book.advance(height - 1, { ...checkpoint, height }, [one]);
  };
  const heightOf = async (book: Client.Book) => (await book.find([])).newest?.height ?? 0;
  const rewrite = async (name: string, edit: (change: any) => unknown) => {
    const database: IDBDatabase = await done(indexedDB.open(`quillway/${name}.book`));
    const changes = database.transaction("changes", "readwrite").objectStore("changes");
    for (const change of await done(changes.getAll())) (edit(change), await done(changes.put(change)));
    database.close();
  };
  const { getAll, get, add } = IDBObjectStore.prototype;
  const failing = () => {
    const request = { error: new Error("lost"), onerror() {} };
    setTimeout(() => request.onerror());
    return request as never;
  };
  const faults: Record<string, (name: string) => unknown> = {
    none() {},
    "a wrong bit": (name) => rewrite(name, (c) => c.number === 1 && (c.rows[0].height ^= 8)),
    "the last release's": (name) => rewrite(name, (c) => delete c.sum),
    "the last release's with a wrong ref": (name) =>
      rewrite(name, (c) => delete c.sum && c.number === 1 && (c.rows[0].ref = "9".repeat(32))),
    "a lost file"() {
      IDBObjectStore.prototype.getAll = function () {
        return this.name === "changes" ? failing() : getAll.call(this);
      };
      IDBObjectStore.prototype.get = function (number) {
        return number === 1 ? failing() : get.call(this, number);
      };
    },
    "full storage"() {
      IDBObjectStore.prototype.add = () => {
        throw new DOMException("", "QuotaExceededError");
      };
    },
  };
  const results: Record<string, unknown> = {};
  for (const [name, fault] of Object.entries(faults)) {
    const first = await Q.BrowserStore.open(name);
    for (const height of [1, 2, 3]) await advance(first.book, height);
    first.close();
    await fault(name);
    const { book } = await Q.BrowserStore.open(name);
    const height = await heightOf(book);
    await advance(book, height + 1);
    results[name] = [height, await heightOf(book)];
    Object.assign(IDBObjectStore.prototype, { getAll, get, add });
  }
  const closed = await Q.BrowserStore.open("closed");
  closed.close();
  return { ...results, closed: await advance(closed.book, 1).catch(String) };
}

test("a browser's book that is damaged or full is an older book", { skip: !findChromium() }, async (t) => {
  const { url, server } = await serveClient();
  t.after(() => server.close().closeAllConnections());
  const given = JSON.stringify([transfer.hex, { ...entryAt(0), transfer: undefined }, at(0)]);
  assert.deepEqual(await visit(join(dir, "chromium"), url, `(${playFaults})(Q, ...${given})`), {
    none: [3, 4],
    "a wrong bit": [1, 2],
    "the last release's": [3, 4],
    "the last release's with a wrong ref": [1, 2],
    "a lost file": [1, 2],
    "full storage": [3, 4],
    closed: "Error: the store is closed",
  });
});
