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
import { asParts } from "../src/payout.js";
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
  (await client.submitPayout(payout)).map(({ status }) => (reached(status) ? "confirmed" : status)).join();

describe("a payout", { concurrency: true }, () => {
  it("goes round in a file that the command line signs too", async () => {
    const { keys, policy, address } = await treasury(40, 10_000n);
    const [drafted, file] = [(await client.payout({ policy, payments: wages(2100) }))!, join(devnet.dir, "may")];
    assert.match(
      drafted.describe(devnet.genesis),
      /^Pay 42.00 USD from \w+, in 2100 rows.*\nThe fees are 21.00 USD.*\nIt expires .*\n0 of the 2/,
    );
    writeFileSync(file, JSON.stringify(drafted));
    await quillway("order", "sign", file, "--key", "dev:41", "--id", drafted.id, "--out", `${file}.signed`);
    const copy = Payout.parse(readFileSync(`${file}.signed`, "utf8"));
    assert.deepEqual([copy.missing, copy.rows()], [1, drafted.rows()]);

    const payout = (await drafted.sign(keys[0])).merge(copy);
    for (const _ of ["once", "again"]) assert.equal(await statuses(payout), "confirmed,confirmed,confirmed");
    assert.equal((await client.account(address)).balance, 10_000n - 6300n);
    assert.equal(await client.payout({ policy, payments: wages(2100) }), undefined);
    await assert.rejects(client.payout({ policy, payments: [{ ...wages(1)[0]!, amount: 3n }] }), RefReusedError);

    const next = (await client.payout({ policy, payments: wages(2101) }))!;
    assert.throws(() => Order.parse(payout.toJSON().parts[0]!), /or as a payout/);
    assert.throws(() => next.merge(payout), /different/);
  });

  it("is rejected whole once its nonce is used, and is drafted again without the rows that are paid", async () => {
    const { policy, address, approve, wallet } = await treasury(42, 10_000n);
    const payments = wages(1008);
    const overtaken = await approve(await client.payout({ policy, payments }));
    await wallet.send(payments[1007]!);
    assert.equal(await statuses(overtaken), "rejected,rejected");
    const rest = await approve(await client.payout({ policy, payments }));
    assert.deepEqual([rest.rows().length, await statuses(rest)], [1007, "confirmed"]);
    assert.equal((await client.account(address)).balance, 10_000n - 3024n);
  });

  it("goes on after another payment, once the balance covers what is left", async () => {
    const { policy, address, approve, fund, wallet } = await treasury(44, 6400n);
    await assert.rejects(client.payout({ policy, payments: wages(2101) }), InsufficientFundsError);
    const payout = await approve(await client.payout({ policy, payments: wages(2100) }));
    await client.submit(payout.transfers().slice(0, 2));
    await wallet.send({ to: payee, amount: 9n });
    await assert.rejects(client.submitPayout(payout), InsufficientFundsError);
    await fund(10n);
    for (const _ of ["once", "again"]) assert.equal(await statuses(payout), "confirmed,confirmed,confirmed");
    assert.equal((await client.account(address)).balance, 100n);
  });

  it("sends no step of the command line's after one that skipped a row for its receiver", async () => {
    const [key, csv, file] = [PrivateKey.dev(48), join(devnet.dir, "june.csv"), join(devnet.dir, "june")];
    const people = Array.from({ length: 40 }, (_, i) => PrivateKey.dev(50 + i).address);
    const rows = Array.from({ length: 1120 }, (_, i) => `${people[i % 40]},0.02,${i}\n`);
    writeFileSync(csv, `to,amount,memo\n${rows.join("")}`);
    await quillway("send", "--csv", csv, "--ref", "june", "--from", "dev:48", "--order", file);
    const payout = await Payout.parse(readFileSync(file, "utf8")).sign(key);
    const [lead, ...later] = payout.transfers();
    await client.submit([lead!]);
    const { to } = payout.rows()[lead!.listing!.rows.length + later[0]!.listing!.rows.length]!;
    const before = payout.rows().slice(0, lead!.listing!.rows.length + later[0]!.listing!.rows.length);
    const ref = `june/${to}/${before.filter((row) => row.to === to).length + 1}`;
    await client.wallet(key).send({ ref, to, amount: 3n });
    const withheld = later.slice(2).map(() => "pending");
    assert.ok(withheld.length > 0);
    assert.equal(await statuses(payout), ["confirmed", "confirmed", "confirmed", ...withheld].join());
  });

  it("is not begun unless the balance covers it", async () => {
    const { policy, address, approve, fund } = await treasury(46, 130n);
    const payout = (await client.payout({ policy, payments: wages(10) }))!;
    const bytes = payout.toJSON().parts[0]!.unsigned;
    const raised = Buffer.from(bytes.slice(0, 160) + "02" + bytes.slice(162), "hex");
    const dearer = Payout.ofUnsigned(payout.chainId, asParts(payout.chainId, [raised]));
    await assert.rejects(client.submitPayout(await approve(dearer)), InsufficientFundsError);
    await fund(10n);
    assert.deepEqual([await statuses(dearer), (await client.account(address)).balance], ["confirmed", 100n]);
  });
});
