// What becomes of a payment that is ordered again, and what it may cost, when calls end early and gateways lie.

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, describe, it } from "node:test";

import { Clock } from "../src/clock.js";
import {
  FundsInUseError,
  InvalidPaymentError,
  type Outcome,
  type Payment,
  Pocket,
  Policy,
  PrivateKey,
  reached,
  RefReusedError,
  Transfer,
} from "../src/index.js";
import { latest, OPENING, PATIENCE_MS, startDevnet } from "./devnet.js";
import { answering, through, type Trick } from "./front.js";
import { rigOf } from "./rig.js";

const [FEE, RESERVE] = [2n, 10n];
const devnet = await startDevnet(...`--producers 1 --min-fee ${FEE} --reserve ${RESERVE}`.split(" "));
const [honest, patient] = [devnet.connect(), { timeoutMs: PATIENCE_MS }];
const { promise } = rigOf(devnet);

/** A wallet in which a payment is open, since the post of its first call was lost. */
async function afterLostPost(me: PrivateKey, payment: Payment) {
  const lost = new AbortController();
  const wallet = through(devnet, ({ transfers }) => {
    if (transfers.length === 0 || lost.signal.aborted) return;
    lost.abort();
    return answering({ status: "pending", waiting_for: "block" }, transfers);
  }).wallet(me);
  await wallet.prepare(patient);
  const first = await wallet.send(payment, { signal: lost.signal });
  assert.equal(first.status, "pending");
  return { wallet, first };
}

async function feesPaid(me: PrivateKey, amounts: bigint): Promise<bigint> {
  return OPENING - amounts - (await latest(honest, me.address)).balance;
}

