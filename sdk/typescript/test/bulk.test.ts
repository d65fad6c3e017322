// Large calls, which go in bulk transfers, on a devnet whose ledger remembers refs for only a few blocks.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";

import { type Outcome, Policy, PrivateKey, reached, type Transfer, verifyReceipt } from "../src/index.js";
import { latest, OPENING, PATIENCE_MS, startDevnet } from "./devnet.js";
import { stranding, through } from "./front.js";
import { rigOf } from "./rig.js";

const [WINDOW_BLOCKS, FEE] = [12, 2n];
const devnet = await startDevnet(...`--producers 1 --min-fee ${FEE} --ref-window-blocks ${WINDOW_BLOCKS}`.split(" "));
const [honest, patient, { promise }] = [devnet.connect(), { timeoutMs: PATIENCE_MS }, rigOf(devnet)];

const machine = (me: PrivateKey, net = devnet) => net.connect().wallet(me);
const fate = ({ status, reason }: Outcome) => (reached(status) ? "paid" : status === "rejected" ? reason : status);
const wages = (to: string, count: number) =>
  Array.from({ length: count }, (_, i) => ({ ref: `wages ${i}`, to, amount: 5n, memo: String(i) }));

/** How many lines of each kind an account's statement has. */
async function kinds(address: string, client = honest) {
  await latest(client, address);
  const [{ movements, complete }, counts] = [await client.statement(address, patient), {} as Record<string, number>];
  assert.ok(complete);
  for (const { kind } of movements) counts[kind] = (counts[kind] ?? 0) + 1;
  return counts;
}

async function passWindow(): Promise<void> {
  const { height } = await honest.present(patient);
  for await (const _ of honest.events()) if ((await honest.status(patient)).height > height + WINDOW_BLOCKS + 1) break;
}

/** A wallet for which something happens just before its first post. */
function overtaken(me: PrivateKey, first: () => Promise<unknown>, net = devnet) {
  let done: Promise<unknown> | undefined;
  const trick = async ({ transfers }: { transfers: Transfer[] }) =>
    void (transfers.length > 0 && (await (done ??= first())));
  return through(net, trick, net.gateways, PATIENCE_MS).wallet(me);
}

describe("a large call", { concurrency: 4 }, () => {
  after(() => devnet.stop());

  promise("shares signatures, and each row is a payment like any other", async (me, to) => {
    const outcomes = await machine(me).sendAll(wages(to, 1500), patient);
    assert.deepEqual(new Set(outcomes.map(fate)), new Set(["paid"]));
    const { id, transfer } = outcomes[1234]!;
    const receipt = await verifyReceipt((await honest.receipt(id, patient)).bytes, devnet.genesis);
    assert.deepEqual([receipt.transfer.hex, receipt.transfer.to, receipt.transfer.amount], [transfer.hex, to, 5n]);
    for (const again of [await honest.check(transfer, patient), await honest.lookup(id, patient)])
      assert.equal(fate(again!), "paid");
    await passWindow();
    assert.equal((await machine(me).send(wages(to, 1500)[1234]!, patient)).id, id);
    assert.deepEqual([await kinds(me.address), await kinds(to)], [{ bulk: 2, sent: 1500 }, { received: 1500 }]);
    assert.equal((await latest(honest, me.address)).balance, OPENING - 1500n * (5n + FEE));
  });

  promise("pays no fee twice if another machine runs it at the same time, in another order", async (me, to) => {
    const outcomes = await overtaken(me, () => machine(me).sendAll(wages(to, 120).reverse(), patient)).sendAll(
      wages(to, 120),
      patient,
    );
    assert.deepEqual(
      [new Set(outcomes.map(fate)), await kinds(me.address)],
      [new Set(["paid"]), { bulk: 1, sent: 120 }],
    );
  });

  promise("is signed again if its claim has lapsed", async (me, to) => {
    const lapse = () => machine(me).send({ to, amount: 5n }, patient).then(passWindow);
    const outcomes = await overtaken(me, lapse).sendAll(wages(to, 120), patient);
    assert.deepEqual(
      [new Set(outcomes.map(fate)), await kinds(me.address)],
      [new Set(["paid"]), { bulk: 1, sent: 121 }],
    );
  });

  promise("shrinks its bulk transfers to what a proxy takes", async (me, to) => {
    const wallet = through(devnet, ({ transfers }) => {
      if (transfers.some(({ bytes }) => bytes.length > 8000)) return new Response("too large", { status: 413 });
    }).wallet(me);
    assert.deepEqual(new Set((await wallet.sendAll(wages(to, 300), patient)).map(fate)), new Set(["paid"]));
    assert.deepEqual(await kinds(to), { received: 300 });
  });

  promise("leaves rows that any machine can cancel, with a ref or none", async (me, to) => {
    await machine(me).send({ to, amount: 5n }, patient);
    const { client, signal } = stranding(devnet);
    const rows = await client.wallet(me).sendAll([...wages(to, 120), { to, amount: 6n }], { signal });
    const cancelled = await machine(me).cancelAll([rows[0]!.transfer, rows[120]!.transfer], patient);
    assert.deepEqual([rows[120]!.transfer.isRow, ...cancelled.map(fate)], [true, "cancelled", "cancelled"]);
  });

  promise("is paid by a policy's keys", async (me, to) => {
    const signers = [me, PrivateKey.generate()];
    const wallet = honest.wallet({
      policy: Policy.of(
        2,
        signers.map((key) => key.publicKey),
      ),
      signers,
    });
    await machine(me).send({ to: wallet.address, amount: 10_000n }, patient);
    await latest(honest, wallet.address);
    await wallet.sendAll(wages(to, 120), patient);
    assert.deepEqual(await kinds(wallet.address), { received: 1, bulk: 1, sent: 120 });
  });
});

// With a window of a few blocks, a slow machine's claim would lapse, and no row would be skipped.
test("a large call pays its other rows, though another machine pays or cancels one first", async (t) => {
  const net = await startDevnet(...`--producers 1 --min-fee ${FEE}`.split(" "));
  t.after(() => net.stop());
  const [me, payments] = [PrivateKey.dev(10), wages(PrivateKey.generate().address, 120)];
  const rival = () =>
    Promise.all([
      machine(me, net).send(payments[3]!, patient),
      machine(me, net).closeRefs("cancelled", ["wages 7"], patient),
    ]);
  const outcomes = await overtaken(me, rival, net).sendAll(payments, patient);
  assert.deepEqual(
    outcomes.map(fate),
    payments.map((_, i) => (i === 7 ? "cancelled" : "paid")),
  );
  assert.deepEqual(await kinds(me.address, net.connect()), { bulk: 1, sent: 119, skipped: 2, self: 1 });
});
