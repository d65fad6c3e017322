import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, type Cursor, HoleError, PrivateKey } from "../src/index.js";
import { PATIENCE_MS, startDevnet } from "./devnet.js";

test("a hole is reported only if every gateway has it, and never passed over", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet("--producers", "1");
  t.after(() => devnet.stop());
  const [payer, shop] = [devnet.connect().wallet(PrivateKey.dev(0)), devnet.connect().wallet(PrivateKey.generate())];
  const first = (await payer.send({ to: shop.address, amount: 1n })).height!;
  const second = (await payer.send({ to: shop.address, amount: 2n })).height!;

  /** Each gateway lacks the blocks up to a height. */
  const lacking = (lost: boolean, ...lastHeights: number[]) => {
    const withHole: typeof fetch = async (address, init) => {
      const url = new URL(String(address));
      const hole = { first_height: 1, last_height: lastHeights[Number(url.port) - 1]!, lost };
      if (url.pathname.endsWith("/receipts") && Number(url.searchParams.get("from_height")) <= hole.last_height)
        return Response.json({ code: "unavailable", detail: "it has a hole", retry: true, hole }, { status: 503 });
      return fetch(devnet.gateways[0] + url.pathname + url.search, init);
    };
    const gateways = lastHeights.map((_, i) => `http://gateway:${i + 1}`);
    return new Client({ gateways, genesis: devnet.genesis, fetch: withHole, patienceMs: lost ? undefined : 250 });
  };
  const firstPaid = async (client: Client, from: Cursor = { height: 1, index: 0 }) => {
    for await (const receipt of client.incoming(shop.address, { from })) return receipt.height;
    return undefined;
  };

  assert.equal(await firstPaid(lacking(true, first, 0)), first);
  const withLiar = lacking(true, 1000, first);
  const hole = await firstPaid(withLiar).catch((error: unknown) => error);
  assert.ok(hole instanceof HoleError);
  assert.deepEqual([hole.firstHeight, hole.lastHeight, hole.lost], [1, first, true]);
  assert.equal(await firstPaid(withLiar, hole.next), second);
  await assert.rejects(withLiar.statement(shop.address), { name: "HoleError", lastHeight: first });

  // The second gateway is down, and the first one's hole hides nothing of a new shop's.
  const halfDown: typeof fetch = async (address, init) => {
    const url = new URL(String(address));
    if (url.port === "2") throw new TypeError("it is down");
    const hole = { first_height: 1, last_height: second, lost: true };
    if (url.pathname.endsWith("/receipts") && Number(url.searchParams.get("from_height")) <= second)
      return Response.json({ code: "unavailable", detail: "it has a hole", retry: true, hole }, { status: 503 });
    return fetch(devnet.gateways[0] + url.pathname + url.search, init);
  };
  const { address } = devnet.connect().wallet(PrivateKey.generate());
  const paid = await payer.send({ to: address, amount: 3n });
  const gateways = ["http://gateway:1", "http://gateway:2"];
  const credits = new Client({ gateways, genesis: devnet.genesis, fetch: halfDown, patienceMs: 250 }).incoming(
    address,
    { from: { height: 1, index: 0 } },
  );
  assert.equal((await credits.next()).value?.id, paid.id);
  await credits.return(undefined);

  const began = performance.now();
  await assert.rejects(firstPaid(lacking(false, first)), { name: "HoleError", lost: false });
  assert.ok(performance.now() - began >= 1000, "a hole that is being filled is waited for");
});