describe("a wallet", { concurrency: 4 }, () => {
  after(() => devnet.stop());

  promise("heeds a retry's fee and its earlier end, and refuses other terms", async (me, to) => {
    const rent = { ref: "rent", to, amount: 50n };
    const { wallet } = await afterLostPost(me, rent);
    await assert.rejects(wallet.send({ ...rent, amount: 51n }, patient), RefReusedError);
    const [validUntil, expiresMs] = [1_000_000, 3_600_000];
    const { status, transfer } = await wallet.send({ ...rent, fee: 9n, validUntil, expiresMs }, patient);
    assert.ok(reached(status) && transfer.fee === 9n && transfer.validUntil <= validUntil && transfer.deadlineMs > 0);
  });

  promise("frees the funds of a payment that has expired", async (me, to) => {
    const large = { to, amount: (OPENING * 2n) / 3n };
    const { wallet, first } = await afterLostPost(me, { ...large, expiresMs: 3000 });
    while ((await honest.check(first.transfer, patient)).status === "pending") await latest(honest, me.address);
    assert.ok(reached((await wallet.send(large, patient)).status));
  });

  promise("has no row skipped for want of another that opens its receiver", async (me) => {
    const payees = Array.from({ length: 60 }, () => PrivateKey.generate().address);
    const rows = payees.flatMap((to) => [RESERVE, 1n].map((amount) => ({ ref: `${amount} to ${to}`, to, amount })));
    assert.ok((await honest.wallet(me).sendAll(rows, patient)).every(({ status }) => reached(status)));
    assert.equal(await feesPaid(me, 60n * (RESERVE + 1n)), 120n * FEE);
  });

  promise("pays no fee twice, though a gateway calls a bulk transfer's ref used and posts it later", async (me, to) => {
    const kept: Transfer[] = [];
    const client = through(devnet, ({ url, transfers }) => {
      if (url.origin !== devnet.gateways[0] || !transfers.some(({ listing }) => listing)) return;
      kept.push(...transfers);
      return answering({ status: "rejected", reason: "ref_used" }, transfers);
    });
    const rows = Array.from({ length: 120 }, (_, i) => ({ ref: `row ${i}`, to, amount: RESERVE }));
    assert.ok((await client.wallet(me).sendAll(rows, patient)).every(({ status }) => reached(status)));
    await honest.submit(kept, patient);
    assert.equal(await feesPaid(me, 120n * RESERVE), 120n * FEE);
  });

  promise("pays for a new pocket once, though its holds overlap and are stuck for a while", async (me) => {
    const pocket = new Pocket({
      home: me.address,
      payee: PrivateKey.dev(9).address,
      takers: Policy.of(1, [me.publicKey]),
    });
    let stuckPosts = 12;
    const wallet = through(devnet, ({ transfers }) => {
      if (transfers.length > 0 && stuckPosts-- > 0)
        return answering({ status: "pending", waiting_for: "funds" }, transfers);
    }).wallet(me);
    wallet.maxFee = 1000n;
    const hold = { kind: "hold", pocket, amount: 5n, holdSeconds: 3600 } as const;
    await Promise.all([wallet.sendAll([hold, hold], patient), wallet.send(hold, patient)]);
    assert.equal(await feesPaid(me, 15n), 6n * FEE + 2n * RESERVE);
  });

  promise("calls no close payable from the funds of a payment that no call is waiting for", async (me, to) => {
    const { wallet } = await afterLostPost(me, { ref: "all", to, amount: OPENING - RESERVE - FEE });
    await assert.rejects(wallet.checkCloses(1, patient), FundsInUseError);
  });

  promise("keeps the funds of a payment that has lost its nonce, if its caller repeats it", async (me, to) => {
    const [large, lost] = [{ to, amount: (OPENING * 2n) / 3n }, new AbortController()];
    const trick: Trick = async ({ url, transfers }) => {
      if (lost.signal.aborted) return;
      // The first payment does not wait for a late gateway, and so takes an exact nonce.
      if (url.origin !== devnet.gateways[0]) await once(lost.signal, "abort");
      if (transfers.length === 0) return;
      lost.abort();
      return answering({ status: "pending", waiting_for: "block" }, transfers);
    };
    const wallet = through(devnet, trick, devnet.gateways, PATIENCE_MS).wallet(me);
    const first = await wallet.send({ ...large, ref: "rent" }, { signal: lost.signal, repeats: true });
    assert.deepEqual([first.status, first.transfer.since], ["pending", 0]);
    assert.ok(reached((await wallet.send({ to, amount: RESERVE }, patient)).status));
    await assert.rejects(wallet.send({ ...large, ref: "later" }, patient), FundsInUseError);
  });

  for (const ref of [undefined, "hold"])
    promise(`pays nothing for a pocket that another machine opens meanwhile, with the ref ${ref}`, async (me) => {
      const takers = Policy.of(1, [me.publicKey]);
      const pocket = new Pocket({ home: me.address, payee: PrivateKey.dev(9).address, takers });
      const hold = { kind: "hold", pocket, amount: 5n, holdSeconds: 3600 } as const;
      let winning: Promise<Outcome> | undefined;
      const client = through(devnet, async ({ transfers }) => {
        if (transfers.length > 0) await (winning ??= honest.wallet(me).send(hold, patient));
      });
      const overtaken = await client.wallet(me).send({ ...hold, ref }, patient);
      assert.ok(reached(overtaken.status));
      assert.deepEqual([(await winning!).transfer.fee, overtaken.transfer.fee], [2n * (FEE + RESERVE), 2n * FEE]);
    });

  promise("gives an outcome for a lone payment whose ref is paid with other terms during its call", async (me, to) => {
    let winning: Promise<Outcome> | undefined;
    const client = through(devnet, async ({ transfers }) => {
      const win = () => honest.wallet(me).send({ ref: "bill", to, amount: 20n }, patient);
      if (transfers.length > 0) await (winning ??= latest(honest, me.address).then(win));
    });
    const lost = await client.wallet(me).send({ ref: "bill", to, amount: 30n }, patient);
    assert.deepEqual([lost.reason, lost.rival], ["ref_reused", (await winning!).id]);
  });

  promise("refuses a blank ref, and a text with half of a character", async (me, to) => {
    const [wallet, cut] = [honest.wallet(me), "order 😀".slice(0, -1)];
    for (const text of [{ ref: cut }, { memo: cut }, { ref: "" }, { ref: null as never }])
      await assert.rejects(wallet.send({ to, amount: RESERVE, ...text }, patient), InvalidPaymentError);
    await assert.rejects(wallet.newRefund("0".repeat(64), { name: cut }), InvalidPaymentError);
    assert.ok(reached((await wallet.send({ ref: "order 😀", to, amount: RESERVE }, patient)).status));
  });

  it("takes a step of its device's clock back at the next proof", () => {
    const before = { monotonicMs: 0, wallMs: 1_000_000 };
    const after = { monotonicMs: 1000, wallMs: 4_601_000 };
    for (const repliedAtMs of [1_001_000, undefined]) {
      const clock = new Clock(10_000).noteProof(1_000_000, true, 1_000_000, before);
      assert.equal(clock.noteProof(1_001_000, true, repliedAtMs, after).chainMs(after), 1_001_000);
    }
  });

  it("counts the time that its device has slept", () => {
    const clock = new Clock(10_000);
    const ordered = { monotonicMs: performance.now() + 1000, wallMs: Date.now() + 1000 };
    const woken = { monotonicMs: ordered.monotonicMs + 1000, wallMs: ordered.wallMs + 61_000 };
    assert.ok(clock.ownMs(woken) - clock.ownMs(ordered) > 60_000);
    assert.equal(clock.noteDate(woken.wallMs, true, woken).chainMs(ordered), ordered.wallMs);
  });
});
