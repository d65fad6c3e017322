// A store that lacks some of its account's transfers pays no ref twice.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { copyFileSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, describe, it } from "node:test";

import { sleep } from "../src/deadline.js";
import {
  Client,
  EarlierOpenError,
  NoStoreError,
  type Payment,
  PrivateKey,
  reached,
  StoreBehindError,
  Transfer,
  type Wallet,
} from "../src/index.js";
import { FileStore } from "../src/node.js";
import { BELOW_REFS, CheckpointStore, LastingStore, PATIENCE_MS, startDevnet } from "./devnet.js";

const devnet = await startDevnet(...BELOW_REFS, "--producers", "1");
const slow = { timeout: PATIENCE_MS };
const newOrder = (ref: string) => ({ ref, to: PrivateKey.generate().address, amount: 250n });
const pathOf = (name: string) => join(devnet.dir, `${name}.jsonl`);

/** Runs a new client's wallet on a store, as a process would. */
async function running<T>(name: string, account: number, work: (wallet: Wallet) => Promise<T>, send = fetch) {
  const store = await FileStore.open(pathOf(name));
  const client = new Client({ gateways: devnet.gateways, genesis: devnet.genesis, token, fetch: send });
  return work(client.wallet(PrivateKey.dev(account), store)).finally(() => ((token = client.token), store.close()));
}
let token = "";

async function stops(call: Promise<unknown>): Promise<StoreBehindError> {
  const result = await call.catch((error) => error);
  assert.ok(result instanceof StoreBehindError, `it did not stop: ${result}`);
  return result;
}

after(() => devnet.stop());

const provingNoPresent: typeof fetch = async (url, init) =>
  String(url).includes("/v1/present") ? Response.json({ proof: "" }) : fetch(url, init);

describe("a wallet whose proofs all look old", () => {
  it("signs only the next nonce, since its store may lack later transfers", slow, async (t) => {
    const now = Date.now;
    t.mock.method(Date, "now", () => now() + 600_000);
    const work = async (wallet: Wallet) => {
      await assert.rejects(wallet.sendAll([newOrder("bread"), newOrder("rent")]), /one payment at a time/);
      for (const ref of ["bread", "rent"]) assert.ok(reached((await wallet.send(newOrder(ref))).status));
    };
    await running("old", 6, work, provingNoPresent);
  });

  it("pays several at once if the signers prove the present", slow, async (t) => {
    const now = Date.now;
    t.mock.method(Date, "now", () => now() + 600_000);
    const client = devnet.connect();
    const { height } = await client.present();
    assert.ok((await client.account(PrivateKey.dev(88).address)).height >= height);
    const outcomes = await running("proven", 88, (wallet) => wallet.sendAll([newOrder("bread"), newOrder("rent")]));
    assert.ok(outcomes.every(({ status }) => reached(status)));
  });

  it("waits a moment for a recent one, as after an outage", slow, async (t) => {
    const now = Date.now;
    let proofs = 0;
    t.mock.method(Date, "now", () => now() + (proofs < 4 ? 600_000 : 0));
    const counting: typeof fetch = (url, init) => {
      if (String(url).includes("known_settings")) proofs++;
      return provingNoPresent(url, init);
    };
    const outcomes = await running("prompt", 7, (w) => w.sendAll([newOrder("bread"), newOrder("rent")]), counting);
    assert.ok(outcomes.every(({ status }) => reached(status)));
  });
});

describe("a check of the store", () => {
  it("goes on from where its deadline ended it", slow, async () => {
    const [me, store, gateways] = [PrivateKey.dev(77), new CheckpointStore(), [devnet.gateways[0]]];
    const transfers = Array.from({ length: 40 }, (_, nonce) => devnet.sign(me, { to: me.address, amount: 2n, nonce }));
    await store.save(transfers.map((transfer) => ({ transfer })));
    const paid = await devnet.connect(...gateways).submit(transfers, { timeoutMs: PATIENCE_MS });
    const deadline = new AbortController();
    const isOfFirstWave = (url: unknown) => paid.slice(0, 16).some(({ id }) => String(url).includes(id));
    const start = (onRequest: (url: unknown) => unknown) =>
      new Client({
        gateways,
        genesis: devnet.genesis,
        fetch: (url, init) => (onRequest(url), fetch(url, init)),
      }).wallet(me, store);
    const hurried = start((url) => /\/(transfers|blocks)/.test(String(url)) && !isOfFirstWave(url) && deadline.abort());
    await assert.rejects(hurried.checkStore({ signal: deadline.signal }));
    const asked: unknown[] = [];
    await start((url) => asked.push(url)).checkStore({ timeoutMs: PATIENCE_MS });
    assert.deepEqual(asked.filter(isOfFirstWave), []);
  });
});

