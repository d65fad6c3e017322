// Keys that change, passkeys and openers, on one devnet.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, describe, it } from "node:test";

import {
  Approval,
  fromHex,
  InvalidError,
  KeyOrder,
  KEYS_CHANGED,
  NotAllowedError,
  NotOpenedError,
  type Outcome,
  parseAddress,
  Pocket,
  Policy,
  PrivateKey,
  reached,
  toHex,
  Transfer,
  WrongKeysError,
} from "../src/index.js";
import { keyRecordOf } from "../src/rekey.js";
import { findChromium } from "./browser.js";
import { serveClient, visit } from "./chromium.js";
import { here, run, startDevnet, upToConfirmed } from "./devnet.js";

const devnet = await startDevnet("--openers");
after(() => devnet.stop());
const client = devnet.connect();
const [opener, employer, shop] = [
  client.wallet(PrivateKey.dev(9)),
  client.wallet(PrivateKey.dev(8)),
  PrivateKey.dev(7).address,
];
const sole = ({ publicKey }: PrivateKey) => Policy.of(1, [publicKey]);
const ends = ({ status, reason }: Outcome, ...expected: [string, string?]) =>
  assert.deepEqual([upToConfirmed(status), reason], [expected[0], expected[1]]);

async function approved(account: string, master: PrivateKey, spender: Policy): Promise<Approval> {
  const order = await client.keyOrder({ account, approver: sole(master), spender });
  return (await order.sign(master)).approval();
}

/** An account with money, whose address is its master's. */
async function customer() {
  const [cold, phone] = [PrivateKey.generate(), PrivateKey.generate()];
  const account = cold.address;
  const rekey = async (spender: Policy) =>
    ends(await opener.send({ kind: "rekey", approval: await approved(account, cold, spender) }), "confirmed");
  await rekey(sole(phone)); // which opens it
  ends(await employer.send({ to: account, amount: 1000n }), "confirmed");
  return { account, cold, phone, rekey, on: (key: PrivateKey) => devnet.connect().wallet({ account, signers: [key] }) };
}

