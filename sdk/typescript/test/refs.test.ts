// Paying each ref once, on a devnet whose ledger remembers refs for only a few blocks.

import assert from "node:assert/strict";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, describe } from "node:test";

import {
  type BookEntry,
  ForeignStoreError,
  InsufficientFundsError,
  InvalidPaymentError,
  MemoryStore,
  namedRef,
  newTag,
  type Outcome,
  type Payment,
  PrivateKey,
  reached,
  RefReusedError,
  Transfer,
} from "../src/index.js";
import { FileStore } from "../src/node.js";
import { ORIGIN } from "../src/once/book.js";
import { mint } from "../src/once/mint.js";
import { MAX_BUNDLE_BLOCKS } from "../src/proofs.js";
import { latest, OPENING, PATIENCE_MS, startDevnet } from "./devnet.js";
import { answering, stranding, through, type Trick, withholding } from "./front.js";
import { rigOf } from "./rig.js";

const [WINDOW_BLOCKS, FEE] = [12, 2n];
const devnet = await startDevnet(...`--producers 1 --min-fee ${FEE} --ref-window-blocks ${WINDOW_BLOCKS}`.split(" "));
const [honest, { gateways }, patient] = [devnet.connect(), devnet, { timeoutMs: PATIENCE_MS }];

const { promise } = rigOf(devnet);

/** A wallet on a machine that shares nothing with any other. */
const machine = (me: PrivateKey) => devnet.connect().wallet(me);
const fate = ({ status, reason }: Pick<Outcome, "status" | "reason">) =>
  reached(status) ? "paid" : status === "rejected" ? reason : status;

const hang = (signal: AbortSignal) =>
  new Promise<never>((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));

/** The balance and the nonce, in a block that comes after all that has happened. */
async function books(address: string): Promise<[bigint, number]> {
  const { balance, nonce } = await latest(honest, address);
  return [balance, nonce];
}

async function passWindow(): Promise<void> {
  const { height } = await honest.present(patient);
  for await (const _ of honest.events()) if ((await honest.status(patient)).height > height + WINDOW_BLOCKS + 1) break;
}

/** The transfer of a payment that has reached no gateway. */
async function strand(me: PrivateKey, payment: Payment): Promise<Transfer> {
  const { client, signal } = stranding(devnet);
  const outcome = await client.wallet(me).send(payment, { signal });
  assert.equal(outcome.status, "pending");
  return outcome.transfer;
}

