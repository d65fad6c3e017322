// A private network proves nothing of a receiver to its payer, and replicas reject an order for good at a refusal.

import assert from "node:assert/strict";
import { after, it } from "node:test";

import { Client, isRefusal, PrivateKey, ReceiverFrozenError } from "../src/index.js";
import { fetchJSON, PATIENCE_MS, startDevnet } from "./devnet.js";

const devnet = await startDevnet("--private", "--money");
after(() => devnet.stop());

it("refuses no payment for a freeze that another gateway denies", async () => {
  const gateways = [devnet.gateways[0]!, devnet.gateways[0]!.replace("127.0.0.1", "localhost")];
  /** The first gateway that is asked about the receiver lies, and with `allLie` the other too. */
  const send = (allLie: boolean) => {
    let liar: string | undefined;
    const front: typeof fetch = async (url, init) => {
      const { host, pathname } = new URL(url as string);
      if (!pathname.endsWith("/payable") || ((liar ??= host) !== host && !allLie)) return fetchJSON(url, init);
      return Response.json({ open: true, frozen: true, height: 2 ** 32 });
    };
    const client = new Client({ gateways, genesis: devnet.genesis, patienceMs: PATIENCE_MS, fetch: front });
    const payment = { to: PrivateKey.dev(21).address, amount: 5n };
    return client.wallet(PrivateKey.dev(20)).send(payment, { timeoutMs: PATIENCE_MS });
  };
  await assert.rejects(send(true), ReceiverFrozenError);
  await assert.rejects(send(false), (error) => !isRefusal(error) && /denies what another/.test(`${error}`));
});
