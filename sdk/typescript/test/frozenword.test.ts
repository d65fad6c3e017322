// A private network proves nothing of a receiver to its payer, and replicas reject an order for good at a refusal.

import assert from "node:assert/strict";
import { after, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, isRefusal, PrivateKey, ReceiverFrozenError } from "../src/index.js";
import { fetchJSON, PATIENCE_MS, startDevnet } from "./devnet.js";
import { through, type Trick } from "./front.js";

const devnet = await startDevnet("--private", "--money");
after(() => devnet.stop());
const gateways = [devnet.gateways[0]!, devnet.gateways[0]!.replace("127.0.0.1", "localhost")];
const payment = { to: PrivateKey.dev(21).address, amount: 5n };
const frozen = () => Response.json({ open: true, frozen: true, height: 2 ** 32 });

it("refuses no payment for a freeze that another gateway denies", async () => {
  /** The first gateway that is asked about the receiver lies, and with `allLie` the other too. */
  const send = (allLie: boolean) => {
    let liar: string | undefined;
    const front: typeof fetch = async (url, init) => {
      const { host, pathname } = new URL(url as string);
      if (!pathname.endsWith("/payable") || ((liar ??= host) !== host && !allLie)) return fetchJSON(url, init);
      return frozen();
    };
    const client = new Client({ gateways, genesis: devnet.genesis, patienceMs: PATIENCE_MS, fetch: front });
    return client.wallet(PrivateKey.dev(20)).send(payment, { timeoutMs: PATIENCE_MS });
  };
  await assert.rejects(send(true), ReceiverFrozenError);
  await assert.rejects(send(false), (error) => !isRefusal(error) && /denies what another/.test(`${error}`));
});

it("waits only once for a gateway that hangs, before a refusal for a freeze", async () => {
  const patienceMs = 8000;
  let wholeWaits = 0;
  const hangingAtTheSecond: Trick = async ({ url, signal }) => {
    if (!url.pathname.endsWith("/payable")) return;
    if (url.hostname !== "localhost") return frozen();
    await sleep((patienceMs * 3) / 4, undefined, { signal });
    wholeWaits++;
    return sleep(PATIENCE_MS, undefined, { signal });
  };
  const wallet = through(devnet, hangingAtTheSecond, gateways, patienceMs).wallet(PrivateKey.dev(20));
  for (let i = 0; i < 3; i++)
    await assert.rejects(wallet.send(payment, { timeoutMs: PATIENCE_MS }), ReceiverFrozenError);
  assert.ok(wholeWaits <= 2, `${wholeWaits} whole waits`); // the first read of the receiver may have begun there too
});