describe("a change of keys", { concurrency: true }, () => {
  it("leaves an account able to pay in bulk", async () => {
    const { phone, on } = await customer();
    const outcomes = await on(phone).sendAll(Array.from({ length: 120 }, () => ({ to: shop, amount: 1n })));
    const { transfer } = await client.receipt(outcomes[77]!.id);
    assert.deepEqual([transfer.isRow, transfer.generation, transfer.to], [true, 1, shop]);
  });

  it("keeps new holds from the keys that it replaced", async () => {
    const [{ account, cold, phone, rekey, on }, newPhone] = [await customer(), PrivateKey.generate()];
    const hold = async (key: PrivateKey) => {
      const takers = Policy.of(2, [key.publicKey, PrivateKey.dev(7).publicKey]);
      const pocket = new Pocket({ home: account, payee: shop, takers });
      await opener.send({ kind: "admit", to: pocket.address, amount: 0n });
      return { kind: "hold", pocket, amount: 5n, holdSeconds: 3600 } as const;
    };
    const [old, present, master] = await Promise.all([hold(phone), hold(newPhone), hold(cold)]);
    const { id } = await on(phone).send({ ...old, ref: "before" });
    await rekey(sole(newPhone));
    await assert.rejects(on(newPhone).send(old), WrongKeysError);
    await assert.rejects(client.order({ ...old, policy: sole(newPhone) }), /among the pocket's takers/);
    const outcomes = await on(newPhone).sendAll([{ ...old, ref: "before" }, present, master]);
    assert.deepEqual([outcomes[0]!.id, ...outcomes.map(({ status }) => reached(status))], [id, true, true, true]);
  });

  it("has the bytes that Go gives it", async () => {
    const vectors = JSON.parse(readFileSync(here("../../ledger/testdata/keys.json"), "utf8"));
    for (const { transfer, id, generation, new_generation, weight } of vectors.transfers) {
      const t = Transfer.parse(transfer);
      assert.deepEqual(
        [t.id(vectors.chain_id), t.generation, t.approval?.change.generation ?? 0, t.weight],
        [id, generation, new_generation, weight],
      );
      assert.ok(t.verify(vectors.chain_id) && (await t.verifyQuickly(vectors.chain_id)));
    }
    for (const { why, transfer } of vectors.malformed) assert.throws(() => Transfer.parse(transfer), InvalidError, why);
    assert.equal(Transfer.parse(vectors.forged_approval).verify(vectors.chain_id), false);
    const order = KeyOrder.parse(vectors.key_order);
    assert.deepEqual(order.toJSON(), vectors.key_order);
    assert.equal(order.approval().hex, Transfer.parse(vectors.transfers[0].transfer).approval!.hex);
    assert.throws(() => KeyOrder.parse({ ...vectors.key_order, account: toHex(parseAddress(shop)) }), /did not sign/);
    const { account, generation, policy, ...records } = vectors.records;
    assert.equal(toHex(keyRecordOf("keys", fromHex(account))), records.keys);
    for (const role of ["spender", "master"] as const)
      assert.equal(toHex(keyRecordOf(role, fromHex(account), generation, Policy.parse(policy))), records[role]);
  });

  it("ends an old phone's payments, and leaves its refs paid", async () => {
    const { account, cold, phone, rekey, on } = await customer();
    const [lost, newPhone] = [on(phone), PrivateKey.generate()];
    const rent = await lost.send({ ref: "rent", to: shop, amount: 5n });
    const held = await (await client.order({ from: account, policy: sole(phone), to: shop, amount: 6n })).sign(phone);
    await rekey(sole(newPhone));

    ends(await lost.send({ to: shop, amount: 7n }), "rejected", "keys_changed");
    await assert.rejects(lost.send({ to: shop, amount: 7n }), WrongKeysError);
    await assert.rejects(client.wallet(cold).send({ to: shop, amount: 7n }), WrongKeysError);
    assert.equal((await on(newPhone).send({ ref: "rent", to: shop, amount: 5n })).id, rent.id);
    await rekey(sole(phone));
    ends((await client.submit([held.transfer()]))[0]!, "rejected", "keys_changed");
    ends(await lost.send({ to: shop, amount: 8n }), "confirmed");
    assert.deepEqual({ ...(await client.keys(account)), height: 0 }, { generation: 3, masterSince: 0, height: 0 });
    const { movements, complete } = await client.statement(account);
    assert.deepEqual(
      [complete, ...movements.map(({ kind }) => kind)],
      [true, "rekey", "received", "sent", "rekey", "rekey", "sent"],
    );
  });

  for (const isNamedAgain of [false, true])
    it(`reaches a wallet that has signed already, and whose key is ${isNamedAgain ? "named again" : "replaced"}`, async () => {
      const { account, phone, rekey } = await customer();
      let changing: Promise<void> | undefined;
      const slow = {
        publicKey: phone.publicKey,
        async sign(message: Uint8Array) {
          await (changing ??= rekey(sole(isNamedAgain ? phone : PrivateKey.generate())));
          return phone.sign(message);
        },
      };
      const payments = [
        { to: shop, amount: 2n },
        { ref: "rent", to: shop, amount: 3n },
      ];
      const [unnamed, named] = await devnet
        .connect()
        .wallet({ account, signers: [slow] })
        .sendAll(payments);
      ends(unnamed!, "rejected", "keys_changed");
      if (isNamedAgain) ends(named!, "confirmed");
      else ends(named!, "pending", KEYS_CHANGED);
      assert.equal((await client.account(account)).balance, isNamedAgain ? 996n : 1000n);
    });

  it("is refused once another has overtaken it, or if a stranger approves", async () => {
    const { account, cold, phone, rekey } = await customer();
    const late = await approved(account, cold, sole(cold));
    await rekey(sole(phone));
    await assert.rejects(opener.send({ kind: "rekey", approval: late }), WrongKeysError);
    await assert.rejects(approved(account, phone, sole(phone)), WrongKeysError);
    await assert.rejects(
      employer.send({ kind: "rekey", approval: await approved(account, cold, sole(cold)) }),
      NotAllowedError,
    );
    await assert.rejects(opener.send({ kind: "rekey", to: shop, amount: 0n }), /needs an approval/);
  });

  it("leaves no replaced key as the master unasked, and names no key that cannot sign", async () => {
    const { account, cold } = await customer();
    const [approver, next] = [sole(cold), sole(PrivateKey.generate())];
    const order = await (await client.keyOrder({ account, approver, spender: approver })).sign(cold);
    ends(await opener.send({ kind: "rekey", approval: order.approval() }), "confirmed");
    await assert.rejects(client.keyOrder({ account, approver, spender: next }), /would stay the master/);
    await client.keyOrder({ account, approver, spender: next, master: approver });
    const spender = Policy.parse(`0101${"00".repeat(32)}`);
    await assert.rejects(client.keyOrder({ account, approver, spender, master: next }), /nobody could sign/);
  });

  it("travels in a file that the command line reads", async () => {
    const { account, cold, on } = await customer();
    const [next, file] = [PrivateKey.generate(), join(devnet.dir, "change.json")];
    const order = await client.keyOrder({ account, approver: sole(cold), spender: sole(next) });
    assert.match(order.describe(devnet.genesis), new RegExp(`sent by any 1 of ${next.address}`));
    writeFileSync(file, JSON.stringify(await order.sign(cold)));
    const env = { ...process.env, QUILLWAY_HOME: join(devnet.dir, "home") };
    await run(here("dist/quillway"), ["rekey", "submit", file, "--from", "dev:9", "--dir", devnet.dir], { env });
    ends(await on(next).send({ to: shop, amount: 1n }), "confirmed");
  });

  it("is approved by a passkey, as the guide says", { skip: !findChromium() }, async (t) => {
    const { url, server } = await serveClient();
    t.after(() => server.close().closeAllConnections());
    const guide = readFileSync(here("../../docs/wallets/keys.md"), "utf8");
    const [, names, recipe] = /^```js\nimport (\{.*?\}) from [^\n]*\n(.*?)^```/ms.exec(guide)!;
    const config = JSON.stringify({ gateways: devnet.gateways, chainId: devnet.genesis.chainId });
    const page = `(async () => {
      const ${names} = Q;
      const client = await Q.Client.connect(${config});
      const firm = client.wallet(PrivateKey.dev(9));
      const submitThroughYourServer = (file) => firm.send({ kind: "rekey", approval: Q.KeyOrder.parse(file).approval(), amount: 50n });
      ${recipe}
      const pays = (wallet) => wallet.send({ to: "${shop}", amount: 1n }).then((o) => (Q.reached(o.status) ? "confirmed" : o.status), (error) => error.name);
      const first = await enrolThisPhone(await createPasskey({ name: "Maria" }));
      const before = await pays(first);
      const second = await enrolThisPhone(await openPasskey());
      return [before, first.address === second.address, await pays(second), await pays(first)];
    })()`;
    const site = url.replace("127.0.0.1", "localhost"); // a passkey needs a name
    const authenticator = {
      protocol: "ctap2",
      transport: "internal",
      hasResidentKey: true,
      hasUserVerification: true,
      isUserVerified: true,
    };
    const withPasskeys = (hasPrf: boolean, defaultBackupEligibility = true) =>
      visit(join(devnet.dir, `chromium-${hasPrf}-${defaultBackupEligibility}`), site, page, {
        "WebAuthn.enable": {},
        "WebAuthn.addVirtualAuthenticator": { options: { ...authenticator, hasPrf, defaultBackupEligibility } },
      });
    assert.deepEqual(await withPasskeys(true), ["confirmed", true, "confirmed", "rejected"]);
    assert.match(String(await withPasskeys(false)), /lacks the PRF extension/);
    assert.match(String(await withPasskeys(true, false)), /can never leave its device/);
  });
});

it("only an opener opens an account or a pocket, and it needs no money", async () => {
  const key = PrivateKey.generate();
  const pocket = new Pocket({ home: employer.address, payee: shop, takers: sole(key) });
  const [gift, hold] = [
    { to: key.address, amount: 2n },
    { kind: "hold", pocket, amount: 9n, holdSeconds: 60 } as const,
  ];
  for (const payment of [gift, hold]) await assert.rejects(employer.send(payment), NotOpenedError);
  const forStranger = new Pocket({ home: opener.address, payee: key.address, takers: sole(key) });
  await assert.rejects(opener.send({ ...hold, pocket: forStranger }), /no take could pay it/);
  await assert.rejects(employer.send({ kind: "admit", to: shop, amount: 0n }), NotAllowedError);
  await assert.rejects(opener.send({ kind: "freeze", to: shop, amount: 0n }), NotAllowedError);

  const admissions = [key.address, pocket.address].map((to) => ({ kind: "admit", to, amount: 0n }) as const);
  for (const outcome of await opener.sendAll(admissions))
    assert.deepEqual([upToConfirmed(outcome.status), outcome.transfer.amount], ["confirmed", 0n]);
  assert.deepEqual(
    [(await client.account(key.address)).opened, (await client.currency("USD")).openers.includes(opener.address)],
    [true, true],
  );
  for (const outcome of await employer.sendAll([gift, hold])) ends(outcome, "confirmed");
  ends(await client.wallet(key).send({ to: shop, amount: 1n }), "confirmed");
  assert.equal((await client.account(key.address)).balance, 0n);
});