describe("a store that is behind its account", { concurrency: true }, () => {
  it("pays no ref twice after it is restored from a backup", slow, async () => {
    const [milk, rent, tea] = [newOrder("milk"), newOrder("rent"), newOrder("tea")];
    await running("restored", 1, (wallet) => wallet.send(milk));
    copyFileSync(pathOf("restored"), pathOf("backup"));
    const [paid] = await running("restored", 1, (wallet) => wallet.sendAll([rent, tea]));
    copyFileSync(pathOf("backup"), pathOf("restored"));
    await running("restored", 1, async (wallet) => {
      assert.ok(reached((await wallet.send(milk)).status));
      const behind = await stops(wallet.send(rent));
      const { missing, unread } = await wallet.missing(behind);
      assert.deepEqual([missing.length, unread, missing[1]!.id], [3, 0, paid!.id]); // the first is the round's head
      const { transfer } = missing[1]!;
      await assert.rejects(wallet.reconcile(behind, [{ ref: "milk", transfer }]), /another payment/);
      await wallet.reconcile(behind, [{ ref: "rent", transfer }]);
    });
    rmSync(`${pathOf("restored")}.checkpoint`); // the store itself has the decision
    await running("restored", 1, async (wallet) => {
      assert.equal((await wallet.send(rent)).id, paid!.id);
      assert.ok(reached((await wallet.send(newOrder("bread"))).status));
    });
  });

  it("calls no order rejected that a missing transfer may have paid", slow, async () => {
    const rent = newOrder("rent");
    const paid = await running("late", 2, async (wallet) => {
      await wallet.prepare();
      const paid = await running("early", 2, (other) => other.send(rent));
      const [lost, next] = await wallet.sendAll([rent, newOrder("tea")]);
      assert.deepEqual([lost!.status, next!.status], ["pending", "pending"]);
      assert.match(lost!.reason!, /reconcile/);
      return paid;
    });
    await running("late", 2, async (wallet) => {
      await wallet.reconcile(await stops(wallet.send(newOrder("more"))), [{ ref: "rent", transfer: paid.transfer }]);
      assert.equal((await wallet.send(rent)).id, paid.id);
    });
  });

  it("calls no expired order rejected if the check does not end", slow, async () => {
    const [me, store, rent] = [PrivateKey.dev(78), new CheckpointStore(), { ...newOrder("rent"), validUntil: 1 }];
    const head = devnet.sign(me, { to: me.address, amount: 1n, nonce: 0, memo: "round to 1" });
    await store.save([{ ref: "rent", transfer: devnet.sign(me, { ...rent, nonce: 1 }) }, { transfer: head }]);
    await running("unchecked", 78, (lost) => lost.send({ ref: "rent", to: rent.to, amount: rent.amount }));
    const deadline = new AbortController();
    const hurried: typeof fetch = (url, init) => {
      if (String(url).includes("/transfers")) deadline.abort();
      return fetch(url, init);
    };
    const client = new Client({ gateways: devnet.gateways, genesis: devnet.genesis, token, fetch: hurried });
    const outcome = await client.wallet(me, store).send(rent, { signal: deadline.signal, timeoutMs: PATIENCE_MS });
    assert.equal(outcome.status, "pending");
    assert.match(outcome.reason!, /it has expired, but/);
  });

  it("is not passed because a gateway claims a hole", slow, async () => {
    const rent = newOrder("rent");
    await running("holed", 5, async (wallet) => {
      await wallet.prepare();
      await running("unholed", 5, (other) => other.send(rent));
      assert.equal((await wallet.send(newOrder("tea"))).status, "pending"); // it has the nonce that rent used
    });
    const problem = { code: "unavailable", retry: true, hole: { first_height: 1, last_height: 1, lost: true } };
    const lying: typeof fetch = async (url, init) =>
      /accounts.*transfers/.test(String(url)) ? Response.json(problem, { status: 503 }) : fetch(url, init);
    assert.ok((await running("holed", 5, (wallet) => stops(wallet.send(rent)), lying)).inHole);
  });

  it("is not passed because an order that was signed on an old proof still waits", slow, async () => {
    const [rent, giveUp] = [newOrder("rent"), new AbortController()];
    let held: unknown;
    const inOutage: typeof fetch = async (url, init) => {
      if (init?.body && init.body === (held ??= init.body)) await sleep(PATIENCE_MS, init.signal!);
      const response = await fetch(url, init);
      if (held || !String(url).includes("allow_stale")) return response;
      const headers = new Headers(response.headers);
      headers.set("Quillway-Stale", "height=1, age_ms=3000, stalled"); // no excuse stands in for a quorum
      return new Response(response.body, { status: response.status, headers });
    };
    const restored = async (wallet: Wallet) => {
      const first = wallet.send(newOrder("tea"), { signal: giveUp.signal });
      while (!held) await sleep(10);
      await running("beyond the outage", 9, (other) => other.send(rent));
      await stops(wallet.send(rent)).finally(() => (giveUp.abort(), first));
    };
    await running("in the outage", 9, restored, inOutage);
  });

  it("pays from a used key only once it is reconciled, or said to share the key", slow, async () => {
    await running("first", 3, (wallet) => wallet.send(newOrder("a")));
    await running("new", 3, async (wallet) => {
      await wallet.reconcile(await stops(wallet.prepare()));
      assert.ok(reached((await wallet.send(newOrder("b"))).status));
    });
    await running("first", 3, async (wallet) => {
      wallet.sharesKey = true;
      assert.ok(reached((await wallet.send(newOrder("c"))).status));
    });
  });

  it("is told from a whole one with no request, or with one if the checkpoint is lost", slow, async () => {
    await running("whole", 4, (wallet) => wallet.send(newOrder("a")));
    for (const isLost of [false, true]) {
      if (isLost) rmSync(`${pathOf("whole")}.checkpoint`);
      let lookedUp = false;
      const watching: typeof fetch = (url, init) => ((lookedUp ||= String(url).includes("/receipt")), fetch(url, init));
      await running("whole", 4, (wallet) => wallet.checkStore(), watching);
      assert.equal(lookedUp, isLost);
    }
  });
});

