// What a wallet says of a payment, and what it may cost, when calls end early and gateways lie.

import assert from "node:assert/strict";
import { after, describe } from "node:test";

import { type Outcome, Policy, PrivateKey, reached, Transfer } from "../src/index.js";
import { senderOf } from "../src/owner.js";
import { newUnnamedRef } from "../src/ref.js";
import { bodyOf } from "../src/transfer.js";
import { latest, PATIENCE_MS, startDevnet } from "./devnet.js";
import { stranding, through } from "./front.js";
import { rigOf } from "./rig.js";

const FEE = 2n;
const devnet = await startDevnet(...`--producers 1 --min-fee ${FEE}`.split(" "));
const [honest, patient] = [devnet.connect(), { timeoutMs: PATIENCE_MS }];
const { promise } = rigOf(devnet);

const machine = (me: PrivateKey) => devnet.connect().wallet(me);
const fate = ({ status, reason }: Pick<Outcome, "status" | "reason">) =>
  reached(status) ? "paid" : status === "rejected" ? reason : status;

/** A transfer from an account that a stranger has signed, under a policy of their own. */
function forged(me: PrivateKey, ref: string, since: number, nonce: number): Promise<Transfer> {
  const stranger = PrivateKey.generate();
  const owner = { account: me.address, policy: Policy.of(1, [stranger.publicKey]), signers: [stranger] };
  const terms = { to: me.address, amount: 1n, fee: FEE, nonce, generation: 1, claim: { ref, since } };
  return senderOf(devnet.genesis.chainId, owner).sign(bodyOf(me.publicKey, terms));
}

describe("a wallet's verdicts", { concurrency: 4 }, () => {
  after(() => devnet.stop());

  promise("owe nothing to history that a gateway has signed under its own policy", async (me, to) => {
    await machine(me).send({ to, amount: 1n }, patient);
    const before = await machine(me).send({ to, amount: 1n }, patient);
    const exact = devnet.sign(me, { to, amount: 50n, fee: FEE, nonce: 2, claim: { ref: newUnnamedRef(), since: 0 } });
    const [paid] = await honest.submit([exact], patient);
    await latest(honest, me.address);
    const claim = await forged(me, newUnnamedRef(), before.height! - 1, 2);
    const liar = through(devnet, async ({ url, forward }) => {
      if (url.pathname.includes(paid!.id) || url.pathname.includes("/refs/"))
        return Response.json({ code: "not_found", status: 404, retry: false }, { status: 404 });
      if (url.pathname.endsWith("/transfers")) {
        const history = await (await forward()).json();
        return Response.json({ ...history, transfers: [{ ...history.transfers[1], transfer: claim.hex }] });
      }
      if (!url.pathname.endsWith("/receipts")) return;
      url.searchParams.set("limit", "1");
      const first = await (await forward(url)).json();
      return Response.json({ ...first, next_height: first.next_height + 1000, next_index: 0, more: false });
    });
    assert.deepEqual([fate(paid!), fate(await liar.check(exact, patient))], ["paid", "pending"]);
  });

  promise("owe nothing to a stranger's claim in a transfer that is cancelled", async (me, to) => {
    const paid = await machine(me).send({ ref: "rent", to, amount: 5n }, patient);
    const { height, nonce } = await latest(honest, me.address);
    const cancelled = await machine(me).cancel(await forged(me, paid.transfer.ref!, height, nonce), patient);
    assert.deepEqual([fate(cancelled), cancelled.rival], ["ref_reused", paid.id]);
  });

  promise("are the same from cancel as from check, when the ref has paid other terms", async (me, to) => {
    const { client, signal } = stranding(devnet);
    const wallet = client.wallet(me);
    const { transfer } = await wallet.send({ ref: "refund", to, amount: 700n }, { signal });
    await machine(me).send({ ref: "refund", to, amount: 5n }, patient);
    const outcomes = [await honest.check(transfer, patient), await machine(me).cancel(transfer, patient)];
    assert.deepEqual(outcomes.map(fate), ["ref_reused", "ref_reused"]);
  });

  promise("come from a call that has paid, though a closed row is malformed or the signer fails", async (me, to) => {
    await machine(me).closeRefs("refused", ["bad"], patient);
    for (const bad of [{ to: `${to}x` }, { memo: "x".repeat(70) }, {}]) {
      let isUp = true;
      const sign = async (message: Uint8Array) => (isUp ? me.sign(message) : Promise.reject(new Error("it is down")));
      const rows = [
        { to, amount: 5n },
        { ref: "bad", to, amount: 7n, ...bad },
      ];
      const onSigned = () => (isUp = Object.keys(bad).length > 0);
      const outcomes = await honest.wallet({ publicKey: me.publicKey, sign }).sendAll(rows, { ...patient, onSigned });
      assert.deepEqual(outcomes.map(fate), ["paid", "refused"]);
      assert.ok(outcomes[1]!.transfer.ref);
      if (isUp) assert.equal(fate(await honest.check(outcomes[1]!.transfer, patient)), "refused");
    }
  });
});
