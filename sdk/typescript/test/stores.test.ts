// Whatever befalls a store, a ref never gets a second transfer in silence.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs, { mkdirSync, readdirSync, readFileSync, rmdirSync, statSync, utimesSync, writeFileSync } from "node:fs";
import { type FileHandle, open } from "node:fs/promises";
import { syncBuiltinESMExports } from "node:module";
import { join } from "node:path";
import { after, describe, it, type TestContext } from "node:test";
import { pathToFileURL } from "node:url";

import { MemoryStore, PrivateKey, reached, type Signed, type Store } from "../src/index.js";
import { FileStore } from "../src/node.js";
import { findChromium } from "./browser.js";
import { serveClient, visit } from "./chromium.js";
import { BELOW_REFS, here, PATIENCE_MS, startDevnet } from "./devnet.js";

const devnet = await startDevnet(...BELOW_REFS, "--producers", "1");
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

const newRecord = (ref: string) => ({ ref, transfer: devnet.sign(PrivateKey.dev(1), { ...newOrder(), nonce: 0 }) });

/** Runs `work`, with `hook` before each of its calls on files. A call waits for a hook that returns a promise. */
async function hooked<T>(t: TestContext, hook: (call: string) => Promise<void> | void, work: () => Promise<T>) {
  const anyFile = await open(devnet.dir);
  await anyFile.close();
  const calls = "appendFile fstat ftruncate open readdir readFile rename rm stat sync truncate write writeFile".split(
    " ",
  );
  let inHook = false;
  for (const [owner, suffix] of [
    [fs, "Sync"],
    [fs.promises, ""],
    [Object.getPrototypeOf(anyFile), ""],
  ]) {
    for (const call of calls.filter((call) => owner[call + suffix])) {
      const real = owner[call + suffix];
      t.mock.method(owner, call + suffix, function (this: unknown, ...args: unknown[]) {
        if (inHook) return real.apply(this, args);
        const proceed = () => ((inHook = false), real.apply(this, args));
        inHook = true;
        return hook(call)?.then(proceed) ?? proceed();
      });
    }
  }
  syncBuiltinESMExports();
  return work().finally(() => (t.mock.restoreAll(), syncBuiltinESMExports()));
}

