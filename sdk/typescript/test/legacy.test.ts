// The wallet that keeps refs only in its store.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, describe, it } from "node:test";

import {
  checkpoints,
  Client,
  InsufficientFundsError,
  MemoryStore,
  type Outcome,
  type Payment,
  Pocket,
  Policy,
  PrivateKey,
  reached,
  RefReusedError,
  type Signed,
  toHex,
} from "../src/index.js";
import { FileStore } from "../src/node.js";
import { BELOW_REFS, LastingStore, OPENING, PATIENCE_MS, startDevnet } from "./devnet.js";
import { runExamples, walletExamples } from "./guide.js";
import { rigOf, type Trick } from "./rig.js";

const devnet = await startDevnet(...BELOW_REFS, "--producers", "1");
const { honest, tricked, holds, promise } = rigOf(devnet);
const { gateways } = devnet;

/** Has a wallet sign and store a payment that reaches no gateway, and returns the store as a new process would find it. */
async function strand(me: PrivateKey, payment: Payment): Promise<[Outcome, FileStore]> {
  const [path, { client, signal }] = [join(devnet.dir, "stores", me.address), tricked(undefined, 1)];
  const store = await FileStore.open(path);
  const outcome = await client.wallet(me, store).send(payment, { signal });
  assert.equal(outcome.status, "pending");
  await store.close();
  return [outcome, await FileStore.open(path)];
}

