// A remittance's steps, on one devnet with dollars and pesos.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, describe, it } from "node:test";

import {
  Client,
  MemoryStore,
  type OrderTerms,
  type Paid,
  Pocket,
  PocketStateError,
  Policy,
  PrivateKey,
  RefReusedError,
  Trade,
} from "../src/index.js";
import { change, here, LastingStore, PATIENCE_MS, run, startDevnet, upToConfirmed } from "./devnet.js";
import { through } from "./front.js";

const devnet = await startDevnet("--money");
const client: Client = devnet.connect();
const patiently = { timeoutMs: PATIENCE_MS };
/** The devnet's blocks are so quick that the usual 15 could pass on a busy machine. */
const slowly = { blocks: 5000 };

/** Two funded parties, with a pocket in dollars from the first to the second, and one in pesos back. */
function parties(index: number) {
  const keys = [PrivateKey.dev(index), PrivateKey.dev(index + 1)] as const;
  const takers = Policy.of(
    2,
    keys.map((key) => key.publicKey),
  );
  const side = (currency: number, from: PrivateKey, to: PrivateKey) => {
    const open = (store?: MemoryStore, via = client) => via.wallet({ currency, signers: [from] }, store);
    const wallet = open();
    const pocket = new Pocket({
      home: wallet.address,
      payee: client.wallet({ currency, signers: [to] }).address,
      takers,
    });
    const terms = (amount: bigint, holdSeconds = 3600) => ({ kind: "hold", pocket, amount, holdSeconds }) as const;
    const hold = (amount: bigint, holdSeconds?: number) => wallet.send(terms(amount, holdSeconds), patiently);
    const take = async (more: OrderTerms) => {
      const order = await client.order({ kind: "take", pocket, ...more });
      for (const key of keys) await order.sign(key);
      return order.transfer();
    };
    return { open, wallet, pocket, terms, hold, take };
  };
  return { keys, dollars: side(0, keys[0], keys[1]), pesos: side(1, keys[1], keys[0]) };
}

const statuses = async (...transfers: Parameters<Client["submit"]>[0]) =>
  (await client.submit(transfers, patiently)).map(({ status }) => upToConfirmed(status));

