// Wallets that have paid below rule version 4, on a devnet that switches to it.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { MemoryBook } from "../src/book.js";
import {
  baseNode,
  Client,
  namedRef,
  NoRefsError,
  NoStoreError,
  type Outcome,
  PrivateKey,
  reached,
  RefReusedError,
  StoreBehindError,
  type Transfer,
} from "../src/index.js";
import { BELOW_REFS, change, CheckpointStore, LastingStore, latest, PATIENCE_MS, startDevnet } from "./devnet.js";
import { stranding, through, withholding } from "./front.js";

const devnet = await startDevnet(...BELOW_REFS, "--producers", "1", "--min-fee", "2");
after(() => devnet.stop());
// A repeated payment that may be final is left pending if its base headers outlast the patience, as they can a second on a busy machine.
const repeating = () => {
  const { gateways, genesis, base } = devnet;
  return new Client({ gateways, genesis, base: baseNode(base), patienceMs: 10_000 });
};
const [honest, patient] = [devnet.connect(), { timeoutMs: PATIENCE_MS }];
const fate = ({ status, reason }: Pick<Outcome, "status" | "reason">) =>
  reached(status) ? "paid" : status === "rejected" ? reason : status;

const balanceOf = async (address: string) => (await latest(honest, address)).balance;

