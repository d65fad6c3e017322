import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";

import { baseNode, checkBase, type Cursor, type Outcome, PrivateKey, reached, verifyReceipt } from "../src/index.js";
import { here, OPENING, PATIENCE_MS, run, startDevnet } from "./devnet.js";

const LAST_AMOUNT = 1_000_000n;

// One wallet pays without a pause, and a receiver credits what comes, while each gateway in turn loses
// power and the base chain drops the anchors.
test("every payment is made and credited once, through kills and a reorg", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet();
  t.after(() => devnet.stop());
  const [me, to, rounds, { signal }] = [PrivateKey.dev(0), PrivateKey.generate().address, new EventEmitter(), t];
  const [paid, streamed, credited] = [[] as Outcome[], [] as string[], [] as string[]];
  let [calm, reorgs] = [false, 0];

  async function pay() {
    const wallet = devnet.connect().wallet(me);
    for (let amount = 1n; !calm; amount++) {
      paid.push(...(await wallet.sendAll(Array(5).fill({ to, amount }), { signal })));
      rounds.emit("paid");
    }
    paid.push(await wallet.send({ to, amount: LAST_AMOUNT }, { signal }));
  }

  async function watch() {
    for await (const event of devnet.connect().events({ accounts: [to], from: 1, signal })) {
      if (event.name === "reorg") reorgs++;
      if (event.name !== "transfer") continue;
      streamed.push(event.data.id);
      if (BigInt(event.data.amount) === LAST_AMOUNT) return;
    }
  }

  /** The receiver restarts after every seventh credit, in the middle of a block, with only its cursor. */
  async function credit() {
    for (let from: Cursor | undefined; !signal.aborted;) {
      for await (const receipt of devnet.connect().incoming(to, { from, wait: "final", signal })) {
        assert.equal(receipt.status, "final");
        credited.push(receipt.id);
        from = receipt.next;
        if (receipt.transfer.amount === LAST_AMOUNT) return;
        if (credited.length % 7 === 0) break;
      }
    }
  }

  /** Returns a payment of a round that began after the call. */
  async function flowing(): Promise<Outcome> {
    for (let i = 0; i < 2; i++) await once(rounds, "paid", { signal });
    return paid.at(-1)!;
  }

  const client = devnet.connect();
  async function disturb() {
    while ((await client.status({ signal })).base.height < 4) await flowing();
    await devnet.fault("kill nodes=gateway-0");
    await client.receipt((await flowing()).id, { wait: "anchored", signal });
    await devnet.fault("reorg depth=3");
    await flowing();
    await devnet.fault("heal");
    await devnet.fault("kill nodes=gateway-1");
    await flowing();
    calm = true;
  }

  await Promise.all([pay(), watch(), credit(), disturb()]);
  for (const outcome of paid) assert.ok(reached(outcome.status), outcome.reason);
  paid.sort((a, b) => a.height! - b.height! || a.receipt!.index - b.receipt!.index); // a call's payments have no order
  const [ids, total] = [paid.map((outcome) => outcome.id), paid.reduce((sum, o) => sum + o.transfer.amount, 0n)];
  assert.deepEqual(streamed, ids);
  assert.deepEqual(credited, ids);
  assert.ok(reorgs > 0);
  assert.equal((await client.account(to)).balance, total);
  const { balance, nonce } = await client.account(me.address);
  assert.deepEqual([balance, nonce], [OPENING - total, paid.length]);
});

test("receipts follow a change of signers", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet();
  t.after(() => devnet.stop());
  const signers = (line: string) =>
    run(here("dist/quillway"), ["signers", ...line.split(" ")], { cwd: devnet.dir, signal: t.signal });
  const [client, payment] = [devnet.connect(), { to: PrivateKey.generate().address, amount: 1n }];
  const wallet = client.wallet(PrivateKey.dev(0));
  const before = await wallet.send(payment, { signal: t.signal });

  const { hash } = JSON.parse((await signers("propose --remove signer-0 --out proposal.json --dir . --json")).stdout);
  for (const i of [1, 2, 3])
    await signers(`approve proposal.json --config signer-${i}/config.toml --hash ${hash} --out ${i}.approval`);
  await signers("submit proposal.json 1.approval 2.approval 3.approval --dir .");

  const after = await wallet.send(payment, { wait: "final", signal: t.signal });
  const proven = await checkBase(await verifyReceipt(after.receipt!.bytes, devnet.genesis), baseNode(devnet.base));
  assert.deepEqual([proven.status, proven.signers.generation], ["final", 1]);
  assert.equal((await client.receipt(before.id, { wait: "final", signal: t.signal })).signers.generation, 0);
  assert.equal((await client.account(payment.to)).balance, 2n);
});