describe("pockets", { timeout: 3 * PATIENCE_MS }, () => {
  after(() => devnet.stop());

  it("are taken in part, cancelled and refunded, and no refund is a deposit", async () => {
    const { pesos } = parties(20);
    const { home, payee, address } = pesos.pocket;
    const { next: from } = await client.account(home);
    assert.equal((await pesos.hold(500n, 1)).transfer.fee, 4040n);
    const refund = await client.refund(pesos.pocket, patiently);
    assert.deepEqual([refund.transfer.kind, refund.transfer.amount], ["return", 500n]);
    assert.equal((await client.refund(pesos.pocket)).id, refund.id);
    await assert.rejects(pesos.take({ amount: 1n }), PocketStateError);

    assert.equal((await pesos.hold(1000n)).transfer.fee, 40n);
    await assert.rejects(client.refund(pesos.pocket), /not due/);
    const { leftMs, deadline, height } = await client.pocket(address);
    const intervalMs = client.genesis.file.block_interval_ms;
    assert.equal(leftMs, Math.floor((deadline - height) * intervalMs * 0.999) - 15_000);
    await assert.rejects(pesos.wallet.send({ to: address, amount: 5000n }), /is a pocket/);
    assert.equal((await client.pocketTerms(address)).hex, pesos.pocket.hex);
    assert.deepEqual(
      (await client.pockets(home)).map((p) => [p.address, p.state, p.balance]),
      [[address, "open", 1000n]],
    );
    const [part, late] = [await pesos.take({ amount: 300n }), await pesos.take({ to: home, amount: "all" })];
    assert.deepEqual([...(await statuses(part)), ...(await statuses(late))], ["confirmed", "rejected"]);
    await statuses(await pesos.take({ to: home, amount: "all" }));
    await parties(30).pesos.wallet.send({ to: home, amount: 7n }, patiently);

    for (const [account, wait, amount] of [
      [home, "confirmed", 7n],
      [home, "anchored", 7n],
      [payee, "confirmed", 300n],
    ] as [string, Paid, bigint][])
      for await (const { transfer } of client.incoming(account, { wait, from: account === home ? from : undefined })) {
        assert.equal(transfer.amount, amount);
        break;
      }
    const lines = (await client.statement(home)).movements.map((m) => `${m.kind} ${m.in - m.out}`);
    assert.deepEqual(lines, ["hold -500", "refund 500", "hold -1000", "refund 660", "received 7"]);
  });

  it("have their terms found below a hole", async () => {
    const { dollars } = parties(60);
    const height = (await dollars.hold(500n)).height!;
    const holed: typeof fetch = async (url, init) => {
      const { pathname, searchParams: query } = new URL(String(url));
      if (!pathname.endsWith("/transfers") || query.has("to_height")) return fetch(url, init);
      const hole = { first_height: height + 1, last_height: height + 1, lost: true };
      return query.get("cursor")
        ? Response.json({ code: "unavailable", detail: "it has a hole", retry: true, hole }, { status: 503 })
        : Response.json({ transfers: [], next_cursor: "hole" });
    };
    const reader = new Client({ gateways: devnet.gateways, genesis: devnet.genesis, fetch: holed });
    assert.equal((await reader.pocketTerms(dollars.pocket.address, patiently)).address, dollars.pocket.address);
  });

  it("exchange whole or not at all, with a party on the command line", async () => {
    const { keys, dollars, pesos } = parties(22);
    await Promise.all([dollars.hold(20_000n), pesos.hold(400_000n)]);
    await statuses(await dollars.take({ amount: 1n })); // so the first leg has the higher nonce
    const quote = () =>
      client.trade({ pocket: dollars.pocket, amount: 5000n }, { pocket: pesos.pocket, amount: 85_250n }, slowly);
    const trade = await quote();
    await client.checkTrade(trade, slowly);
    await assert.rejects(client.checkTrade(trade), /for the rate to move/);
    const brief = await client.trade(
      { pocket: dollars.pocket, amount: 1n },
      { pocket: pesos.pocket, amount: 1n },
      { ...slowly, blocks: 15 },
    );
    await assert.rejects(client.checkTrade(brief), /no deadline within/);
    const [first, second] = trade.legs.map((leg) => ({ ...leg, to: leg.to, pocket: leg.pocket! }));
    const trick = Trade.create(trade.chainId, first!, { ...second!, to: pesos.pocket.home });
    await assert.rejects(client.checkTrade(trick, slowly), /leg 2 pays its own/);
    assert.match(trick.describe(devnet.genesis), /Pay 50.00 USD.*Refund 852.50 MXN/s);

    const [offer, deal] = [join(devnet.dir, "offer"), join(devnet.dir, "deal")];
    writeFileSync(offer, JSON.stringify(await trade.sign(keys[0])));
    const flags = ["--genesis", join(devnet.dir, "genesis.json"), "--id", trade.legs[0].id(trade.chainId)];
    const env = { ...process.env, HOME: devnet.dir, XDG_CACHE_HOME: devnet.dir };
    await run(
      here("dist/quillway"),
      ["order", "sign", offer, "--key", "dev:23", "--until", "999999", "--out", deal, ...flags],
      { env },
    );
    const legs = Trade.parse(readFileSync(deal, "utf8")).transfers();
    await assert.rejects(statuses(legs[0]), /both legs/);
    assert.deepEqual(await statuses(...legs), ["confirmed", "confirmed"]);
    assert.equal((await client.statement(pesos.pocket.payee)).movements.at(-1)!.kind, "exchange");

    const spoilt = await (await (await quote()).sign(keys[0])).sign(keys[1]);
    await statuses(await pesos.take({ amount: 1n }));
    assert.deepEqual(await statuses(...spoilt.transfers()), ["rejected", "rejected"]);
  });

  it("are filled once for a ref, though the store is lost", async () => {
    const { dollars } = parties(24);
    const hold = { ...dollars.terms(500n), ref: "one" };
    const { id } = await dollars.open(new LastingStore()).send(hold, patiently);
    const wallet = dollars.open(new LastingStore());
    assert.equal((await wallet.send(hold)).id, id);
    await assert.rejects(wallet.send({ ...hold, holdSeconds: 5 }), RefReusedError);
  });

  // It comes last, since it changes the fee.
  it("are filled after a rise of the fee, by holds that were signed before it", async () => {
    const [fresh, used] = [parties(26).pesos, parties(28).pesos];
    await used.hold(1n);
    let lost: AbortController | undefined;
    const losing = through(devnet, ({ transfers }) => {
      if (lost && transfers.length > 0) return (lost.abort(), Response.error());
    });
    const wallets = [fresh, used].map((side) => side.open(undefined, losing));
    for (const [i, side] of [fresh, used].entries()) {
      const { signal } = (lost = new AbortController());
      assert.equal((await wallets[i]!.send({ ...side.terms(500n), ref: "one" }, { signal })).status, "pending");
    }
    lost = undefined;
    await change(devnet, "settings", "--currency", "MXN,min-fee=0.30");
    for (const [side, fee] of [
      [fresh, 4060n],
      [used, 60n],
    ] as const) {
      const wallet = Object.assign(wallets.shift()!, { maxFee: 5000n });
      const { transfer, height } = await wallet.send({ ...side.terms(500n), ref: "one" }, patiently);
      assert.deepEqual([transfer.fee, height! > 0], [fee, true]);
    }
  });
});