/** Orders payments through a gateway that keeps the first post that it does not let pass, and returns what it kept. */
async function strand(name: string, account: number, orders: Payment[], passes = (_: Transfer) => false) {
  const [kept, lost] = [[] as Transfer[], new AbortController()];
  const keeping: typeof fetch = (url, init) => {
    const sent: Transfer[] = init?.body
      ? JSON.parse(init.body as string).transfers.map((hex: string) => Transfer.parse(hex))
      : [];
    if (sent.every(passes)) return fetch(url, init);
    kept.push(...sent);
    lost.abort();
    return Promise.reject(new Error("lost"));
  };
  const outcomes = await running(name, account, (wallet) => wallet.sendAll(orders, { signal: lost.signal }), keeping);
  return { kept, signed: outcomes.map(({ transfer }) => transfer) };
}

const balanceOf = async ({ to }: Payment) =>
  (await new Client({ gateways: devnet.gateways, genesis: devnet.genesis, token }).account(to)).balance;

describe("a wallet with several payments open", { concurrency: true }, () => {
  for (const [account, headPasses] of [
    [10, false],
    [11, true],
  ] as const)
    it(
      `pays no ref twice from a new store, ${headPasses ? "after" : "before"} the lost round's head`,
      slow,
      async () => {
        const [tea, milk, rent] = [newOrder("tea"), newOrder("milk"), newOrder("rent")];
        const { kept } = await strand(
          `lost ${account}`,
          account,
          [tea, milk, rent],
          (t) => headPasses && t.to === t.from,
        );
        await running(`found ${account}`, account, async (wallet) => {
          if (headPasses) await wallet.reconcile(await stops(wallet.send(rent)));
          assert.ok(reached((await wallet.send(rent)).status));
        });
        for (const { status } of await devnet.connect().submit(kept)) assert.equal(status, "rejected");
        assert.equal(await balanceOf(rent), 250n);
      },
    );

  it("pays no other when it cancels one", slow, async () => {
    const { signed } = await strand("wrong", 12, ["a", "b", "c"].map(newOrder));
    await running("wrong", 12, async (wallet) => {
      await assert.rejects(wallet.cancel(signed[1]!), EarlierOpenError);
      assert.equal((await wallet.cancel(signed[0]!)).status, "rejected");
      for (const { status } of await wallet.cancelAll(signed)) assert.equal(status, "rejected");
      assert.ok(reached((await wallet.send(newOrder("d"))).status));
    });
  });

  it("calls no cancelled order rejected that a missing transfer may have paid", slow, async () => {
    const rent = newOrder("rent");
    const { signed } = await strand("second", 13, [rent]);
    await running("winner", 13, (wallet) => wallet.send(rent));
    assert.equal((await running("second", 13, (wallet) => wallet.cancel(signed[0]!))).status, "pending");
  });

  it("drops a save that was cut short, but not one whose last line was removed", slow, async () => {
    await strand("torn", 14, ["a", "b", "c"].map(newOrder));
    const lines = readFileSync(pathOf("torn"), "utf8");
    writeFileSync(pathOf("mended"), lines.replace(/.*\n$/, ""));
    const mended = await FileStore.open(pathOf("mended"));
    assert.ok(await mended.find("c").finally(() => mended.close()));
    writeFileSync(pathOf("torn"), lines.slice(0, -2));
    assert.equal((await running("torn", 14, (wallet) => wallet.send(newOrder("d")))).transfer.nonce, 0);
  });

  it("tells a last line end that was removed from a cut at a sector's edge", slow, async () => {
    const transfer = (await strand("source", 19, [newOrder("a")])).signed[0]!;
    const opened = async <T>(use: (store: FileStore) => Promise<T>) => {
      const store = await FileStore.open(pathOf("unended"));
      return use(store).finally(() => store.close());
    };
    const saved = async (first: string) => {
      writeFileSync(pathOf("unended"), "");
      await opened((store) => store.save([first, "last"].map((ref) => ({ ref, transfer }))));
      return readFileSync(pathOf("unended"), "utf8");
    };
    const keeps = async (text: string, ref: string) => {
      writeFileSync(pathOf("unended"), text);
      await opened((store) => store.save([{ ref: "later", transfer }]));
      return Boolean(await opened((store) => store.find(ref)));
    };
    // A checksum has up to ten digits, so refs are tried until the first line has ended at each of these sizes.
    const sizes = new Set([510, 511, 512, 513]);
    for (let n = 0, length = 9; sizes.size > 0; n++) {
      const ref = `${n}`.padEnd(length, "x");
      const lines = await saved(ref);
      const size = lines.indexOf("}") + 1;
      if (sizes.delete(size)) {
        assert.ok(await keeps(lines.slice(0, lines.indexOf("\n")), ref));
        assert.ok(await keeps(lines.slice(0, -1), "last"));
        assert.ok(!(await keeps(lines.slice(0, 512), ref)));
      }
      length += Math.min(...sizes) - size;
    }
  });
});