/** Each does its part before the switch, and returns its part after it. */
const scenes: Record<string, (me: PrivateKey, to: string) => Promise<() => Promise<void>>> = {
  async "a half-paid payout just runs again, though its old transfers are released afterwards"(me, to) {
    const [store, kept] = [new CheckpointStore(), new Map<string, Transfer>()];
    const rows = Array.from({ length: 30 }, (_, i) => ({ ref: `row ${i}`, to, amount: 1n }));
    const early = await devnet.connect().wallet(me, store).sendAll(rows.slice(0, 10), patient);
    const { client, signal } = stranding(devnet, kept);
    await client.wallet(me, store).sendAll(rows.slice(0, 20), { signal });
    return async () => {
      const stored = await store.since(0);
      // Two of the old transfers get in first, after the store's checkpoint.
      const raced = await honest.submit(
        stored.filter(({ nonce }) => nonce > 10 && nonce <= 13),
        patient,
      );
      const outcomes = await repeating().wallet(me, store).sendAll(rows, patient);
      assert.deepEqual(new Set(outcomes.map((o) => (fate(o) === "paid" ? "paid" : o.reason))), new Set(["paid"]));
      assert.deepEqual(
        outcomes.slice(0, 12).map(({ id }) => id),
        [...early, ...raced.filter((o) => o.transfer.to === to)].map(({ id }) => id),
      );
      await honest.submit(stored, patient);
      assert.equal(await balanceOf(to), 30n);
      assert.equal((await store.since(0)).length, stored.length, "the old store is only read");
      const ended = (await store.find("row 19"))!;
      assert.equal(
        fate(await repeating().check(ended, patient)),
        "pending",
        "its ref has been paid by another transfer",
      );
      const older = new LastingStore();
      await older.save([{ ref: "row 0", transfer: stored[0]! }]);
      assert.equal(fate(await repeating().wallet(me, older).cancel(ended, patient)), "pending");
      assert.equal((await repeating().wallet(me, store).cancel(ended, patient)).id, outcomes[19]!.id);
    };
  },

  async "a cancel agrees with a call that is open at the switch"(me, to) {
    const [kept, store] = [new Map<string, Transfer>(), new CheckpointStore()];
    const front = withholding(kept, ({ tag }) => tag.length > 0);
    const paying = through(devnet, front).wallet(me, store).send({ to, amount: 10n }, patient);
    while (kept.size === 0) await honest.status(patient);
    return async () => {
      const [old] = kept.values();
      const paid = await paying;
      assert.equal((await repeating().wallet(me, store).cancel(old!, patient)).id, paid.id);
      assert.equal(fate(paid), "paid");
    };
  },

  async "a call that is open at the switch pays each of its payments once"(me, to) {
    const [kept, store] = [new Map<string, Transfer>(), new CheckpointStore()];
    const wallet = through(
      devnet,
      withholding(kept, ({ tag }) => tag.length > 0),
    ).wallet(me, store);
    const paying = wallet.sendAll(
      [
        { ref: "a", to, amount: 1n },
        { to, amount: 10n },
        { ref: "b", to, amount: 100n },
      ],
      patient,
    );
    while (kept.size === 0) await honest.status(patient);
    return async () => {
      assert.deepEqual((await paying).map(fate), ["paid", "paid", "paid"]);
      await honest.submit(await store.since(0), patient);
      assert.equal(await balanceOf(to), 111n);
    };
  },

  async "a wallet that remembers the old rules pays no ref that another machine has paid since"(me, to) {
    const [wallet, rent] = [repeating().wallet(me, new LastingStore()), { ref: "rent", to, amount: 5n }];
    await wallet.prepare(patient);
    return async () => {
      const first = await devnet.connect().wallet(me).send(rent, patient);
      assert.equal((await wallet.send(rent, patient)).id, first.id);
      assert.equal(await balanceOf(to), 5n);
    };
  },

  async "what was rejected stays rejected, and once that is published no store is needed"(me, to) {
    const store = new CheckpointStore();
    const [paid, cancelled, expired, fresh] = ["paid", "cancelled", "expired", "fresh"].map((ref) => ({
      ref,
      to,
      amount: 5n,
    }));
    const first = await devnet.connect().wallet(me, store).send(paid!, patient);
    const { client, signal } = stranding(devnet);
    const { transfer } = await client.wallet(me, store).send(cancelled!, { signal });
    assert.equal(fate(await devnet.connect().wallet(me, store).cancel(transfer, patient)), "nonce_used");
    const cutOff = stranding(devnet);
    const short = await cutOff.client
      .wallet(me, store)
      .send({ ...expired!, expiresMs: 500 }, { signal: cutOff.signal });
    assert.deepEqual([short.transfer.deadlineMs, short.transfer.validUntil > 0], [0, true]);
    while ((await honest.status(patient)).height <= short.transfer.validUntil);
    return async () => {
      await assert.rejects(devnet.connect().wallet(me).send(paid!, patient), StoreBehindError);
      const wallet = devnet.connect().wallet(me, store);
      assert.equal(fate(await wallet.send(cancelled!, patient)), "nonce_used");
      assert.deepEqual([await wallet.publish(patient), await wallet.publish(patient)], [2, 0]);
      const repeater = repeating();
      await latest(repeater, me.address);
      const outcomes = await repeater.wallet(me).sendAll([paid!, cancelled!, expired!, fresh!], patient);
      assert.deepEqual([outcomes.map(fate), outcomes[0]!.id], [["paid", "nonce_used", "expired", "paid"], first.id]);
      // The close names the old payment, and only that payment shows its terms.
      const denying = through(devnet, ({ url }) =>
        url.pathname.includes(first.id)
          ? Response.json({ code: "not_found", detail: "no", retry: false }, { status: 404 })
          : undefined,
      );
      const other = { ...paid!, amount: 9999n };
      await assert.rejects(denying.wallet(me).send(other, patient), RefReusedError);
      assert.equal((await denying.wallet(me).send(paid!, patient)).id, first.id);
      const unsent = devnet.sign(me, {
        to,
        amount: 9999n,
        nonce: 0,
        claim: { ref: namedRef(me.address, "paid"), since: 0 },
      });
      assert.deepEqual(
        [fate(await denying.check(unsent, patient)), fate(await repeater.check(unsent, patient))],
        ["pending", "ref_reused"],
      );
      assert.equal(await balanceOf(to), 10n);
    };
  },

  async "a store that lacks old transfers stops until it is reconciled, which sends nothing"(me, to) {
    const rent = { ref: "rent", to, amount: 5n };
    const first = await devnet.connect().wallet(me, new LastingStore()).send(rent, patient);
    return async () => {
      const wallet = repeating().wallet(me, new LastingStore());
      const behind = await wallet.send(rent, patient).catch((error) => error);
      assert.deepEqual([behind.name, behind.first, behind.end], ["StoreBehindError", 0, 1]);
      const { missing, unread } = await wallet.missing(behind, patient);
      assert.deepEqual([missing.map(({ id }) => id), unread], [[first.id], 0]);
      const laptop = devnet.connect().wallet(me, new LastingStore());
      await laptop.reconcile(behind, [], patient);
      await wallet.reconcile(behind, [{ ref: "rent", transfer: missing[0]!.transfer }], patient);
      await wallet.checkStore(patient);
      const [again, other] = await wallet.sendAll([rent, { ...rent, ref: "other" }], patient);
      assert.deepEqual([again!.id, other!.transfer.nonce, await balanceOf(to)], [first.id, 1, 10n]);
      await assert.rejects(laptop.publish(patient), /without naming the refs/);
      assert.equal(await wallet.publish(patient), 1);
    };
  },

  async "an accept vouches for nothing that only the store knows"(me, to) {
    const [store, rent] = [new CheckpointStore(), { ref: "rent", to, amount: 5n }];
    await devnet.connect().wallet(me, store).send(rent, patient);
    const coffee = await devnet.connect().wallet(me).send({ to, amount: 1n }, patient);
    return async () => {
      const book = new MemoryBook();
      const office = devnet.connect().wallet(me, Object.assign(store, { book }));
      await office.reconcile(await office.checkStore(patient).catch((error) => error), [], patient);
      await office.checkStore(patient);
      const storeless = () => repeating().wallet(me, Object.assign(new LastingStore(), { book }));
      await assert.rejects(storeless().send(rent, patient), StoreBehindError);
      await assert.rejects(office.publish(patient), new RegExp(coffee.id));
      await office.publish({ ...patient, hadNoRef: [coffee.id] });
      assert.deepEqual([fate(await storeless().send(rent, patient)), await balanceOf(to)], ["paid", 6n]);
    };
  },

  async "a ref that one store rejected and another paid stays paid"(me, to) {
    const [first, second, rent] = [new CheckpointStore(), new CheckpointStore(), { ref: "rent", to, amount: 5n }];
    const { client, signal } = stranding(devnet);
    await client.wallet(me, first).send(rent, { signal });
    const { id } = await devnet.connect().wallet(me, second).send(rent, patient);
    return async () => {
      const wallet = devnet.connect().wallet(me, first);
      await wallet.reconcile(await wallet.checkStore(patient).catch((error) => error), [], patient);
      await assert.rejects(wallet.publish(patient), /without naming the refs/);
      await assert.rejects(devnet.connect().wallet(me).send(rent, patient), StoreBehindError, "no close rejects it");
      await wallet.closeRefs("cancelled", ["rent"], patient); // as the last release would have done
      assert.equal((await repeating().wallet(me, second).send(rent, patient)).id, id);
    };
  },

  async "a store that accepted old transfers before the switch lifts no other's stop unless it named them"(me, to) {
    const rent = { ref: "rent", to, amount: 5n };
    const { id, transfer } = await devnet.connect().wallet(me, new LastingStore()).send(rent, patient);
    const [unnamed, named] = [new CheckpointStore(), new CheckpointStore()];
    for (const store of [unnamed, named]) {
      const wallet = devnet.connect().wallet(me, store);
      const behind = await wallet.checkStore(patient).catch((error) => error);
      await wallet.reconcile(behind, store === named ? [{ ref: "rent", transfer }] : [], patient);
    }
    return async () => {
      await assert.rejects(devnet.connect().wallet(me, unnamed).publish(patient), /without naming the refs/);
      await assert.rejects(devnet.connect().wallet(me).send(rent, patient), StoreBehindError);
      assert.equal(await devnet.connect().wallet(me, named).publish(patient), 1);
      assert.deepEqual([(await repeating().wallet(me).send(rent, patient)).id, await balanceOf(to)], [id, 5n]);
    };
  },

  async "a wallet with no store takes refs from the switch on, and only one payment waits for the fence"(me, to) {
    let failedReads = 0; // on a busy machine; after each, one more payment goes alone
    const wallet = through(devnet, async ({ url, forward }) => {
      if (!url.pathname.includes("/accounts/")) return;
      failedReads++;
      const reply = await forward();
      if (reply.ok) failedReads--;
      return reply;
    }).wallet(me);
    const rows = Array.from({ length: 20 }, (_, i) => ({ ref: `row ${i}`, to, amount: 1n }));
    await assert.rejects(wallet.sendAll(rows, patient), NoStoreError);
    await assert.rejects(wallet.closeRefs("cancelled", ["a"], patient), NoRefsError);
    assert.match(await wallet.newRef(patient), /^ref-/);
    return async () => {
      const outcomes = await wallet.sendAll(rows, patient);
      assert.deepEqual(new Set(outcomes.map(fate)), new Set(["paid"]));
      const alone = outcomes.filter(({ transfer }) => transfer.since === 0).length;
      assert.ok(alone >= 1 && alone <= 1 + failedReads, `${alone} needed their exact nonces`);
      assert.match(await wallet.newRef(patient), /^qr1-/);
    };
  },
};

test("across the switch to rule version 4", { concurrency: true, timeout: PATIENCE_MS }, async (t) => {
  const rests = await Promise.all(
    Object.values(scenes).map((begin, i) => begin(PrivateKey.dev(i), PrivateKey.generate().address)),
  );
  await change(devnet, "settings", "--rule-version", "4");
  for (const url of devnet.gateways) while ((await devnet.connect(url).present(patient)).epoch.ruleVersion < 4);
  await Promise.all(Object.keys(scenes).map((name, i) => t.test(name, rests[i]!)));
});
