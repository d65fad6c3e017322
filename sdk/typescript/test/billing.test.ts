// Links and refunds.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, describe, it, test } from "node:test";

import {
  InvalidError,
  Link,
  LinkExpiredError,
  type Payment,
  Pocket,
  Policy,
  PrivateKey,
  reached,
  refundedId,
  RefReusedError,
  RefundTooLargeError,
} from "../src/index.js";
import { findChromium, runInBrowser } from "./browser.js";
import { here, PATIENCE_MS, run, startDevnet } from "./devnet.js";

test("links are read and written as the vectors say", () => {
  const { chain_id: chainId, good, bad } = JSON.parse(readFileSync(here("../../client/testdata/links.json"), "utf8"));
  for (const v of good) {
    for (const text of [...v.also, v.text]) {
      const link = Link.parse(text, chainId);
      assert.deepEqual(
        [link.to, `${link.amount}`, link.memo, Number(link.expires ?? 0) / 1000, link.ref, link.text(chainId)],
        [v.to, v.amount, v.memo, v.expires, v.ref, v.text],
      );
    }
    for (let end = 0; end < v.text.length; end++)
      assert.throws(() => Link.parse(v.text.slice(0, end), chainId), InvalidError);
  }
  for (const [text, complaint] of Object.entries<string>(bad))
    assert.throws(() => Link.parse(text, chainId), new RegExp(complaint), text);
  assert.throws(
    () => new Link({ ...Link.parse(good[0].text, chainId), expires: new Date(1000) }).payment(),
    LinkExpiredError,
  );
});

const devnet = await startDevnet("--money");
const patiently = { timeoutMs: PATIENCE_MS };
const chromium = findChromium();
const quillway = async (...args: string[]) =>
  (await run(here("dist/quillway"), [...args, "--dir", devnet.dir], { env: { QUILLWAY_HOME: `${devnet.dir}/home` } }))
    .stdout;

describe("a shop", { timeout: 3 * PATIENCE_MS }, () => {
  after(() => devnet.stop());

  it("is paid once by a browser that scans a link from Go twice", { skip: !chromium }, async () => {
    const to = PrivateKey.generate().address;
    const link = await quillway("request", "2.50", "--to", to, "--memo", "café 1", "--expires", "1h");
    const query = { gateways: devnet.gateways.join(), chainId: devnet.genesis.chainId, base: devnet.base, to, link };
    const report = (await runInBrowser(chromium!, devnet.dir, query)) as Record<string, unknown>;
    assert.deepEqual([report.error, report.sameTransfer, report.balance], [undefined, true, "250"]);
    await quillway("send", link, "--from", "dev:9");
    assert.equal((await devnet.connect().account(to, patiently)).balance, 250n);
  });

  it("signs a link's own end, however late its payment is sent", async () => {
    const expires = new Date(Date.now() + 600_000);
    const link = new Link({ to: PrivateKey.dev(43).address, amount: 5n, memo: "seat 14", expires });
    const wallet = devnet.connect().wallet(PrivateKey.dev(42));
    const { transfer } = await wallet.send({ ...link.payment(), expiresMs: 3_600_000 }, patiently);
    assert.equal(transfer.deadlineMs, Number(link.expires));
    const late = { ...link.payment(), ref: "late", endsAtMs: Date.now() - 60_000 };
    assert.equal((await wallet.send(late, patiently)).reason, "expired");
  });

  it("keeps a rejected refund rejected, in Go too, and rejects no other with it", async () => {
    const [client, owner] = [devnet.connect(), PrivateKey.dev(45)];
    const { id } = await client.wallet(PrivateKey.dev(44)).send({ to: owner.address, amount: 900n }, patiently);
    const draft = (name: string) => client.wallet(owner).newRefund(id, { amount: 100n, name, ...patiently });
    const send = (refund: Payment) => client.wallet(owner).send(refund, patiently);
    const overtaken = await draft("saucer");
    assert.equal((await send({ ...(await draft("cup")), validUntil: 1 })).reason, "expired");
    await assert.rejects(send(overtaken), RefReusedError);
    assert.ok(reached((await send(await draft("saucer"))).status));
    assert.equal((await send(await draft("cup"))).reason, "expired");
    await assert.rejects(quillway("refund", id, "1.00", "--from", "dev:45", "--ref", "cup"), { code: 3 });

    const shop = client.wallet(owner);
    await shop.closeRefs("cancelled", [(await shop.newRefund(id, { name: "pot", ...patiently })).ref!], patiently);
    assert.equal((await send(await draft("pot"))).reason, "cancelled");
    const [nameless] = await client.wallet(owner).closeRefs("cancelled", [(await draft("lid")).ref!], patiently);
    await assert.rejects(draft("lid"), /does not say which/);
    assert.ok(reached((await send(await draft(`lid ${nameless!.rival!.slice(0, 8)}`))).status));
  });

  it("makes no refund under a name that the command has cancelled", async () => {
    const [client, owner] = [devnet.connect(), PrivateKey.dev(47)];
    const { id } = await client.wallet(PrivateKey.dev(46)).send({ to: owner.address, amount: 900n }, patiently);
    const shop = client.wallet(owner);
    const draft = (name: string) => shop.newRefund(id, { amount: 100n, name, ...patiently });
    assert.ok(reached((await shop.send(await draft("saucer"), patiently)).status));
    await quillway("cancel", "--ref", "cup", "--from", "dev:47");
    await assert.rejects(draft("cup"), /the name "cup" was cancelled/);
    assert.ok(reached((await shop.send(await draft("pot"), patiently)).status));
  });

  it("refunds a pocket's home, and no more than it took, even after Go has refunded some", async () => {
    const [client, home, owner] = [devnet.connect(), PrivateKey.dev(40), PrivateKey.dev(41)];
    const pocket = new Pocket({ home: home.address, payee: owner.address, takers: Policy.of(1, [owner.publicKey]) });
    await client.wallet(home).send({ kind: "hold", pocket, amount: 1000n, holdSeconds: 3600 }, patiently);
    const take = await client.order({ kind: "take", pocket, amount: 500n }, patiently);
    await take.sign(owner);
    const { id } = (await client.submit([take.transfer()], patiently))[0]!;

    await quillway("refund", id, "3.00", "--from", "dev:41", "--ref", "cup");
    const shop = client.wallet(owner);
    const again = await shop.newRefund(id, { amount: 300n, name: "cup", ...patiently });
    assert.deepEqual([again.ref, again.to], [`refund/${id}/1`, home.address]);
    await assert.rejects(shop.newRefund(id, { amount: 100n, name: "cup", ...patiently }), RefReusedError);
    await assert.rejects(shop.newRefund(id, { amount: 300n, name: "saucer", ...patiently }), { left: 200n });
    const { status, transfer } = await shop.send(await shop.newRefund(id, patiently), patiently);
    assert.deepEqual([reached(status), transfer.amount, refundedId(transfer.memo)], [true, 200n, id]);
    assert.equal(refundedId(Buffer.from("refund: order 1234, of which two items came back broken")), undefined);
    await assert.rejects(shop.newRefund(id, { name: "more", ...patiently }), RefundTooLargeError);
    await assert.rejects(client.wallet(home).newRefund(id, patiently), /only that account/);
  });
});
