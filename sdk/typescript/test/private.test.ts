// A private network, with dollars and pesos.

import assert from "node:assert/strict";
import { after, describe, it } from "node:test";

import {
  Client,
  isNotFound,
  NeedsPassError,
  Pocket,
  Policy,
  PrivateKey,
  ReceiverFrozenError,
  type Signer,
  toHex,
  verifyReceipt,
  WrongKeysError,
} from "../src/index.js";
import { findChromium, runInBrowser } from "./browser.js";
import { here, OPENING, PATIENCE_MS, run, startDevnet } from "./devnet.js";

const devnet = await startDevnet("--private", "--money");
const { gateways, genesis } = devnet;
const patiently = { timeoutMs: PATIENCE_MS };
const inAnHour = () => ({ expires: new Date(Date.now() + 3_600_000), ...patiently });
const chromium = findChromium();

describe("a private network", { timeout: 3 * PATIENCE_MS }, () => {
  after(() => devnet.stop());

  it("shows an employee her own wage, with every proof, and nobody else's", async () => {
    const [alice, bob, employer] = [PrivateKey.generate(), PrivateKey.dev(2), devnet.connect()];
    const wages = [alice, bob].map(({ address }, i) => ({ to: address, amount: 700n + BigInt(i), ref: `wage ${i}` }));
    const [hers, his] = await employer.wallet(PrivateKey.dev(0)).sendAll(wages, patiently);
    const client = devnet.connect();
    client.readAs({ signer: alice });
    const receipt = await client.receipt(hers!.id, { wait: "confirmed", ...patiently });
    assert.equal((await verifyReceipt(receipt.bytes, genesis)).id, hers!.id);
    const books = await client.statement(alice.address, patiently);
    assert.deepEqual([books.complete, books.closing], [true, 700n]);

    client.readAs({ signer: PrivateKey.dev(3) }); // whose record is beside Bob's
    const { proof, balance } = await client.account(PrivateKey.dev(3).address, patiently);
    assert.equal(balance, OPENING);
    assert.ok(!toHex(proof).includes(toHex(bob.publicKey)));
    for (const refused of [
      () => client.account(bob.address, patiently),
      () => client.account(PrivateKey.generate().address, patiently),
      () => client.history(bob.address, patiently),
      () => client.statement(bob.address, patiently),
      () => client.incoming(bob.address).next(),
      () => client.events({ accounts: [bob.address] }).next(),
      () => client.receipt(his!.id, patiently),
      () => client.lookup(his!.id, patiently),
      () => client.check(his!.transfer, patiently),
    ])
      await assert.rejects(refused, (error) => error instanceof NeedsPassError && !isNotFound(error), `${refused}`);
  });

  it("takes the passes of the command line, and gives it its own", async () => {
    const quillway = (...args: string[]) => run(here("dist/quillway"), [...args, "--dir", devnet.dir]);
    const [key, { stdout }] = [PrivateKey.dev(4), await quillway("pass", "dev:4")];
    const auditor = new Client({ gateways, genesis, passes: [stdout] });
    assert.equal((await auditor.account(key.address, patiently)).balance, OPENING);
    const expired = await auditor.pass({ signer: key }, { ...patiently, expires: new Date(1) });
    await assert.rejects(new Client({ gateways, genesis, passes: [expired] }).account(key.address), /expired/);
    assert.throws(() => new Client({ gateways, genesis, passes: ["00"] }), /not a pass/);
  });

  it("pays a ref once from a wallet with no store, which must read all that it has sent", async () => {
    let [isSigning, passes] = [false, 0];
    const key = PrivateKey.dev(5);
    const remote: Signer = {
      publicKey: key.publicKey,
      async sign(message) {
        assert.ok(!isSigning, "the signer is called once at a time");
        [isSigning, passes] = [true, passes + +(new TextDecoder().decode(message.subarray(0, 13)) === "quillway/pass")];
        await new Promise((resolve) => setTimeout(resolve, 1));
        isSigning = false;
        return key.sign(message);
      },
    };
    const rows = Array.from({ length: 120 }, (_, i) => ({
      to: PrivateKey.dev(6).address,
      amount: 1n,
      ref: `row ${i}`,
    }));
    const pay = async () => (await devnet.connect().wallet(remote).sendAll(rows, patiently)).map(({ id }) => id);
    assert.deepEqual(await pay(), await pay());
    assert.equal(passes, 2);
  });

  it("tells a payer that a receiver is frozen, and no more", async () => {
    const [client, suspect] = [devnet.connect(), PrivateKey.dev(7).address];
    const keys = [PrivateKey.dev(104), PrivateKey.dev(105)];
    const freezer = client.wallet({
      policy: Policy.of(
        1,
        keys.map((key) => key.publicKey),
      ),
      signers: [keys[0]!],
    });
    await assert.rejects(client.account(suspect, patiently), NeedsPassError);
    await freezer.send({ kind: "freeze", to: suspect, amount: 0n }, patiently);
    assert.equal((await client.account(suspect, patiently)).frozen, true);
    const payer = new Client({ gateways, genesis, token: client.token });
    await payer.present(patiently);
    await assert.rejects(
      payer.wallet(PrivateKey.dev(8)).send({ to: suspect, amount: 5n }, patiently),
      ReceiverFrozenError,
    );
    await assert.rejects(payer.account(suspect, patiently), NeedsPassError);
  });

  it("hides whose an account's keys are, and lets a sponsor and a new master change them", async () => {
    const [first, cold, phone] = [PrivateKey.dev(40), PrivateKey.generate(), PrivateKey.generate()];
    const [account, firm, sole] = [first.address, devnet.connect(), (key: PrivateKey) => Policy.of(1, [key.publicKey])];
    const approved = async (client: Client, by: PrivateKey, spender: PrivateKey, master?: Policy) => {
      const order = await client.keyOrder({ account, approver: sole(by), spender: sole(spender), master }, patiently);
      await order.sign(by);
      return { kind: "rekey", approval: order.approval() } as const;
    };
    const sponsor = firm.wallet(PrivateKey.dev(41));
    await sponsor.send(await approved(firm, first, PrivateKey.generate()), patiently);
    await sponsor.send(await approved(firm, first, PrivateKey.generate(), sole(cold)), patiently);
    assert.deepEqual(await firm.keys(account, patiently), { generation: 2, masterSince: 0, height: 0, hidden: true });
    await assert.rejects(firm.hasRole(account, "master", sole(cold), patiently), NeedsPassError);
    await assert.rejects(sponsor.send(await approved(firm, first, first), patiently), WrongKeysError);
    await assert.rejects(approved(firm, cold, phone), /cannot be ruled out/);

    const hers = new Client({ gateways, genesis, token: firm.token });
    const asMaster = hers.wallet({ account, signers: [cold] });
    assert.equal((await asMaster.send(await approved(hers, cold, phone), patiently)).status, "confirmed");
    const onPhone = hers.wallet({ account, signers: [phone] });
    assert.equal((await onPhone.send({ to: sponsor.address, amount: 5n }, patiently)).status, "confirmed");
    assert.equal(await hers.hasRole(account, "master", sole(cold), patiently), true);
  });

  it("shows a pocket to its parties alone, and sends it home", async () => {
    const [home, payee, taker] = [20, 21, 22].map((i) => PrivateKey.dev(i)) as [PrivateKey, PrivateKey, PrivateKey];
    const pocket = new Pocket({ home: home.address, payee: payee.address, takers: Policy.of(1, [taker.publicKey]) });
    const as = (signer: Signer) => {
      const client = devnet.connect();
      client.readAs({ signer });
      return client;
    };
    const client = devnet.connect();
    await client.wallet(home).send({ kind: "hold", pocket, amount: 500n, holdSeconds: 1 }, patiently);
    const refund = await client.refund(pocket, patiently);
    assert.deepEqual([refund.status === "pending", refund.transfer.amount], [false, 500n]);
    for (const party of [payee, taker])
      assert.equal((await as(party).pocketTerms(pocket.address, patiently)).hex, pocket.hex);
    assert.equal((await as(payee).payable(pocket.address, patiently)).open, true);
    await assert.rejects(as(PrivateKey.dev(23)).payable(pocket.address, patiently), NeedsPassError);
    await assert.rejects(as(PrivateKey.dev(23)).pocket(pocket.address, patiently), NeedsPassError);
  });

  it("serves a browser, which puts no pass in a URL", { skip: !chromium && "there is no Chromium" }, async () => {
    const payee = PrivateKey.generate();
    const pass = await devnet.connect().pass({ signer: payee }, inAnHour());
    const query = { gateways: gateways.join(), chainId: genesis.chainId, base: devnet.base, to: payee.address, pass };
    const report = (await runInBrowser(chromium!, devnet.dir, query)) as Record<string, unknown>;
    assert.deepEqual([report.error, report.sameTransfer, report.balance], [undefined, true, "250"]);
  });
});