describe("a wallet below rule version 4", () => {
  after(() => devnet.stop());

  promise("gives overlapping payments a nonce each, and pays a ref once", async (me, to) => {
    const wallet = honest.wallet(me, new LastingStore());
    const outcomes = await Promise.all(
      Array.from({ length: 10 }, (_, i) => wallet.send({ ref: `${i >> 1}`, to, amount: 1n })),
    );
    outcomes.forEach((outcome, i) => assert.equal(outcome.receipt?.id, outcomes[i ^ 1]?.id));
    await assert.rejects(wallet.send({ ref: "0", to, amount: 2n }), RefReusedError);
    const nonces = new Set(outcomes.map(({ transfer }) => transfer.nonce));
    assert.equal(nonces.size, 5);
    await holds(me.address, OPENING - 5n, Math.max(...nonces) + 1);
  });

  promise("calls no old payment merely confirmed while its status cannot be read", async (me, to) => {
    const pay = (nonce: number) => [devnet.sign(me, { to, amount: 5n, nonce })];
    const patient = { timeoutMs: PATIENCE_MS };
    await honest.submit(pay(0), { wait: "final", ...patient });
    const withholding: typeof fetch = (url, init) =>
      /\/receipt\b/.test(String(url)) ? Promise.reject(new Error("dead")) : fetch(url, init);
    const config = { gateways, genesis: devnet.genesis, patienceMs: 1000, fetch: withholding, base: checkpoints() };
    const [again] = await new Client(config).submit(pay(0), patient);
    assert.equal(again!.status, "pending");
    assert.match(again!.reason!, /may be final/);
  });

  promise("never takes an equal, earlier payment for this one", async (me, to) => {
    const old = { proof: toHex((await honest.account(me.address)).proof!) };
    const misled = () => {
      let lies = 1;
      const trick: Trick = (path) =>
        path.endsWith(toHex(me.publicKey)) && lies-- > 0 ? Response.json(old) : undefined;
      return Object.assign(tricked(trick, Infinity, gateways.slice(0, 1)).client.wallet(me), { sharesKey: true });
    };
    const first = await misled().send({ ref: "rent", to, amount: 500n });
    assert.ok(reached(first.status));
    for (const fee of [0n, 2n]) {
      const { status, reason } = await misled().send({ ref: "rent", to, amount: 500n, fee });
      assert.deepEqual([status, reason], ["rejected", "nonce_used"]);
    }
    await holds(to, 500n, 0, first);
  });

  promise("never takes an equal, earlier payment for one signed at a remembered nonce", async (me, to) => {
    const [first, second, rent] = [honest.wallet(me), honest.wallet(me), { to, amount: 500n }];
    await second.prepare();
    assert.ok(reached((await first.send(rent)).status));
    assert.equal((await second.send(rent)).status, "rejected");
    await holds(to, 1000n, 0, await second.send(rent));
  });

  promise("carries on after a crash, and signs nothing that it cannot cover", async (me, to) => {
    const payment = { ref: "first", to, amount: OPENING - 10n };
    const [stranded, store] = await strand(me, payment);
    assert.equal((await honest.check(stranded.transfer)).status, "pending");
    assert.equal(await honest.lookup(stranded.id), undefined);
    const [wallet, six] = [honest.wallet(me, store), { to, amount: 6n }];
    await assert.rejects(wallet.sendAll([six, six]), InsufficientFundsError);
    assert.equal((await wallet.send(six)).receipt?.transfer.nonce, 1);
    assert.equal((await wallet.send(payment)).receipt?.id, stranded.id);
    await holds(me.address, 4n, 2);
    await store.close();
  });

  promise("drops a stored line that a crash cut short, and refuses any other damage", async (me, to) => {
    await (await strand(me, { ref: "rent", to, amount: 1n }))[1].close();
    const path = join(devnet.dir, "stores", me.address);
    const line = readFileSync(path, "utf8");
    for (const damaged of [line.replace("rent", "rant"), line.replace("\n", "x")]) {
      writeFileSync(path, damaged);
      await assert.rejects(FileStore.open(path), /is damaged/);
    }
    writeFileSync(path, line + line.slice(0, -2));
    await (await FileStore.open(path)).close();
    assert.equal(readFileSync(path, "utf8"), line);
  });

  promise("sends nothing that it could not store", async (me, to) => {
    for (const keeps of [false, true]) {
      let failures = 0;
      class ShakyStore extends MemoryStore {
        override async save(records: Signed[]) {
          if (keeps || failures < 1) await super.save(records);
          if (failures-- > 0) throw new Error("disk full");
        }
      }
      const [wallet, payment] = [honest.wallet(me, new ShakyStore()), { ref: "a", to, amount: 10n }];
      await wallet.checkStore().catch((behind) => wallet.reconcile(behind)); // the second store is new to a used key
      failures = 1;
      await assert.rejects(wallet.send(payment), { name: "MayBeStoredError", message: /disk full/ });
      for (const p of [{ to, amount: 1n }, payment]) assert.ok(reached((await wallet.send(p)).status));
    }
    await holds(me.address, OPENING - 22n, 4);
  });

  promise("fills a pocket once for a ref, though the store is lost", async (me, payee) => {
    const pocket = new Pocket({ home: me.address, payee, takers: Policy.of(1, [me.publicKey]) });
    const hold = { kind: "hold", pocket, amount: 500n, holdSeconds: 3600, ref: "one" } as const;
    const { id, transfer } = await honest.wallet(me, new LastingStore()).send(hold);
    const wallet = honest.wallet(me, new LastingStore());
    await wallet.reconcile(await wallet.checkStore().catch((behind) => behind), [{ ref: "one", transfer }]);
    assert.equal((await wallet.send(hold)).id, id);
    await assert.rejects(wallet.send({ ...hold, holdSeconds: 5 }), RefReusedError);
  });

  it("does what the guide's examples say", { timeout: PATIENCE_MS }, () =>
    runExamples("legacy", walletExamples("wallets/keys.md"), devnet),
  );

  promise("proves expiry and fills the gap", async (me, to) => {
    const [expired, store] = [devnet.sign(me, { to, amount: 100n, nonce: 0, validUntil: 1 }), new LastingStore()];
    await store.save([
      { transfer: expired },
      { ref: "queued", transfer: devnet.sign(me, { to, amount: 5n, nonce: 1 }) },
    ]);
    assert.equal((await honest.submit([expired]))[0]?.reason, "expired");
    assert.ok(reached((await honest.wallet(me, store).send({ ref: "queued", to, amount: 5n })).status));
    await holds(me.address, OPENING - 5n, 2);
  });
});
