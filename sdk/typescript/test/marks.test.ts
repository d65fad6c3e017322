// These share a devnet whose statuses are part of its chain. The last one stops its blocks.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { checkpoints, Client, PrivateKey } from "../src/index.js";
import { PATIENCE_MS, startDevnet } from "./devnet.js";

const devnet = await startDevnet("--rule-version", "4");
after(() => devnet.stop());
const { gateways, genesis } = devnet;
const patient = { timeoutMs: PATIENCE_MS };
const payment = (account: number, nonce: number) =>
  devnet.sign(PrivateKey.dev(account), { to: PrivateKey.dev(0).address, amount: 5n, nonce });

test("a repeated payment that signers call final is never called confirmed", async () => {
  const first = devnet.connect();
  await first.submit([payment(1, 0)], { wait: "final", ...patient });
  const withholding: typeof fetch = (url, init) =>
    /\/receipt\b/.test(String(url)) ? Promise.reject(new Error("dead")) : fetch(url, init);
  const config = { gateways, genesis, token: first.token, patienceMs: 1000, fetch: withholding };
  const restarted = new Client({ ...config, base: checkpoints() });
  const [again] = await restarted.submit([payment(1, 0)], patient);
  assert.equal(again!.status, "pending");
  assert.match(again!.reason!, /may be final/);
  await devnet.fault("halt_base"); // or a base block could anchor the new payment before its answer
  assert.equal((await restarted.submit([payment(1, 1)], patient))[0]!.status, "confirmed");
  assert.equal((await new Client(config).submit([payment(1, 0)], patient))[0]!.status, "confirmed");
  await devnet.fault("heal");
});

test("a new client gets a receipt in a stall", async () => {
  await devnet.fault("halt_base");
  const [paid] = await devnet.connect().submit([payment(2, 0)], patient);
  await devnet.fault("pause role=signer weight_share=0.5");
  const url = `${gateways[0]}/v1/transfers/${paid!.id}/receipt`;
  while ((await (await fetch(url)).json()).code !== "behind");
  const receipt = await new Client({ gateways, genesis }).receipt(paid!.id, patient);
  assert.equal(receipt.status, "confirmed");
});
