// The order of freezes and unfreezes.

import assert from "node:assert/strict";
import { after, describe, it } from "node:test";

import { type Client, Policy, PrivateKey, reached } from "../src/index.js";
import { here, PATIENCE_MS, run, startDevnet } from "./devnet.js";
import { stranding, through } from "./front.js";

const devnet = await startDevnet("--money");
const patiently = { timeoutMs: PATIENCE_MS };
const keys = [104, 105].map((i) => PrivateKey.dev(i));
const policy = Policy.of(1, [keys[0]!.publicKey, keys[1]!.publicKey]);
const currency = await devnet.connect().currency("USD");
const freezer = (client: Client) => client.wallet({ currency, policy, signers: [keys[0]!] });

async function givenUp(kind: "freeze" | "unfreeze", to: string, ref?: string) {
  const { client, signal } = stranding(devnet);
  const outcome = await freezer(client).send({ kind, to, ref, amount: 0n }, { signal });
  assert.equal(outcome.status, "pending");
  return outcome.transfer;
}

describe("a freeze or an unfreeze", { timeout: 3 * PATIENCE_MS }, () => {
  after(() => devnet.stop());

  it("ends one that another machine has given up", async () => {
    for (const [i, [earlier, later]] of (
      [
        ["unfreeze", "freeze"],
        ["freeze", "unfreeze"],
      ] as const
    ).entries()) {
      const [to, client] = [PrivateKey.dev(30 + i).address, devnet.connect()];
      const stale = await givenUp(earlier, to);
      assert.ok(reached((await freezer(client).send({ kind: later, to, amount: 0n }, patiently)).status));
      assert.equal((await client.submit([stale], patiently))[0]!.status, "rejected");
      assert.equal((await client.account(to, patiently)).frozen, later === "freeze");
    }
  });

  it("ends an unfreeze with the caller's ref that another machine has given up", async () => {
    const [to, client] = [PrivateKey.dev(34).address, devnet.connect()];
    const stale = await givenUp("unfreeze", to, "case 7");
    assert.ok(reached((await freezer(client).send({ kind: "freeze", to, amount: 0n }, patiently)).status));
    const [outcome] = await client.submit([stale], { timeoutMs: 2000 });
    assert.ok(!reached(outcome!.status));
    assert.equal((await client.account(to, patiently)).frozen, true);
  });

  it("takes the same turns as the command line", async () => {
    const stale = await givenUp("unfreeze", PrivateKey.dev(32).address);
    const quillway = (...args: string[]) => run(here("dist/quillway"), args, { env: { QUILLWAY_HOME: devnet.dir } });
    await quillway("keys", "policy", "freezer", "--needed", "1", "dev:104", "dev:105");
    await quillway("freeze", "dev:32", "--key", "dev:104", "--dir", devnet.dir);
    assert.equal((await devnet.connect().submit([stale], patiently))[0]!.status, "rejected");
  });

  it("goes on if another machine cancels an earlier one", async () => {
    const to = PrivateKey.dev(35).address;
    const stale = [await givenUp("unfreeze", to)];
    const client = through(devnet, async ({ transfers }) => {
      if (transfers.length > 0 && stale.length > 0) await freezer(devnet.connect()).cancel(stale.pop()!, patiently);
    });
    assert.ok(reached((await freezer(client).send({ kind: "freeze", to, amount: 0n }, patiently)).status));
    assert.equal((await client.account(to, patiently)).frozen, true);
  });

  it("goes on if an earlier one is confirmed first", async () => {
    const to = PrivateKey.dev(33).address;
    const stale = [await givenUp("unfreeze", to)];
    const client = through(devnet, async ({ transfers }) => {
      if (transfers.length > 0 && stale.length > 0) await devnet.connect().submit(stale.splice(0), patiently);
    });
    assert.ok(reached((await freezer(client).send({ kind: "freeze", to, amount: 0n }, patiently)).status));
    assert.equal((await client.account(to, patiently)).frozen, true);
  });
});
