import assert from "node:assert/strict";
import { test } from "node:test";

import { type Cursor, CursorError, NoChainIdError, OtherChainError, PrivateKey } from "../src/index.js";
import { PATIENCE_MS, startDevnet } from "./devnet.js";

test("a cursor of another network is refused", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet("--producers", "1");
  t.after(() => devnet.stop());
  const [client, { address }] = [devnet.connect(), PrivateKey.generate()];
  const payer = client.wallet(PrivateKey.dev(0));
  const firstPaid = async (from?: Cursor) => {
    for await (const receipt of client.incoming(address, { from })) return receipt;
    throw new Error("it has ended");
  };
  await payer.send({ to: address, amount: 1n });
  const cursors = [
    (await firstPaid()).next,
    (await client.account(address)).next,
    (await client.statement(address)).next!,
  ];
  await payer.send({ to: address, amount: 2n });
  for (const cursor of cursors) {
    assert.equal(cursor.chain_id, devnet.genesis.chainId);
    await assert.rejects(firstPaid({ ...cursor, chain_id: "ab".repeat(32) }), OtherChainError);
    await assert.rejects(
      client.statement(address, { from: { ...cursor, chain_id: "ab".repeat(32) } }),
      OtherChainError,
    );
    await assert.rejects(firstPaid({ ...cursor, chain_id: undefined }), NoChainIdError);
    assert.equal((await firstPaid(cursor)).transfer.amount, 2n);
  }

  const asGoWrites = { ...cursors[1]!, known: true, nonce: undefined };
  assert.equal((await firstPaid(asGoWrites)).transfer.amount, 2n);
  await assert.rejects(firstPaid({ ...asGoWrites, balance: "9" }), CursorError, "so its balance counts as known");
});