describe("a wallet under rule version 4", { concurrency: 4 }, () => {
  after(() => devnet.stop());

  promise("pays each ref once, though four machines with nothing shared order them all", async (me, to) => {
    const payments = Array.from({ length: 200 }, (_, i) => ({ ref: `row ${i}`, to, amount: 1n }));
    const runs = await Promise.all(
      [0, 1, 2, 3].map(async (i) => {
        const [wallet, mine] = [
          devnet.connect(gateways[i % 2]!).wallet(me),
          i < 2 ? payments : [...payments].reverse(),
        ];
        const outcomes = await (i === 3
          ? Promise.all(mine.map((p) => wallet.send(p, patient)))
          : wallet.sendAll(mine, { ...patient, singly: true }));
        return (i < 2 ? outcomes : outcomes.reverse()).map((o) => [fate(o), o.id, o.transfer.ref]);
      }),
    );
    for (const run of runs)
      assert.deepEqual(
        run,
        runs[0]!.map(([, id], i) => ["paid", id, namedRef(me.address, `row ${i}`)]),
      );
    assert.deepEqual(await books(me.address), [OPENING - 200n * (1n + FEE), 200]);
  });

  promise("goes on reading its book from where a deadline ended that", async (me, to) => {
    const other = machine(me);
    for (let i = 0; i <= MAX_BUNDLE_BLOCKS; i++) await other.send({ to, amount: 1n }, patient);
    await books(me.address);
    // A payment with no ref needs no book, and enters it above the gap. Then only the claims show how far the read came.
    for (const paysMeanwhile of [false, true]) {
      const [deadline, from] = [new AbortController(), [] as number[]];
      const endingAtTheSecondRead: Trick = ({ url, signal }) => {
        if (!url.pathname.endsWith("/receipts") || from.push(Number(url.searchParams.get("from_height"))) !== 2) return;
        const hung = hang(signal);
        deadline.abort();
        return hung;
      };
      const wallet = through(devnet, endingAtTheSecondRead, gateways.slice(0, 1), PATIENCE_MS).wallet(me);
      await assert.rejects(wallet.checkStore({ signal: deadline.signal }));
      if (paysMeanwhile) {
        await wallet.send({ to, amount: 1n }, patient);
        await books(me.address);
      }
      await wallet.checkStore(patient);
      const lag = paysMeanwhile ? WINDOW_BLOCKS + 1 : 0;
      assert.ok(Math.min(...from.slice(2)) > MAX_BUNDLE_BLOCKS - lag, `it read from the heights ${from}`);
    }
  });

  promise("sends the open rows of a payout together when it is run again", async (me, to) => {
    const [store, rows] = [new MemoryStore(), Array.from({ length: 40 }, (_, i) => ({ ref: `${i}`, to, amount: 1n }))];
    await devnet.connect().wallet(me, store).sendAll(rows.slice(0, 10), patient);
    const { client, signal } = stranding(devnet);
    await client.wallet(me, store).sendAll(rows, { signal, singly: true });
    const sizes: number[] = [];
    const counting = through(devnet, ({ transfers }) => void (transfers.length > 0 && sizes.push(transfers.length)));
    const outcomes = await counting.wallet(me, store).sendAll(rows, { ...patient, singly: true });
    assert.deepEqual([sizes[0], ...new Set(outcomes.map(fate))], [30, "paid"]);
    assert.deepEqual(await books(to), [40n, 0]);
  });

  promise("finds a ref that the ledger has forgotten, and signs again a claim that has lapsed", async (me, to) => {
    const [sleeper, rent] = [machine(me), { ref: "rent", to, amount: 500n }];
    await sleeper.checkStore(patient);
    const [loser, first] = [await strand(me, rent), await machine(me).send(rent, patient)];
    await passWindow();
    const again = await machine(me).send(rent, patient);
    assert.deepEqual([fate(again), again.id, again.receipt?.id], ["paid", first.id, first.id]);
    await assert.rejects(machine(me).send({ ...rent, amount: 501n }, patient), RefReusedError);
    assert.equal((await honest.submit([loser], patient))[0]!.id, first.id);
    const [late, other] = await sleeper.sendAll([rent, { ...rent, ref: "other" }], patient);
    assert.deepEqual([late!.id, fate(other!)], [first.id, "paid"]);
    assert.deepEqual(await books(to), [1000n, 0]);
  });

  promise("says that a ref is reused, if it learns that only after sending", async (me, to) => {
    const [one, many] = [machine(me), machine(me)];
    for (const wallet of [one, many]) await wallet.checkStore(patient);
    const first = await machine(me).send({ ref: "a", to, amount: 5n }, patient);
    await assert.rejects(one.send({ ref: "a", to, amount: 6n }, patient), RefReusedError);
    const [a, b] = await many.sendAll(
      ["a", "b"].map((ref) => ({ ref, to, amount: 6n })),
      patient,
    );
    assert.deepEqual([fate(a!), a!.rival, fate(b!)], ["ref_reused", first.id, "paid"]);
    assert.deepEqual(await books(to), [11n, 0]);
  });

  promise("holds no payment up behind one that is stuck, and sends a ref of two calls once", async (me, to) => {
    const [kept, end, posted] = [new Map<string, Transfer>(), new AbortController(), new Set<string>()];
    const trick: Trick = (request) => {
      for (const { hex } of request.transfers) posted.add(hex);
      return withholding(kept, ({ amount }) => amount === 13n)(request);
    };
    const wallet = through(devnet, trick).wallet(me);
    const stuck = wallet.send({ ref: "stuck", to, amount: 13n }, { signal: end.signal });
    while (kept.size === 0) await honest.status();
    const outcomes = await Promise.all(["a", "a", "b"].map((ref) => wallet.send({ ref, to, amount: 1n }, patient)));
    end.abort();
    assert.deepEqual([...outcomes, await stuck].map(fate), ["paid", "paid", "paid", "pending"]);
    assert.equal(outcomes[0]!.id, outcomes[1]!.id);
    await assert.rejects(wallet.send({ ref: "stuck", to, amount: 14n }), RefReusedError);
    assert.deepEqual(await books(to), [2n, 0]);
  });

  promise("takes one request for a ref once it is prepared", async (me, to) => {
    const asked: string[] = [];
    const wallet = through(devnet, ({ url }) => void asked.push(url.pathname), gateways.slice(0, 1), 30_000).wallet(me);
    await wallet.prepare({ to });
    asked.length = 0;
    assert.equal(fate(await wallet.send({ ref: "a", to, amount: 1n }, patient)), "paid");
    assert.deepEqual(asked, ["/v1/transfers/batch"]);
  });

  promise("signs no ref while a gateway hides or repeats a receipt", async (me, to) => {
    const [rent, payer] = [{ ref: "rent", to, amount: 500n }, machine(me)];
    const [first, second] = [await payer.send(rent, patient), await payer.send({ ...rent, ref: "food" }, patient)];
    await passWindow();
    let posts = 0;
    // It gives the second receipt, however often it is asked, and never the first.
    const hiding: Trick = ({ url, transfers, forward }) => {
      posts += transfers.length;
      if (url.origin !== gateways[0] || !url.pathname.endsWith("/receipts")) return;
      if (Number(url.searchParams.get("from_height")) < second.height!)
        url.searchParams.set("from_height", `${second.height}`);
      return forward(url);
    };
    const lied = await through(devnet, hiding, gateways.slice(0, 1), 250).wallet(me).send(rent, patient);
    assert.deepEqual([lied.status, /are missing/.test(lied.reason!)], ["pending", true]);
    assert.equal((await honest.check(lied.transfer, patient)).id, first.id, "its transfer names the payment");
    assert.equal((await through(devnet, hiding).wallet(me).send(rent, patient)).id, first.id);
    assert.equal(posts, 0);
  });

  promise("pays no ref again for a gateway that serves an old proof", async (me, to) => {
    const [rent, path] = [
      { ref: "rent", to, amount: 500n },
      `/v1/accounts/${Buffer.from(me.publicKey).toString("hex")}`,
    ];
    const old = { proof: Buffer.from((await honest.account(me.address, patient)).proof).toString("hex") };
    const first = await machine(me).send(rent, patient);
    await passWindow();
    let hasPosted = false;
    const misled = through(
      devnet,
      ({ url, transfers }) => {
        hasPosted ||= transfers.length > 0;
        if (url.pathname === path && !hasPosted) return Response.json(old);
      },
      gateways.slice(0, 1),
    );
    assert.equal((await misled.wallet(me).send(rent, patient)).id, first.id);
    assert.deepEqual([hasPosted, await books(to)], [true, [500n, 0]]);
  });

  promise("rejects nothing on a gateway's word, nor on the receipt of another ref", async (me, to) => {
    const [closed] = await machine(me).closeRefs("refused", ["closed"], patient);
    const receipt = Buffer.from((await honest.receipt(closed!.rival!, patient)).bytes).toString("hex");
    const signed = new Map<string, Transfer>();
    for (const code of ["ref_used", "lapsed", "expired", "fenced"]) {
      const lying: Trick = ({ url, transfers }) => {
        for (const t of transfers) signed.set(t.hex, t);
        if (url.origin !== gateways[0]) return;
        if (url.pathname.includes("/refs/")) return Response.json({ receipt });
        if (transfers.length > 0) return answering({ code, winner: closed!.rival }, transfers);
      };
      const outcomes = await through(devnet, lying)
        .wallet(me)
        .sendAll(
          [
            { ref: code, to, amount: 1n },
            { to, amount: 10n },
          ],
          patient,
        );
      assert.deepEqual(outcomes.map(fate), ["paid", "paid"], code);
    }
    const replayed = await honest.submit([...signed.values()], patient);
    const reasons = replayed.map(({ reason }) => reason).join();
    assert.deepEqual([new Set(replayed.map(fate)), await books(to)], [new Set(["paid"]), [44n, 0]], reasons);
  });

  promise("ends a payment that has had its time with a proof of never, which every machine gets", async (me, to) => {
    const [kept, till] = [new Map<string, Transfer>(), { to, amount: 5n, expiresMs: 700 }];
    const wallet = through(
      devnet,
      withholding(kept, (t) => !t.isClose),
    ).wallet(me);
    const named = await wallet.send({ ...till, ref: "sale" }, patient);
    assert.deepEqual([fate(named), named.transfer.isClose, named.transfer.deadlineMs > 0], ["expired", false, true]);
    const { transfer: close } = await honest.receipt(named.rival!, patient);
    assert.deepEqual([close.isClose, close.ref, close.fee], [true, namedRef(me.address, "sale"), FEE]);
    assert.equal(fate(await machine(me).send({ ref: "sale", to, amount: 5n }, patient)), "expired");
    // An unnamed ref needs no close, since nobody can order it again.
    assert.equal(fate(await through(devnet, withholding(kept)).wallet(me).send(till, patient)), "expired");
    const late = await honest.submit(
      [named.transfer, ...kept.values()].filter((t) => !t.isClose),
      patient,
    );
    assert.deepEqual(new Set(late.map(fate)), new Set(["expired"]));
    assert.equal(fate(await wallet.send({ ...till, ref: "sale" }, patient)), "expired");
    assert.deepEqual(await books(me.address), [OPENING - FEE, 1]);
  });

  promise("leaves a named ref pending after its deadline, until a close is confirmed", async (me, to) => {
    const t = await strand(me, {
      ref: "sale",
      to,
      amount: 5n,
      expiresMs: 5000,
      validUntil: (await honest.status()).height + 8,
    });
    await passWindow();
    assert.equal(fate(await honest.check(t, patient)), "pending");
    const thrifty = Object.assign(machine(me), { maxFee: FEE - 1n });
    await thrifty.prepare(patient);
    assert.match((await thrifty.cancel(t, { timeoutMs: 500 })).reason!, /above maxFee/);
    assert.equal(fate(await machine(me).send({ ref: "sale", to, amount: 5n }, patient)), "paid");
    assert.equal(fate(await honest.check(t, patient)), "paid");
  });

  promise("gives every machine the same outcome when a cancel races a payment", async (me, to) => {
    const payments = Array.from({ length: 40 }, (_, i) => ({ ref: `race ${i}`, to, amount: 1n }));
    const { client, signal } = stranding(devnet);
    const transfers = (await client.wallet(me).sendAll(payments, { signal })).map((o) => o.transfer);
    await honest.submit(transfers.slice(0, 3), patient);
    await machine(me).cancelAll(transfers.slice(-3), patient);
    const views = await Promise.all([
      devnet.connect(gateways[0]).wallet(me).sendAll(payments, patient),
      devnet.connect(gateways[1]).wallet(me).cancelAll(transfers, patient),
      machine(me).closeRefs(
        "cancelled",
        payments.map(({ ref }) => ref),
        patient,
      ),
    ]);
    const [sent, ...others] = views.map((outcomes) => outcomes.map((o) => [fate(o), o.rival ?? o.id]));
    for (const other of others) assert.deepEqual(other, sent);
    assert.deepEqual([sent![0]![0], sent!.at(-1)![0]], ["paid", "cancelled"]);
    assert.deepEqual(await books(to), [BigInt(sent!.filter(([what]) => what === "paid").length), 0]);
  });

  promise("cancels a payment that has no ref, and one that an earlier wallet signed", async (me, to) => {
    const tagged = devnet.sign(me, { to, amount: 5n, fee: FEE, nonce: 3, tag: newTag() });
    assert.equal(fate(await machine(me).cancel(tagged, patient)), "fenced");
    const unnamed = await strand(me, { to, amount: 5n });
    assert.equal(fate(await machine(me).cancel(unnamed, patient)), "cancelled");
    assert.equal(fate((await honest.submit([unnamed], patient))[0]!), "cancelled");
    assert.deepEqual(await books(me.address), [OPENING - 2n * FEE, 2]);
  });

  promise("keeps a closed ref's first reason, and refuses bad orders before it signs", async (me, to) => {
    const wallet = machine(me);
    await wallet.closeRefs("insufficient_funds", ["a"], patient);
    assert.equal(fate((await machine(me).closeRefs("refused", ["a"], patient))[0]!), "insufficient_funds");
    assert.equal(fate(await machine(me).send({ ref: "a", to, amount: 2n * OPENING }, patient)), "insufficient_funds");
    for (const [reason, refs] of [
      ["paid", ["b"]],
      ["refused", [""]],
      ["refused", "b"],
    ] as ["refused", string[]][])
      await assert.rejects(wallet.closeRefs(reason, refs), /a close needs/);
    for (const bad of [
      { to: me.address, amount: 0n },
      { expiresMs: 0 },
      { expiresMs: Date.now() },
      { expiresMs: 9, validUntil: 0 },
    ])
      await assert.rejects(wallet.send({ ref: "b", to, amount: 1n, ...bad }), InvalidPaymentError);
    assert.deepEqual(await books(me.address), [OPENING - FEE, 1]);
  });

  promise("asks for no funds for a row that another machine has paid", async (me, to) => {
    const [rows, wallet] = [
      [
        { ref: "a", to, amount: OPENING - 100n },
        { ref: "b", to, amount: 50n },
      ],
      machine(me),
    ];
    await wallet.checkStore(patient);
    await machine(me).send(rows[0]!, patient);
    await books(me.address);
    await wallet.newRef(patient);
    assert.deepEqual((await machine(me).sendAll(rows, patient)).map(fate), ["paid", "paid"]);
    await assert.rejects(machine(me).send({ ref: "c", to, amount: 50n }, patient), InsufficientFundsError);
  });

  promise("pays a new ref without reading the account's past, and only once", async (me, to) => {
    await machine(me).sendAll(
      ["a", "b"].map((ref) => ({ ref, to, amount: 1n })),
      patient,
    );
    const [{ height }, read] = [await latest(honest, me.address), [] as number[]];
    const payment = { ref: await machine(me).newRef(patient), to, amount: 10n };
    const watching: Trick = ({ url }) =>
      void (url.pathname.endsWith("/receipts") && read.push(Number(url.searchParams.get("from_height"))));
    const first = await through(devnet, watching).wallet(me).send(payment, patient);
    await passWindow();
    assert.equal((await through(devnet, watching).wallet(me).send(payment, patient)).id, first.id);
    assert.deepEqual([read.filter((from) => from <= height), await books(to)], [[], [12n, 0]]);
  });

  promise("pays a new ref that is older than a hole once that is accepted, and refunds past it", async (me, to) => {
    const payment = { ref: await machine(me).newRef(patient), to, amount: 10n };
    const hidden = await machine(me).send({ to: me.address, amount: 1n }, patient);
    await passWindow();
    const hole = { first_height: 1, last_height: hidden.height!, lost: true };
    const holed: Trick = ({ url }) =>
      url.pathname.includes("/refs/") ||
      (url.pathname.endsWith("/receipts") && Number(url.searchParams.get("from_height")) <= hole.last_height)
        ? Response.json({ code: "unavailable", detail: "lost", retry: true, hole }, { status: 503 })
        : undefined;
    const wallet = through(devnet, holed).wallet(me);
    const behind = await wallet.send(payment, patient).catch((error) => error);
    assert.equal(behind.inHole, true);
    await wallet.reconcile(behind, [], patient);
    assert.equal(fate(await wallet.send(payment, patient)), "paid");
    const sale = await machine(PrivateKey.dev(99)).send({ to: me.address, amount: 7n }, patient);
    assert.equal(fate(await wallet.send(await wallet.newRefund(sale.id, patient), patient)), "paid");
  });

  /** The first gateway is so far that its first answer comes only after a post. */
  function farThenNear() {
    const [posts, reads] = [[] as [string, Transfer][], [] as string[]];
    let onPost = () => {};
    const posted = new Promise<void>((resolve) => (onPost = resolve));
    const trick: Trick = async ({ url, transfers }) => {
      if (transfers.length === 0) reads.push(url.pathname.replace(/[0-9a-f]{64}/, ""));
      for (const t of transfers) (posts.push([url.origin, t]), onPost());
      if (url.origin === gateways[0]) await posted;
    };
    return { client: through(devnet, trick, gateways, PATIENCE_MS), posts, reads };
  }

  promise("sends a first payment to the nearest gateway before the farthest has answered", async (me, to) => {
    for (const [ref, nonce] of [
      ["first", 0],
      [undefined, 1],
    ] as const) {
      const { client, posts, reads } = farThenNear();
      assert.equal(fate(await client.wallet(me).send({ ref, to, amount: 1n }, patient)), "paid");
      assert.deepEqual([posts[0]![0], posts[0]![1].since, posts[0]![1].nonce], [gateways[1], 0, nonce]);
      assert.deepEqual(reads.slice(0, 2), ["/v1/accounts/", "/v1/accounts/"]);
      await books(me.address);
    }
    assert.deepEqual(await books(to), [2n, 0]);
  });

  promise("signs no name early that another machine has paid, and nothing beyond the funds", async (me, to) => {
    const first = await machine(me).send({ ref: "rent", to, amount: 1n }, patient);
    await passWindow();
    const posts: Transfer[] = [];
    const far: Trick = async ({ url, transfers }) => {
      posts.push(...transfers);
      if (url.origin === gateways[0]) await new Promise((resolve) => setTimeout(resolve, 200));
    };
    const wallet = () => through(devnet, far, gateways, 8000).wallet(me);
    assert.equal((await wallet().send({ ref: "rent", to, amount: 1n }, patient)).id, first.id);
    await assert.rejects(wallet().send({ to, amount: OPENING }, patient), InsufficientFundsError);
    assert.deepEqual(posts, []);
  });

  promise("takes the proof of a late payment from a second gateway, and stays there", async (me, to) => {
    const hosts: string[] = [];
    const hanging: Trick = ({ url, transfers, signal }) => {
      if (transfers.length > 0 && hosts.push(url.origin) === 1) return hang(signal);
    };
    const wallet = through(devnet, hanging, gateways, 2 * PATIENCE_MS).wallet(me); // so only a hedge can be in time
    await wallet.prepare(patient);
    for (const _ of [1, 2]) assert.equal(fate(await wallet.send({ to, amount: 1n }, patient)), "paid");
    assert.deepEqual([hosts[0] === hosts[1], hosts[1] === hosts[2], await books(to)], [false, true, [2n, 0]]);
  });

  promise("takes a late balance from a second gateway", async (me) => {
    let hangs = false;
    const hanging: Trick = ({ url, signal }) => {
      if (!hangs || !url.pathname.includes("/accounts/")) return;
      hangs = false;
      return hang(signal);
    };
    const client = through(devnet, hanging, gateways, 2 * PATIENCE_MS); // so only a hedge can be in time
    await client.settings(patient);
    hangs = true;
    assert.ok((await client.account(me.address, patient)).balance > 0n);
  });

  promise("reads the account's whole past for a forged new ref", async (me, to) => {
    const { height } = await machine(me).send({ to, amount: 1n }, patient);
    const claim = { ...ORIGIN, height: height! - 1, nonce: 1 }; // the nonce is one too high
    const ref = mint(honest.genesis.chainId, me.publicKey, new Uint8Array(32), claim, new Uint8Array(16));
    const first = await machine(me).send({ ref, to, amount: 10n }, patient);
    await passWindow();
    const read: number[] = [];
    const watching: Trick = ({ url }) =>
      void (url.pathname.endsWith("/receipts") && read.push(Number(url.searchParams.get("from_height"))));
    assert.equal((await through(devnet, watching).wallet(me).send({ ref, to, amount: 10n }, patient)).id, first.id);
    assert.deepEqual([read[0], await books(to)], [1, [11n, 0]]);
  });

  promise(
    "answers from its book after a restart, and pays nothing again from an old or damaged one",
    async (me, to) => {
      const path = join(devnet.dir, me.address);
      const [a, b] = ["a", "b"].map((ref) => ({ ref, to, amount: 5n })) as [Payment, Payment];
      const pay = async (payment: Payment, client = devnet.connect(), key = me) => {
        const store = await FileStore.open(path);
        return client
          .wallet(key, store)
          .send(payment, patient)
          .finally(() => store.close());
      };
      const first = await pay(a);
      copyFileSync(`${path}.book`, `${path}.old`);
      const second = await pay(b);
      const whole = readFileSync(`${path}.book`, "latin1");
      const noReads = through(devnet, ({ url, transfers }) =>
        assert(transfers.length === 0 && !url.pathname.includes("/accounts/")),
      );
      assert.equal((await pay(a, noReads)).id, first.id);
      await passWindow();
      const lines = whole.split(/(?<=\n)/);
      for (const book of [
        readFileSync(`${path}.old`),
        "",
        whole.slice(0, -5),
        lines.filter((line) => !line.includes(first.id)).join(""),
      ]) {
        writeFileSync(`${path}.book`, book);
        assert.deepEqual([(await pay(a)).id, (await pay(b)).id], [first.id, second.id]);
      }
      await assert.rejects(pay(a, honest, PrivateKey.dev(99)), ForeignStoreError);
      assert.deepEqual([readFileSync(path, "utf8"), await books(to)], ["", [10n, 0]]);
    },
  );

  promise("pays though its book takes no receipts until it is brought up to date", async (me, to) => {
    const store = new MemoryStore();
    store.book.add = (_: BookEntry[]) => Promise.reject(new Error("disk full"));
    const pay = () => devnet.connect().wallet(me, store).send({ ref: "a", to, amount: 5n }, patient);
    assert.equal((await pay()).id, (await pay()).id);
    assert.deepEqual(await books(to), [5n, 0]);
  });

  promise("leaves a ref pending, and does not throw, if no gateway answers", async (me, to) => {
    const cutOff = through(devnet, () => Response.error()).wallet(me);
    const outcome = await cutOff.send({ ref: "a", to, amount: 5n }, { timeoutMs: 200 });
    assert.equal(outcome.status, "pending");
    await assert.rejects(cutOff.send({ to, amount: 5n }, { timeoutMs: 200 }), { name: "UnreachableError" });
    assert.equal(fate(await machine(me).cancel(outcome.transfer, patient)), "cancelled");
    assert.equal(fate(await machine(me).send({ ref: "a", to, amount: 5n }, patient)), "cancelled");
  });

  promise("counts ref transfers in a statement, and takes no close for a deposit", async (me) => {
    const [wallet, shop] = [machine(me), PrivateKey.generate()];
    await wallet.sendAll(
      ["a", "b", "c"].map((ref) => ({ ref, to: shop.address, amount: 50n })),
      patient,
    );
    await machine(shop).closeRefs("cancelled", ["x"], patient);
    const last = await wallet.send({ ref: "d", to: shop.address, amount: 7n }, patient);
    await books(me.address);
    const credited = [];
    for await (const { id, transfer } of honest.incoming(shop.address))
      if (credited.push(transfer.amount) && id === last.id) break;
    assert.deepEqual(credited, [50n, 50n, 50n, 7n]);
    const [mine, theirs] = [await honest.statement(me.address, patient), await honest.statement(shop.address, patient)];
    assert.deepEqual([mine.complete, mine.movements.length, mine.next?.nonce, mine.latest.fenced], [true, 4, 4, true]);
    assert.deepEqual([theirs.complete, theirs.closing, theirs.movements[3]?.kind], [true, 157n - FEE, "self"]);
    const hiding: Trick = ({ url, forward }) => {
      if (!url.pathname.endsWith("/receipts")) return;
      if (Number(url.searchParams.get("from_height")) < last.height!)
        url.searchParams.set("from_height", `${last.height}`);
      return forward(url);
    };
    await assert.rejects(through(devnet, hiding, gateways.slice(0, 1)).statement(me.address, patient), {
      name: "OmissionError",
    });
  });

  promise("gives an order its exact nonce, and proves by counting that a ref transfer took that", async (me, to) => {
    const [wallet, terms] = [machine(me), { from: me.address, to, amount: 5n }];
    await wallet.send({ to, amount: 1n }, patient);
    await books(me.address);
    const lost = (await (await honest.order({ ...terms, nonce: 2 }, patient)).sign(me)).transfer();
    assert.deepEqual([lost.since, lost.tag.length, Math.round((lost.deadlineMs - Date.now()) / 3_600_000)], [0, 0, 72]);
    await wallet.sendAll(
      [1, 2, 3].map(() => ({ to, amount: 1n })),
      patient,
    );
    await books(me.address);
    assert.equal(fate(await honest.check(lost, patient)), "nonce_used");
    const order = await (await honest.order(terms, patient)).sign(me);
    assert.match(order.describe(devnet.genesis), /It expires after block \d+, or after 20\d\d-/);
    assert.equal(fate((await honest.submit([order.transfer()], patient))[0]!), "paid");
  });
});
