// Payouts that co-signers approve.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, describe, it } from "node:test";

import {
  InsufficientFundsError,
  Order,
  Payout,
  Policy,
  PrivateKey,
  reached,
  RefReusedError,
  toAddress,
} from "../src/index.js";
import { here, run, startDevnet } from "./devnet.js";

const devnet = await startDevnet("--money");
after(() => devnet.stop());
const client = devnet.connect();
const quillway = async (...args: string[]) => {
  const env = { ...process.env, QUILLWAY_HOME: join(devnet.dir, "home"), QUILLWAY_DIR: devnet.dir };
  return (await run(here("dist/quillway"), args, { env })).stdout;
};

async function treasury(first: number, funds: bigint) {
  const keys = [PrivateKey.dev(first), PrivateKey.dev(first + 1)] as const;
  const policy = Policy.of(2, [keys[0].publicKey, keys[1].publicKey]);
  const address = toAddress(policy.account(0));
  const fund = (amount: bigint) => client.wallet(keys[0]).send({ to: address, amount });
  await fund(funds);
  const approve = async (payout?: Payout) => (await payout!.sign(keys[0])).sign(keys[1]);
  return { keys, policy, address, fund, approve, wallet: client.wallet({ policy, signers: [...keys] }) };
}

const payee = PrivateKey.dev(9).address;
const wages = (count: number) => Array.from({ length: count }, (_, i) => ({ ref: `may/${i}`, to: payee, amount: 2n }));
const statuses = async (payout: Payout) =>
  (await client.submitPayout(payout)).map(({ status }) => (reached(status) ? "confirmed" : status));

describe("a payout", { concurrency: true }, () => {
  it("goes round in a file that the command line signs too", async () => {
    const { keys, policy, address } = await treasury(40, 10_000n);
    const [drafted, file] = [
      (await client.payout({ policy, payments: wages(1500), inParts: true }))!,
      join(devnet.dir, "may"),
    ];
    assert.match(
      drafted.describe(devnet.genesis),
      /^Pay 30.00 USD from \w+, in 1500 rows.*\nThe fees are 15.00 USD.*\nIt expires .*\n0 of the 2/,
    );
    writeFileSync(file, JSON.stringify(drafted));
    await quillway("order", "sign", file, "--key", "dev:41", "--id", drafted.id, "--out", `${file}.signed`);
    const copy = Payout.parse(readFileSync(`${file}.signed`, "utf8"));
    assert.deepEqual([copy.missing, copy.rows()], [1, drafted.rows()]);

    const payout = (await drafted.sign(keys[0])).merge(copy);
    for (const _ of ["once", "again"]) assert.deepEqual(await statuses(payout), ["confirmed", "confirmed"]);
    assert.equal((await client.account(address)).balance, 10_000n - 4500n);
    assert.equal(await client.payout({ policy, payments: wages(1500) }), undefined);
    await assert.rejects(client.payout({ policy, payments: [{ ...wages(1)[0]!, amount: 3n }] }), RefReusedError);

    const { parts } = payout.toJSON();
    for (const bad of [[], [...parts].reverse(), [parts[0]!, parts[0]!], [parts[0]!, { ...parts[1]!, signatures: {} }]])
      assert.throws(() => Payout.parse({ parts: bad }), /not a valid payout/);
    assert.throws(() => Order.parse(parts[0]!), /part of a payout/);
  });

  it("stops at a part whose nonce is used, and is drafted again without the rows that are paid", async () => {
    const { policy, address, approve, wallet } = await treasury(42, 10_000n);
    const payments = wages(1100);
    await assert.rejects(client.payout({ policy, payments }), /needs several parts/);
    const overtaken = await approve(await client.payout({ policy, payments, inParts: true }));
    await wallet.send(payments[1099]!);
    assert.deepEqual(await statuses(overtaken), ["rejected"]);
    const rest = await approve(await client.payout({ policy, payments, inParts: true }));
    assert.deepEqual([rest.rows().length, ...(await statuses(rest))], [1099, "confirmed", "confirmed"]);
    assert.equal((await client.account(address)).balance, 10_000n - 3300n);
  });

  it("sends no part that the balance does not cover", async () => {
    const { policy, address, approve, fund } = await treasury(44, 130n);
    const payout = await approve(await client.payout({ policy, payments: wages(10) }));
    await assert.rejects(client.payout({ policy, payments: wages(11) }), InsufficientFundsError);
    const bytes = payout.toJSON().parts[0]!.unsigned;
    const dearer = Payout.ofUnsigned(payout.chainId, [
      Buffer.from(bytes.slice(0, 160) + "02" + bytes.slice(162), "hex"),
    ]);
    await assert.rejects(client.submitPayout(await approve(dearer)), InsufficientFundsError);
    await fund(10n);
    assert.deepEqual([...(await statuses(dearer)), (await client.account(address)).balance], ["confirmed", 100n]);
  });
});