async function assertHolds(path: string, records: Signed[], message: string): Promise<void> {
  const store = await FileStore.open(path);
  for (const { ref, transfer } of records) assert.equal((await store.find(ref!))?.hex, transfer.hex, message);
  await store.close();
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

    // An earlier version that froze just after it had looked at the file still appended its record.
    const other = await FileStore.open(`${path}.other`);
    await other.save([late]);
    await other.close();
    writeFileSync(path, readFileSync(`${path}.other`), { flag: "a" });
    const again = await pay();
    assert.deepEqual([reached(again.status), again.id], [true, paid.id]);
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
    const [read, file] = [fs.promises.readFile, await open(path)];
    await file.close();
    writeFileSync(path, Buffer.alloc(lines.length)); // what the disk has, while a read shows the lines
    t.mock.method(fs.promises, "readFile", async (name: string) =>
      name.endsWith("forgotten.jsonl") ? lines : read(name),
    );
    let failing = true;
    const synced = new Map<number, number>(); // the size of each inode at its last sync
    t.mock.method(Object.getPrototypeOf(file), "sync", async function (this: FileHandle) {
      const info = await this.stat();
      if (info.isFile() && failing) throw new Error("EIO");
      synced.set(info.ino, info.size);
    });
    syncBuiltinESMExports();
    t.after(() => (t.mock.restoreAll(), syncBuiltinESMExports()));
    const before = statSync(path).ino;
    await assert.rejects(FileStore.open(path), /EIO/);
    assert.equal(statSync(path).ino, before, "a copy that is not synced has replaced the file");
    failing = false;
    await (await FileStore.open(path)).close();
    assert.deepEqual(readFileSync(path), lines);
    assert.equal(synced.get(statSync(path).ino), lines.length);
  });

  it("loses no saved line, at whichever step a process is frozen until another has taken over", slow, async (t) => {
    const [[, first], [, unsaved]] = [await savedStore("first"), await savedStore("unsaved")];
    const [theirs, mine] = [newRecord("was-sent"), newRecord("late")];
    const successor = `
      import { Transfer } from "${pathToFileURL(here("dist/src/transfer.js"))}";
      import { FileStore } from "${pathToFileURL(here("dist/src/node.js"))}";
      const store = await FileStore.open(process.argv[1]);
      await store.save([{ ref: "${theirs.ref}", transfer: Transfer.parse("${theirs.transfer.hex}") }]);
      await store.close();`;
    for (let step = 0, frozenAt = "the start"; frozenAt; step++) {
      const path = join(devnet.dir, `step-${step}.jsonl`);
      writeFileSync(path, Buffer.concat([first, unsaved, unsaved.subarray(0, 20)]));
      const [original, saved] = [fs.openSync(path, "r+"), [] as Signed[]];
      let calls = 0;
      frozenAt = "";
      const freeze = (call: string) => {
        if (calls++ !== step) return;
        frozenAt = call;
        // Linux forgets the line whose sync failed, unless it has been written again. Then the lock lapses.
        if (fs.fstatSync(original).mtimeMs === 0) fs.ftruncateSync(original, first.length);
        fs.rmSync(`${path}.lock`, { recursive: true, force: true });
        execFileSync(process.execPath, ["--input-type=module", "-e", successor, path]);
        saved.push(theirs);
      };
      utimesSync(path, 0, 0);
      let store: FileStore | undefined;
      await hooked(t, freeze, async () => {
        store = await FileStore.open(path);
        await store.save([mine]);
        saved.push(mine);
      }).catch((error) => assert.ok(frozenAt, error));
      await store?.close().catch(() => undefined); // it may have noticed that the lock is gone
      fs.closeSync(original);
      await assertHolds(path, saved, `frozen before call ${step}, ${frozenAt}`);
      assert.ok(readFileSync(path).subarray(0, first.length).equals(first));
      assert.ok(frozenAt || step > 10, "the calls were not seen");
    }
  });

  it("loses no line that is saved while a process that had been frozen goes on opening it", slow, async (t) => {
    const [path, saved] = [join(devnet.dir, "overtaken.jsonl"), [] as Signed[]];
    const holder = await FileStore.open(path);
    rmdirSync(`${path}.lock`); // the other process believes that the lock is its own
    const save = async () => {
      const record = newRecord(`order-${saved.length}`);
      await holder.save([record]).then(
        () => saved.push(record),
        () => undefined,
      );
    };
    await (await hooked(t, save, () => FileStore.open(path))).close();
    await assert.rejects(holder.save([newRecord("too-late")]), /open it again/);
    await holder.close().catch(() => undefined);
    assert.ok(saved.length > 0);
    await assertHolds(path, saved, "a saved line is gone");
  });

  it("opens although a dead process has left a lock that is dated ahead of the clock", slow, async () => {
    const [[path], tomorrow] = [await savedStore("set-back"), new Date(Date.now() + 86_400_000)];
    mkdirSync(`${path}.lock`);
    utimesSync(`${path}.lock`, tomorrow, tomorrow);
    const store = await FileStore.open(path);
    assert.ok(await store.find("set-back").finally(() => store.close()));
  });

  it("says what to do about the lock file that the Go client leaves", async () => {
    const [path] = await savedStore("from-go");
    writeFileSync(`${path}.lock`, "");
    await assert.rejects(FileStore.open(path), /no Go program has it open, remove .*from-go\.jsonl\.lock/);
    fs.rmSync(`${path}.lock`);
    await (await FileStore.open(path)).close();
  });

  it("keeps its file's links and mode, and leaves no other file behind, nor any that a killed process left", async () => {
    const folder = join(devnet.dir, "tidy");
    const [path, link, record] = [join(folder, "mine"), join(folder, "link"), newRecord("rent")];
    mkdirSync(folder);
    for (const name of ["mine", "mine.claimed-by-killed", "mine.claimed-by-killed.draft"])
      writeFileSync(join(folder, name), "");
    fs.chmodSync(path, 0o640);
    fs.symlinkSync(path, link);
    const store = await FileStore.open(link);
    await store.save([record]);
    await store.close();
    assert.deepEqual(readdirSync(folder).sort(), ["link", "mine"]);
    assert.equal(statSync(path).mode & 0o777, 0o640);
    await assertHolds(path, [record], "the link was replaced");
  });

  it(
    "is refused if its end is blanked, since that may hide sent payments, but not if it is cut short",
    slow,
    async () => {
      const path = join(devnet.dir, "blanked.jsonl");
      const store = await FileStore.open(path);
      await store.save([newRecord('é"crc":1}\\\0\ufffd💶'), newRecord("")]);
      await store.close();
      const data = readFileSync(path);
      for (let at = 0; at < data.length; at++) {
        if (/^[0-9a-f]{9}$/.test(data.toString("latin1", at - 4, at + 5))) continue; // like its neighbours, and syncs are slow
        writeFileSync(path, data.subarray(0, at));
        await (await FileStore.open(path)).close();
        for (const blank of [0, 0xff]) {
          const damaged = Buffer.from(data).fill(blank, at);
          writeFileSync(path, damaged);
          await assert.rejects(FileStore.open(path), /is damaged/, `${blank} from byte ${at}`);
          assert.deepEqual(readFileSync(path), damaged);
        }
      }
    },
  );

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
    for (let i = 0; i < 2; i++) assert.ok(reached((await wallet.send(order)).status));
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
      assert.ok(reached((await wallet.send(other(ref))).status));
    }
    width = 100;
    assert.equal((await wallet.send(order)).status, "rejected");

    width = -1; // an outage, after which no order is rejected
    for (const ref of ["d", "e"]) await assert.rejects(wallet.send(other(ref)), /same ref/);
    width = 1;
    for (const ref of ["e", "d"]) assert.ok(reached((await wallet.send(other(ref))).status));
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
