// Whatever befalls a store, a ref never gets a second transfer in silence.

import assert from "node:assert/strict";
import fs, { mkdirSync, readdirSync, readFileSync, rmdirSync, statSync, utimesSync, writeFileSync } from "node:fs";
import { type FileHandle, open } from "node:fs/promises";
import { syncBuiltinESMExports } from "node:module";
import { join } from "node:path";
import { after, describe, it } from "node:test";

import { MemoryStore, PrivateKey, type Signed, type Store } from "../src/index.js";
import { FileStore } from "../src/node.js";
import { findChromium } from "./browser.js";
import { serveClient, visit } from "./chromium.js";
import { PATIENCE_MS, startDevnet } from "./devnet.js";

const devnet = await startDevnet("--producers", "1");
const client = devnet.connect();
const slow = { timeout: PATIENCE_MS };
const inBrowser = { ...slow, skip: !findChromium() };
const newOrder = () => ({ ref: "order-1", to: PrivateKey.generate().address, amount: 500n });

/** Returns the path and contents of a closed store with one line. */
async function savedStore(ref: string): Promise<[string, Buffer]> {
  const path = join(devnet.dir, `${ref}.jsonl`);
  const store = await FileStore.open(path);
  await store.save([{ ref, transfer: devnet.sign(PrivateKey.dev(1), { ...newOrder(), nonce: 0 }) }]);
  await store.close();
  return [path, readFileSync(path)];
}

