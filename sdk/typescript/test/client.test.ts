// These share one healthy devnet. Each has an account of its own, and its own gateway to blame.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { after, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  baseNode,
  Client,
  type Cursor,
  InsufficientFundsError,
  isNotFound,
  MemoryStore,
  newTag,
  type Outcome,
  PrivateKey,
  reached,
  toHex,
} from "../src/index.js";
import { fileSignerCache } from "../src/node.js";
import { findChromium, runInBrowser } from "./browser.js";
import { here, LastingStore, OPENING, outwait, PATIENCE_MS, startDevnet, typesOf, fetchJSON } from "./devnet.js";
import { runExamples, walletExamples } from "./guide.js";
import { rigOf, type Trick } from "./rig.js";

const devnet = await startDevnet();
const { honest, tricked, holds, promise } = rigOf(devnet);
const { gateways, genesis } = devnet;

const saying =
  (replies: Record<string, unknown>): Trick =>
  (path) => {
    const suffix = Object.keys(replies).find((s) => path.endsWith(s));
    return suffix ? Response.json(replies[suffix]) : undefined;
  };

describe("a client", () => {
  after(() => devnet.stop());

  promise("is sent less of a balance that it has read before, and still checks all of it", async ({ address }) => {
    const leftOut: number[] = [];
    const front: typeof fetch = async (url, init) => {
      const response = await fetch(url, init);
      if (!response.headers.get("Content-Type")?.endsWith("short-proof")) return response;
      assert.match(new Headers(init?.headers).get("Accept")!, /^[\w/., ;=-]{1,128}$/, "a browser need not ask first");
      const short = new Uint8Array(await response.arrayBuffer());
      if (leftOut.push(short[0]!) === 3) short[200]! ^= 1; // in the path
      return new Response(short, response);
    };
    // A read that is late would be sent to a second gateway too, and be counted twice.
    const client = new Client({ gateways: [gateways[0]!], genesis, patienceMs: PATIENCE_MS, fetch: front });
    for (let i = 0; i < 3; i++) assert.equal((await client.account(address)).balance, OPENING);
    const lacksKeys = leftOut.slice(0, 4).map((bits) => bits & 1);
    assert.deepEqual(lacksKeys, [0, 1, 1, 0], "after the lie, the client asks for everything");
  });

  promise("checks a short receipt as a whole, and fetches another if it is false", async (me, to) => {
    const seen: string[] = [];
    const front: typeof fetch = async (url, init) => {
      const response = await fetch(url, init);
      if (String(url).includes("/receipt")) seen.push("fetched");
      if (!response.headers.get("Content-Type")?.endsWith("short-receipt")) return response;
      const short = new Uint8Array(await response.arrayBuffer());
      if (seen.push("short") === 2) short[20]! ^= 1; // in the header
      return new Response(short, response);
    };
    const wallet = new Client({ gateways: [gateways[0]!], genesis, patienceMs: 30_000, fetch: front }).wallet(me);
    for (let i = 0; i < 2; i++) assert.ok(reached((await wallet.send({ to, amount: 1000n })).status));
    assert.deepEqual(seen, ["short", "short", "fetched"]);
  });

  it("has the types of the gateway's present OpenAPI description", async () => {
    assert.ok(
      readFileSync(here("src/openapi.ts"), "utf8") === (await typesOf(gateways[0])),
      "the API has changed; run `npm run generate` in sdk/typescript",
    );
  });

  promise("lets only a new proof refuse a payment", async (me, to) => {
    const wallet = honest.wallet(me);
    await wallet.prepare();
    await honest.wallet(PrivateKey.dev(99)).send({ to: me.address, amount: 7n });
    await holds(to, OPENING + 7n, 0, await wallet.send({ to, amount: OPENING + 7n }));
    await assert.rejects(wallet.send({ to, amount: 1n }), InsufficientFundsError);
  });

  promise("fetches a proof that the reply lacks, or has wrong", async (me, to) => {
    for (const bundle of [undefined, "00"]) {
      const { client } = tricked(async (path, forward) =>
        path.endsWith("/batch") ? Response.json({ ...(await (await forward()).json()), bundle }) : undefined,
      );
      assert.ok(reached((await client.wallet(me).send({ to, amount: 5n })).status));
    }
  });

  promise("pays once though replies are lost", async (me, to) => {
    const { client, signal } = tricked(
      async (path, forward) => (path.endsWith("/batch") ? forward().then(() => Response.error()) : undefined),
      2,
    );
    const outcome = await client.wallet(me).send({ to, amount: 5n }, { signal });
    assert.equal(outcome.status, "pending");
    await holds(to, 5n, 0, outcome);
    assert.ok(reached((await honest.check(outcome.transfer)).status));
    assert.ok(reached((await honest.lookup(outcome.id))?.status));
  });

  promise("sends no row of a payout again once it has fetched that row's block", async (me, to) => {
    const payments = Array.from({ length: 600 }, () => ({ to, amount: 1n }));
    const paid = await honest.wallet(me).sendAll(payments, { timeoutMs: PATIENCE_MS });
    const heights = new Map(paid.map(({ transfer, height }) => [transfer.hex, height]));
    const fetched = new Set<number | undefined>();
    let needless = 0;
    const slow: typeof fetch = async (input, init) => {
      const url = new URL(String(input));
      if (url.searchParams.has("transfers")) fetched.add(Number(url.pathname.split("/").at(-1)));
      const sent: string[] = init?.body ? JSON.parse(init.body as string).transfers : [];
      needless += sent.filter((hex) => fetched.has(heights.get(hex))).length;
      if (sent.length > 512) await sleep(1100).then(() => Promise.reject(new Error("too large for this link")));
      if (init?.body) url.searchParams.delete("proof"); // as for an old block
      return fetch(url, init);
    };
    const client = new Client({ gateways: [gateways[0]!], genesis, patienceMs: 1000, fetch: slow });
    const again = await client.submit(
      paid.map(({ transfer }) => transfer),
      { timeoutMs: PATIENCE_MS },
    );
    assert.ok(again.every((outcome) => reached(outcome.status)));
    assert.equal(needless, 0);
  });

  promise("holds a check to its token also if the payment was made at another fee", async (me, to) => {
    const terms = { to, amount: 5n, nonce: 0, tag: newTag() };
    const [paid] = await honest.submit([devnet.sign(me, { ...terms, fee: 1n })], { timeoutMs: PATIENCE_MS });
    let lastHadToken = false;
    const watching: typeof fetch = (url, init) => {
      if (String(url).includes(`${paid!.id}/receipt`)) lastHadToken = new Headers(init?.headers).has("Quillway-Seen");
      return fetch(url, init);
    };
    const client = new Client({ gateways: [gateways[0]!], genesis, fetch: watching });
    await client.receipt(paid!.id, { wait: "confirmed" }); // so that this gateway has the block, and gives a token
    const outcome = await client.check(devnet.sign(me, terms), { timeoutMs: PATIENCE_MS });
    assert.deepEqual([outcome.id, reached(outcome.status), lastHadToken], [paid!.id, true, true]);
  });

  promise("takes no status back while its base node is down or starting", async (me, to) => {
    const { id, transfer } = await honest.wallet(me).send({ to, amount: 5n });
    const starting = async () => Response.json({ result: null, error: { code: -28 } });
    const failures: (typeof fetch)[] = [];
    const base = baseNode(devnet.base, (...request) => (failures.pop() ?? fetch)(...request));
    const client = new Client({ gateways: [gateways[0]!], genesis, base });
    await client.receipt(id, { wait: "final" });
    failures.push(starting, () => Promise.reject(new Error("connection refused")));
    const restarted = new Client({ gateways: [gateways[0]!], genesis, base, token: client.token }); // with no cache
    assert.equal((await restarted.check(transfer, { timeoutMs: PATIENCE_MS })).status, "final");
    assert.equal(failures.length, 0);
  });

  promise("decides new transfers at a gateway that has an old hole", async (me, to) => {
    const lost = { code: "unavailable", detail: "it has a hole", retry: true };
    const holed: typeof fetch = async (url, init) => {
      const response = await fetchJSON(url, init);
      if (response.status === 404) return Response.json(lost, { status: 503 });
      if (!response.ok || init?.method !== "POST") return response;
      const reply = await response.json();
      const isRefused = (result: { status?: string; code?: string }) => result.code || result.status === "rejected";
      return Response.json({ ...reply, results: reply.results.map((r: object) => (isRefused(r) ? lost : r)) });
    };
    const [client, deadline] = [
      new Client({ gateways: [gateways[0]!], genesis, fetch: holed }),
      { timeoutMs: PATIENCE_MS / 2 },
    ];
    const unsent = devnet.sign(me, { to, amount: 5n, nonce: 0 });
    assert.equal((await client.check(unsent, deadline)).status, "pending");
    assert.equal((await client.wallet(me).cancel(unsent, deadline)).status, "rejected");
    assert.equal((await client.submit([unsent], deadline))[0]!.status, "rejected");
  });

  promise("explains a nonce that was used before a hole", async (me, to) => {
    const { id, height } = await honest.wallet(me).send({ to, amount: 5n });
    const hole = { first_height: height! + 1, last_height: height! + 1, lost: true };
    const holed: typeof fetch = async (url, init) =>
      String(url).includes("/transfers?") && !String(url).includes(`to_height=${height}`)
        ? Response.json({ code: "unavailable", detail: "it has a hole", retry: true, hole }, { status: 503 })
        : fetch(url, init);
    const client = new Client({ gateways: [gateways[0]!], genesis, fetch: holed });
    await client.receipt(id, { wait: "confirmed" }); // so that this gateway has the block
    const rival = devnet.sign(me, { to, amount: 6n, nonce: 0 });
    assert.equal((await client.check(rival, { timeoutMs: PATIENCE_MS / 2 })).status, "rejected");
  });

  promise("takes final back neither when it sends again nor when its base node is on an old disk", async (me, to) => {
    const node = baseNode(devnet.base);
    let denials = 0;
    const base = { holds: async (block: string, signal?: AbortSignal) => denials-- <= 0 && node.holds(block, signal) };
    const client = new Client({ gateways: [gateways[0]!], genesis, base, patienceMs: 30_000 });
    const [wallet, payment] = [client.wallet(me, new LastingStore()), { to, amount: 5n, ref: "a" }];
    const { transfer, status } = await wallet.send(payment, { wait: "final", timeoutMs: PATIENCE_MS });
    assert.deepEqual([status, (await wallet.send(payment)).status], ["final", "final"]);
    denials = 10;
    assert.equal((await client.check(transfer, { timeoutMs: PATIENCE_MS })).status, "final");
  });

  promise("takes no final back after a restart, though its base node is down", async (me, to) => {
    const config = { gateways: [gateways[0]!], genesis, patienceMs: 30_000 };
    const signerCache = fileSignerCache(`${devnet.dir}/${me.address}.signers`);
    const wallet = new Client({ ...config, signerCache, base: baseNode(devnet.base) }).wallet(me);
    const older = await wallet.send({ to, amount: 5n });
    const newer = await wallet.send({ to, amount: 6n }, { wait: "final", timeoutMs: PATIENCE_MS });
    for (const holds of [async () => false, () => Promise.reject(new Error("it is down"))]) {
      const restarted = () => new Client({ ...config, signerCache, base: { holds } });
      const again = await restarted().submit([older.transfer, newer.transfer]);
      const read = [await restarted().check(older.transfer), await restarted().receipt(older.id)];
      assert.deepEqual(
        [...again, ...read].map(({ status }) => status),
        ["final", "final", "final", "final"],
      );
    }
    const pathless: typeof fetch = async (url, init) =>
      String(url).includes("/path?") ? Response.json({ path: [] }) : fetch(url, init);
    const misled = new Client({ ...config, signerCache, fetch: pathless });
    assert.equal((await misled.submit([older.transfer], { timeoutMs: 3000 }))[0]!.status, "pending");
  });

  promise("calls nothing final that is not on one chain with its final block", async (me, to) => {
    const config = { gateways: [gateways[0]!], genesis, base: baseNode(devnet.base), patienceMs: 30_000 };
    const { id } = await new Client(config)
      .wallet(me)
      .send({ to, amount: 5n }, { wait: "final", timeoutMs: PATIENCE_MS });
    // The cache has another block 1, so the devnet's chain is the rival.
    const block = Buffer.alloc(8 + 3 * 32).fill(1, 7, 40);
    const saved = Buffer.concat([block, createHash("sha256").update(genesis.chainId, "hex").update(block).digest()]);
    const save = async () => {};
    const signerCache = { load: async () => undefined, save, final: { load: async () => saved, save } };
    for (const read of [
      (client: Client, signal: AbortSignal) => client.receipt(id, { wait: "final", signal }),
      (client: Client, signal: AbortSignal) => client.incoming(to, { wait: "final", signal }).next(),
    ]) {
      const refused = new AbortController();
      const onError = (error: unknown) => String(error).includes("on one chain") && refused.abort();
      const given = await read(new Client({ ...config, signerCache, onError }), refused.signal).catch(() => undefined);
      assert(refused.signal.aborted && (!given || ("done" in given && given.done)));
    }
  });

  promise("looks below one gateway's hole though another has no history", async (me, to) => {
    const { id, height } = await honest.wallet(me).send({ to, amount: 5n });
    const [holed, empty] = [gateways[0]!, "http://empty.invalid"];
    const lacking: typeof fetch = async (url, init) => {
      const [text, isEmpty] = [String(url), String(url).startsWith(empty)];
      const hole = { first_height: isEmpty ? 1 : height! + 1, last_height: height! + 1, lost: true };
      return text.includes("/transfers?") && (isEmpty || !text.includes(`to_height=${height}`))
        ? Response.json({ code: "unavailable", detail: "it has a hole", retry: true, hole }, { status: 503 })
        : fetch(text.replace(empty, holed), init);
    };
    const rival = devnet.sign(me, { to, amount: 6n, nonce: 0 });
    for (const list of [
      [holed, empty],
      [empty, holed],
    ]) {
      const client = new Client({ gateways: list, genesis, fetch: lacking });
      await client.receipt(id, { wait: "confirmed" }); // so that this gateway has the block
      assert.equal((await client.check(rival, { timeoutMs: PATIENCE_MS / 2 })).status, "rejected");
    }
  });

  promise("keeps repeated payments final by a saved token, though only one receipt comes", async (me, to) => {
    const config = { gateways: [gateways[0]!], genesis, base: baseNode(devnet.base), patienceMs: 5000 };
    const [client, transfers] = [new Client(config), [1, 0].map((nonce) => devnet.sign(me, { to, amount: 5n, nonce }))];
    await client.submit([transfers[0]!], { timeoutMs: 500 }); // so that both get into one block
    const [first, second] = await client.submit(transfers, { wait: "final", timeoutMs: PATIENCE_MS });
    let receipts = first!.height === second!.height ? 1 : 2;
    const dying: typeof fetch = (url, init) =>
      /\/(receipt|path)\b/.test(String(url)) && receipts-- <= 0 ? Promise.reject(new Error("dead")) : fetch(url, init);
    const restarted = new Client({ ...config, token: client.token, fetch: dying });
    const again = await restarted.submit(transfers, { timeoutMs: 30_000 });
    assert.deepEqual(
      again.map(({ status }) => status),
      ["final", "final"],
    );
  });

  promise("keeps a repeated payment final through a restart that saved nothing", async (me, to) => {
    const config = { gateways: [gateways[0]!], genesis, base: baseNode(devnet.base), patienceMs: 30_000 };
    const transfers = [devnet.sign(me, { to, amount: 5n, nonce: 0 })];
    await new Client(config).submit(transfers, { wait: "final", timeoutMs: PATIENCE_MS });
    assert.equal((await new Client(config).submit(transfers, { timeoutMs: PATIENCE_MS }))[0]!.status, "final");
  });

  promise("keeps a ref final through a restart, though its post is called confirmed", async (me, to) => {
    const config = { gateways: [gateways[0]!], genesis, base: baseNode(devnet.base), patienceMs: 30_000 };
    const [store, rent] = [new MemoryStore(), { ref: "rent", to, amount: 5n }];
    const send = (client: Client, wait: "confirmed" | "final") => {
      const wallet = client.wallet(me, store);
      wallet.sharesKey = true;
      return wallet.send(rent, { wait, timeoutMs: PATIENCE_MS });
    };
    assert.equal((await send(new Client(config), "final")).status, "final");
    const modest: typeof fetch = async (url, init) => {
      const reply = await fetch(url, init);
      if (init?.method !== "POST") return reply;
      const headers = new Headers(reply.headers);
      headers.delete("content-length");
      const text = Buffer.from(await reply.arrayBuffer())
        .toString("latin1")
        .replace(/"(anchored|final)"/, '"confirmed"');
      return new Response(Buffer.from(text, "latin1"), { status: reply.status, headers });
    };
    const { status, transfer } = await send(new Client({ ...config, fetch: modest }), "confirmed");
    const [submitted] = await new Client({ ...config, fetch: modest }).submit([transfer], { timeoutMs: PATIENCE_MS });
    assert.deepEqual([status, submitted!.status], ["final", "final"]);
  });

  promise("asks another gateway for a final receipt whose base headers are denied", async (me, to) => {
    const node = baseNode(devnet.base);
    let denials = 0;
    const base = { holds: async (block: string, signal?: AbortSignal) => denials-- <= 0 && node.holds(block, signal) };
    const twice: typeof fetch = (url, init) => fetch(String(url).replace("http://twin.invalid", gateways[0]!), init);
    const client = new Client({
      gateways: [gateways[0]!, "http://twin.invalid"],
      genesis,
      base,
      fetch: twice,
      patienceMs: 30_000,
    });
    const { id } = await client.wallet(me).send({ to, amount: 5n }, { wait: "final", timeoutMs: PATIENCE_MS });
    denials = 6;
    assert.equal((await client.receipt(id, { wait: "final" })).depth, 6);
  });

  promise("keeps the receipts of a few payments that it sends again", async (me, to) => {
    const base = baseNode(devnet.base);
    const wallet = new Client({ gateways: [gateways[0]!], genesis, base, patienceMs: 30_000 }).wallet(
      me,
      new LastingStore(),
    );
    const payments = ["a", "b", "c"].map((ref) => ({ to, amount: 5n, ref }));
    await wallet.sendAll(payments, { wait: "final", timeoutMs: PATIENCE_MS });
    for (const outcome of await wallet.sendAll(payments)) assert.equal(outcome.receipt?.status, "final");
  });

  promise("pays in bulk, proves which of two rivals won, and cancels", async (me, to) => {
    const [wallet, progress] = [honest.wallet(me), [] as number[]];
    const payments = Array.from({ length: 1100 }, (_, i) => ({ to, amount: 1n, memo: `row ${i}` }));
    const outcomes = await wallet.sendAll(payments, { onProgress: (decided) => progress.push(decided) });
    assert.ok(outcomes.every((outcome) => reached(outcome.status)));
    assert.equal(progress.at(-1), 1100);
    assert.deepEqual(
      (await honest.history(to, { memo: "row 7" })).transfers.map((t) => t.id),
      [outcomes[7]?.id],
    );
    // The winner is more than a page back in its sender's history.
    const [loser] = await honest.submit([devnet.sign(me, { to, amount: 2n, nonce: 3 })]);
    assert.deepEqual([loser?.status, loser?.reason], ["rejected", "nonce_used"]);
    assert.ok(reached((await wallet.cancel(outcomes[0]!.transfer)).status));
    assert.equal((await wallet.cancel(devnet.sign(me, { to, amount: 5n, nonce: 1102 }))).status, "rejected");
    await holds(me.address, OPENING - 1100n, 1103); // with its two bulk transfers, and the close
  });

  promise("believes no false confirmation, block or rejection", async (me, to) => {
    const paid = (await honest.submit([devnet.sign(me, { to, amount: 1n, nonce: 0, tag: newTag() })]))[0]!;
    const [open, rival] = [
      devnet.sign(me, { to, amount: 5n, nonce: 1, validUntil: 2 ** 40 }),
      devnet.sign(me, { to, amount: 2n, nonce: 0 }),
    ];
    const [confirmed, receipt] = [{ status: "final", height: paid.height }, toHex(paid.receipt!.bytes)];
    const statuses = async (results: object[], more: Record<string, unknown>, listed: string[] = gateways) => {
      const { client, signal } = tricked(saying({ "/batch": { results }, ...more }), 2, listed);
      return (await client.submit([paid.transfer, open], { signal })).map(
        (outcome) => reached(outcome.status) || outcome.status,
      );
    };
    for (const lie of [receipt, receipt.replace(paid.transfer.hex, open.hex)]) {
      assert.deepEqual(await statuses([{ status: "pending" }, confirmed], { "/receipt": { receipt: lie } }), [
        "pending",
        "pending",
      ]);
    }
    assert.deepEqual(
      await statuses([confirmed, confirmed], { [`/blocks/${paid.height}`]: { transfers: [open.hex] } }),
      [true, "pending"],
    );
    const history = { transfers: [{ transfer: rival.hex, height: paid.height }] };
    // A read that is late would go to an honest gateway too, which proves that the first is paid.
    const results = [{ status: "rejected" }, { code: "expired" }];
    assert.deepEqual(await statuses(results, { "/transfers": history }, [gateways[0]!]), ["pending", "pending"]);
  });

  promise("believes no false or stale balance", async (me, to) => {
    const stale = toHex((await honest.account(me.address)).proof!);
    const paid = await honest.wallet(me).send({ to, amount: 1n });
    const key = toHex(me.publicKey);
    const forged = toHex((await honest.account(me.address)).proof!).replace(`${key}00`, `${key}01`);
    for (const lie of [{ balance: "0", nonce: 0 }, { balance: "7", nonce: 0 }, { proof: stale }, { proof: forged }]) {
      const { client } = tricked(saying({ [key]: lie }));
      await client.receipt(paid.id, { wait: "confirmed" });
      assert.equal((await client.account(me.address)).balance, OPENING - 1n);
    }
    await assert.rejects(honest.account(PrivateKey.generate().address), { name: "UnknownAccountError" });
  });

  promise("gets past a gateway that swallows transfers and forges tokens", async (me, to) => {
    const headers = { "Quillway-Seen": "00000000ffffffff-ff" };
    const { client } = tricked((path) =>
      path.endsWith("/batch") ? Response.json({ results: [{ status: "pending" }] }, { headers }) : undefined,
    );
    assert.ok(reached((await client.wallet(me).send({ to, amount: 5n })).status));
  });

  promise("credits no invented or repeated payment", async (me, to) => {
    const [wallet, other] = [honest.wallet(me), PrivateKey.generate().address];
    const paid: Outcome[] = [];
    for (const amount of [1n, 2n, 3n])
      paid.push(
        ...(await wallet.sendAll([
          { to, amount },
          { to: other, amount: 9n },
        ])),
      );
    await honest.receipt(paid.at(-1)!.id, { wait: "final" });
    const ask = (address: string, query: string) => outwait(`${gateways[1]}/v1/accounts/${address}/receipts?${query}`);
    const truth = await (await ask(to, "status=final")).json();
    const invented = devnet.sign(me, { to, amount: 1000n, nonce: 9 });
    const lies: Trick[] = [
      () => Response.json({ ...truth, bundle: truth.bundle.replace(paid[2]!.transfer.hex, invented.hex) }),
      () => ask(other, "status=final"),
      () => ask(to, "status=confirmed"),
      () => Response.json({ bundle: toHex(Buffer.from("QWu1")) + "0".repeat(16), next_height: 2 ** 30, next_index: 0 }),
    ];
    const amountsFrom = async (lie: Trick, count: number, from?: Cursor) => {
      const receipts = [];
      for await (const receipt of tricked(lie).client.incoming(to, { from, wait: "final" })) {
        assert.equal(receipt.status, "final");
        if (receipts.push(receipt) === count) break;
      }
      return { amounts: receipts.map((r) => r.transfer.amount), next: receipts[0]!.next };
    };
    for (const lie of lies) assert.deepEqual((await amountsFrom(lie, 3)).amounts, [1n, 2n, 3n]);
    const asked: string[] = [];
    const noting: typeof fetch = (url) => (asked.push(String(url)), outwait(String(url)));
    const alone = new Client({
      gateways: [gateways[1]],
      genesis,
      base: baseNode(devnet.base),
      patienceMs: 60_000,
      fetch: noting,
    });
    await alone.receipt(paid.at(-1)!.id, { wait: "final" });
    for await (const { transfer } of alone.incoming(to, { wait: "final" })) if (transfer.amount === 3n) break;
    assert.ok(!asked.some((url) => url.includes("incoming=true")), "what was final already is read once");
    const repeating = () => Response.json(truth);
    const { next } = await amountsFrom(repeating, 1);
    assert.deepEqual((await amountsFrom(repeating, 2, next)).amounts, [2n, 3n]);
  });

  promise("costs no nonce or ref when its signer fails", async (me, to) => {
    let sign = (message: Uint8Array) => me.sign(message.subarray(1));
    const wallet = honest.wallet(
      { publicKey: me.publicKey, sign: async (message) => sign(message) },
      new LastingStore(),
    );
    await assert.rejects(wallet.send({ ref: "a", to, amount: 5n }), /does not match/);
    sign = (message) => me.sign(message);
    await holds(me.address, OPENING - 5n, 1, await wallet.send({ ref: "a", to, amount: 5n }));
  });

  it("carries the read token, and takes only the genesis it asked for", async () => {
    const sent: (string | null)[] = [];
    const watching: typeof fetch = (url, init) => (
      sent.push(new Headers(init?.headers).get("Quillway-Seen")),
      fetch(url, init)
    );
    const client = await Client.connect({ gateways, chainId: genesis.chainId, fetch: watching });
    await client.status();
    const token = client.token;
    await client.status();
    assert.equal(sent.at(-1), token);
    await assert.rejects(Client.connect({ gateways, chainId: "00".repeat(32) }), isNotFound);
  });

  it("reads no state older than an event that it was shown", async () => {
    const token = "00000000ffffffff-1";
    const stream = `id: ${token}.1.00\nevent: block\ndata: {}\n\n`;
    const { client } = tricked((path) => (path.endsWith("/events") ? new Response(stream) : undefined));
    for await (const _ of client.events()) break;
    assert.equal(client.token, token);
  });

  it("does what the guide's examples say", { timeout: PATIENCE_MS }, async () => {
    await runExamples("guide", walletExamples(), devnet);
  });

  const chromium = findChromium();
  it(
    "works in a browser, and remembers across a reload",
    { skip: !chromium && "there is no Chromium", timeout: PATIENCE_MS },
    async () => {
      const to = PrivateKey.generate().address;
      const report = await runInBrowser(chromium!, devnet.dir, {
        gateways: gateways.join(),
        chainId: genesis.chainId,
        base: devnet.base,
        to,
      });
      assert.deepEqual(report, {
        status: "final",
        sameTransfer: true,
        keptBook: true,
        credited: "250",
        balance: "250",
        keptSigners: true,
        withNoBase: "final",
        hasToken: true,
      });
    },
  );
});