describe("a wallet", () => {
  it("refuses a ref if it has no store", slow, () =>
    assert.rejects(devnet.connect().wallet(PrivateKey.dev(15)).send(newOrder("rent")), NoStoreError),
  );

  it("does not trust a store that has the last transfer with the earlier ones", slow, async () => {
    const rent = newOrder("rent");
    await running("earlier", 16, (wallet) => wallet.send(rent));
    await running("careless", 16, (wallet) => Object.assign(wallet, { sharesKey: true }).send(newOrder("tea")));
    await running("careless", 16, (wallet) => stops(wallet.send(rent)));
  });

  it("lets an earlier release's checkpoint answer for a stored transfer in a hole", slow, async () => {
    const { transfer } = await running("upgraded", 18, (wallet) => wallet.send(newOrder("tea")));
    const head = `${"1".padStart(20, "0")} `.repeat(2);
    const sum = createHash("sha256").update(head).update(transfer.bytes).digest("hex");
    writeFileSync(`${pathOf("upgraded")}.checkpoint`, `${head}${sum}\n`);
    const problem = { code: "unavailable", retry: true, hole: { first_height: 1, last_height: 1, lost: true } };
    const holed: typeof fetch = async (url, init) =>
      /accounts.*transfers|receipt/.test(String(url)) ? Response.json(problem, { status: 503 }) : fetch(url, init);
    await running("upgraded", 18, (wallet) => wallet.checkStore(), holed);
  });

  it("takes 2,000 overlapping orders", slow, async () => {
    const [order, wallet] = [newOrder(""), devnet.connect().wallet(PrivateKey.dev(17), new LastingStore())];
    const sending = Array.from({ length: 2000 }, (_, i) =>
      wallet.send({ ...order, ref: `${i}` }, { timeoutMs: PATIENCE_MS }),
    );
    assert.ok((await Promise.all(sending)).every(({ status }) => reached(status)));
  });
});

describe("a payout that is run again", () => {
  it("sends its rows together, and not one in each block", slow, async () => {
    const rows = Array.from({ length: 12 }, (_, i) => newOrder(`row ${i}`));
    const stopping = new AbortController();
    const endingAfterTheHead: typeof fetch = (url, init) => {
      if (init?.method === "POST" && JSON.parse(String(init.body)).transfers.length > 1) stopping.abort();
      return stopping.signal.aborted ? Promise.reject(new Error("stopped")) : fetch(url, init);
    };
    await running("again", 91, (w) => w.sendAll(rows, { signal: stopping.signal }), endingAfterTheHead);
    const sizes: number[] = [];
    const counting: typeof fetch = (url, init) => {
      if (init?.method === "POST") sizes.push(JSON.parse(String(init.body)).transfers.length);
      return fetch(url, init);
    };
    const outcomes = await running("again", 91, (w) => w.sendAll(rows), counting);
    assert.ok(outcomes.every(({ status }) => reached(status)));
    assert.equal(sizes[0], rows.length);
  });
});