describe("a store", () => {
  after(() => devnet.stop());

  it("takes nothing from a process that was frozen until its lock lapsed", slow, async () => {
    const [path, key, order] = [join(devnet.dir, "frozen.jsonl"), PrivateKey.dev(1), newOrder()];
    const pay = async () => {
      const store = await FileStore.open(path);
      return client
        .wallet(key, store)
        .send(order)
        .finally(() => store.close());
    };
    const frozen = await FileStore.open(path);
    rmdirSync(`${path}.lock`); // as its successor does
    const paid = await pay();
    mkdirSync(`${path}.lock`);
    const [written, late] = [
      readFileSync(path),
      { ref: order.ref, transfer: devnet.sign(key, { ...order, nonce: 1 }) },
    ];
    await assert.rejects(frozen.save([late]), /open it again/);
    await frozen.close().catch(() => rmdirSync(`${path}.lock`)); // if it has noticed that the lock is not its own
    assert.deepEqual(readFileSync(path), written);

    // One that froze just after it had looked at the file still appends its record.
    const other = await FileStore.open(`${path}.other`);
    await other.save([late]);
    await other.close();
    writeFileSync(path, readFileSync(`${path}.other`), { flag: "a" });
    const again = await pay();
    assert.deepEqual([again.status, again.id], ["confirmed", paid.id]);
  });

  it("writes its lines again when it is opened, since a failed sync leaves them readable and unsaved", async () => {
    const [path, order] = [join(devnet.dir, "unsaved.jsonl"), newOrder()];
    const store = await FileStore.open(path);
    await store.save([{ ref: order.ref, transfer: devnet.sign(PrivateKey.dev(1), { ...order, nonce: 0 }) }]);
    await store.close();
    const before = readFileSync(path);
    utimesSync(path, 0, 0);
    await (await FileStore.open(path)).close();
    assert.deepEqual(readFileSync(path), before);
    assert.ok(statSync(path).mtimeMs > 0);
  });

  it("syncs the folders above it, since a power loss could take a new one with the store", async (t) => {
    const folders = [devnet.dir, join(devnet.dir, "wallet"), join(devnet.dir, "wallet", "stores")];
    const [anyFile, synced] = [await open(devnet.dir), new Set<bigint>()];
    await anyFile.close();
    t.mock.method(Object.getPrototypeOf(anyFile), "sync", async function (this: FileHandle) {
      synced.add((await this.stat({ bigint: true })).ino);
    });
    await (await FileStore.open(join(folders[2]!, "mine.jsonl"))).close();
    for (const folder of folders) assert.ok(synced.has(statSync(folder, { bigint: true }).ino), folder);
  });

  it("writes every byte again, and opens only once they are synced", async (t) => {
    const [path, lines] = await savedStore("forgotten");
    const [read, file] = [fs.readFileSync, await open(path)];
    await file.close();
    writeFileSync(path, Buffer.alloc(lines.length)); // what the disk has, while a read shows the lines
    t.mock.method(fs, "readFileSync", (...call: Parameters<typeof read>) => (call[0] === path ? lines : read(...call)));
    t.mock.method(Object.getPrototypeOf(file), "sync", async function (this: FileHandle) {
      if ((await this.stat()).isFile()) throw new Error("EIO");
    });
    syncBuiltinESMExports();
    await assert.rejects(FileStore.open(path), /EIO/).finally(() => (t.mock.restoreAll(), syncBuiltinESMExports()));
    assert.deepEqual(readFileSync(path), lines);
  });

  it("writes over nothing of its successor's if it is frozen while it checks its lines", async (t) => {
    const [[path], [, sent], parse] = [await savedStore("unsaved-1"), await savedStore("was-sent1"), JSON.parse];
    t.mock.method(JSON, "parse", (text: string) => {
      // Linux forgets the line whose sync failed, and the next holder of the lock puts its own there.
      if (text.includes("unsaved-1")) writeFileSync(path, sent);
      return parse(text);
    });
    await (await FileStore.open(path)).close();
    assert.deepEqual(readFileSync(path), sent);
  });

  // This bug is open. The test is expected to fail, and breaks the build once it passes.
  it("known bug: writes over nothing of its successor's if it is frozen just after it has read", async (t) => {
    const [[path], [, sent], read] = [await savedStore("unsaved-2"), await savedStore("was-sent2"), fs.readFileSync];
    const frozen = t.mock.method(fs, "readFileSync", (...args: Parameters<typeof read>) => {
      const data = read(...args);
      if (args[0] === path) writeFileSync(path, sent);
      return data;
    });
    syncBuiltinESMExports();
    try {
      await (await FileStore.open(path)).close();
    } finally {
      frozen.mock.restore();
      syncBuiltinESMExports();
    }
    assert.throws(() => assert.ok(readFileSync(path).equals(sent), "a sent line is gone"), /a sent line is gone/);
  });

  it("may commit a save after its timeout, and the order is still paid once", slow, async () => {
    const rows: Signed[] = [];
    let late: Signed[] | undefined;
    const database: Store = {
      find: async (ref) => rows.findLast((row) => row.ref === ref)?.transfer,
      since: async (nonce) => rows.map((row) => row.transfer).filter((transfer) => transfer.nonce >= nonce),
      async save(records) {
        if (late) return void rows.push(...records, ...late.splice(0));
        late = [...records];
        throw new Error("timeout");
      },
    };
    const [wallet, order] = [client.wallet(PrivateKey.dev(2), database), newOrder()];
    await assert.rejects(wallet.send(order), /same ref/);
    for (let i = 0; i < 2; i++) assert.equal((await wallet.send(order)).status, "confirmed");
    assert.equal((await client.account(order.to)).balance, 500n);
  });

  it("may never take a record, which stops no other payment and gets no second transfer", slow, async () => {
    let width = 1;
    const database = new (class extends MemoryStore {
      override async save(records: Signed[]) {
        if (records.some(({ ref = "" }) => ref.length > width)) throw new Error("not stored");
        return super.save(records);
      }
    })();
    const [wallet, order] = [client.wallet(PrivateKey.dev(5), database), newOrder()];
    const other = (ref: string) => ({ ...order, ref, amount: 1n });
    await assert.rejects(wallet.sendAll([order, other("a")]), /same ref/);
    for (const ref of ["b", "a", "c"]) {
      await assert.rejects(wallet.send(order), /same ref/);
      assert.equal((await wallet.send(other(ref))).status, "confirmed");
    }
    width = 100;
    assert.equal((await wallet.send(order)).status, "rejected");

    width = -1; // an outage, after which no order is rejected
    for (const ref of ["d", "e"]) await assert.rejects(wallet.send(other(ref)), /same ref/);
    width = 1;
    for (const ref of ["e", "d"]) assert.equal((await wallet.send(other(ref))).status, "confirmed");
    assert.equal((await client.account(order.to)).balance, 5n);
  });

  it("is given no ref that is not text", slow, async () => {
    const wallet = client.wallet(PrivateKey.dev(3), new MemoryStore());
    for (const ref of [0, 0n, NaN, false, 1])
      await assert.rejects(wallet.send({ ...newOrder(), ref: ref as never }), /a ref is text/);
  });

  it("in a browser does not open once it has lost records", inBrowser, async (t) => {
    const { url, server } = await serveClient();
    t.after(() => server.close().closeAllConnections());
    const [profile, to] = [join(devnet.dir, "chromium"), PrivateKey.generate().address];
    const config = JSON.stringify({ gateways: devnet.gateways, chainId: devnet.genesis.chainId });
    const payRent = `(async () => {
      let asked = false;
      navigator.storage.persist = async () => (asked = true);
      const client = await Q.Client.connect(${config});
      const wallet = client.wallet(Q.PrivateKey.dev(4), await Q.BrowserStore.open("mine"));
      return [(await wallet.send({ ref: "rent", to: "${to}", amount: 500n })).status, asked];
    })()`;
    assert.deepEqual(await visit(profile, url, payRent), ["confirmed", true], "it pays, and asks not to be evicted");

    const databases = join(profile, "Default", "IndexedDB");
    const files = readdirSync(databases, { recursive: true, encoding: "utf8" }).map((name) => join(databases, name));
    const holder = files.find((path) => /\.(log|ldb)$/.test(path) && readFileSync(path).includes("rent"))!;
    const bytes = readFileSync(holder);
    bytes[bytes.lastIndexOf("rent") + 40]! ^= 1;
    writeFileSync(holder, bytes);

    // The first visit may fail in the browser's own words, as it finds the damage and empties the database.
    assert.match(String(await visit(profile, url, payRent)), /^threw/);
    assert.match(String(await visit(profile, url, payRent)), /has lost records/);
    assert.equal((await client.account(to)).balance, 500n);
  });
});
