// Whom a client believes about the present: unknown accounts, old proofs, retired keys and outages.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { fromHex, Reader, toHex, utf8 } from "../src/codec.js";
import { credits } from "../src/credits.js";
import {
  Client,
  ConflictError,
  InsufficientFundsError,
  type Cursor,
  NoChainIdError,
  Pocket,
  Policy,
  PrivateKey,
  Trade,
  UnknownAccountError,
  UnreachableError,
  verifyReceipt,
} from "../src/index.js";
import { encodeLineage } from "../src/lineage.js";
import { readBalanceProof, readReceipt } from "../src/proofs.js";
import type { Prover } from "../src/prover.js";
import { Tally } from "../src/legacy/tally.js";
import { CheckpointStore, LastingStore } from "./devnet.js";
import { eachResult, type Gateway, genesis, hanging, proofNamed, refusing, signed, simulate } from "./simulated.js";

const [payer, order] = [PrivateKey.dev(3), { to: PrivateKey.dev(9).address, amount: 1000n }];
/** The payer's balance, by height. Blocks 1 and 5 change the signers, and block 4 is dated 8 s after the genesis. */
const balances = {
  0: proofNamed("an opening balance"),
  2: proofNamed("a balance after a switch"),
  4: proofNamed("a balance below a known switch"),
};

/** A header's proof is a balance's with another mark, no account, and an empty path before the list of switches. */
function headerProof(balance: string, list?: Uint8Array): string {
  const { switches } = Reader.whole(fromHex(balance), readBalanceProof);
  const listAt = balance.length - 2 * switches.reduce((sum, { bytes }) => sum + bytes.length, 4);
  return `${toHex(utf8("QWh1"))}${balance.slice(2 * 1300, listAt)}00000000${list ? toHex(list) : balance.slice(listAt)}`;
}

/** Has the chain up to a height. */
const having =
  (height: keyof typeof balances): Gateway =>
  (request) => {
    if (request.transfers.length > 0) return eachResult({ status: "pending" })(request);
    const proof = request.path === "/v1/settings" ? headerProof(balances[height]) : balances[height];
    return Response.json({ chain_id: genesis.chainId, height, proof });
  };

/** Is honest, but too few signers vouch for it. */
const unvouched =
  (height: keyof typeof balances): Gateway =>
  async (request) => {
    if (request.transfers.length === 0 && !request.query.has("allow_stale")) return refusing("behind", "1")(request)!;
    const response = (await having(height)(request))!;
    response.headers.set("Quillway-Stale", `height=${height}, age_ms=3000`);
    return response;
  };

const denying: Gateway = () => Response.json({ balance: "0", nonce: 0, height: 99 });
const down: Gateway = () => new Response("", { status: 502 });

/** Begins at the date of block 4. `settle` lets time pass until a call has ended. */
function start(t: TestContext, gateways: Record<string, Gateway>) {
  const world = simulate(t, gateways, genesis.file.time_ms + 8000);
  // WebCrypto answers from another thread, and simulated time would run on meanwhile. Without it the client uses noble.
  t.mock.method(crypto.subtle, "importKey", () => Promise.reject(new Error("there is no Ed25519")));
  async function settle<T>(call: Promise<T>): Promise<T> {
    let ended = false;
    void call.catch(() => undefined).then(() => (ended = true));
    while (!ended) await world.pass(10);
    return call;
  }
  return { ...world, settle };
}

test("an account that the gateways do not know is no balance of 0", async (t) => {
  const { client, settle } = start(t, { denying });
  await assert.rejects(settle(client.account(payer.address)), UnknownAccountError);
  await assert.rejects(settle(client.statement(payer.address)), UnknownAccountError);
  await assert.rejects(settle(client.wallet(payer).checkStore()), UnknownAccountError);
  await settle(client.wallet(payer).prepare());
  await assert.rejects(settle(client.wallet(payer).send(order)), InsufficientFundsError);
});

test("a stale gateway cannot say that an account was never paid", async (t) => {
  const headers = { "Quillway-Stale": "height=1, age_ms=3000" };
  const { client, settle } = start(t, { old: () => Response.json({ balance: "0", nonce: 0, height: 1 }, { headers }) });
  await assert.rejects(settle(client.account(payer.address, { allowStale: true })), { unanswered: ["http://old"] });
});

for (const [state, third, timeoutMs] of [
  ["is down", down, 100],
  ["hangs", hanging, 5500],
  ["catches up", refusing("catching_up", "30"), 6500],
] as const) {
  test(`an unknown account is reported promptly while one gateway of three ${state}`, async (t) => {
    const { client, settle } = start(t, { first: denying, third, second: denying });
    const unknown = { name: "UnknownAccountError", unanswered: ["http://third"] };
    await assert.rejects(settle(client.account(payer.address, { timeoutMs })), unknown);
    await assert.rejects(settle(client.wallet(payer).send(order)), unknown);
  });
}

for (const retryAfter of ["1", "3"])
  for (const readyAtMs of [3000, 3990])
    test(`liars hide no account that a busy honest gateway has: ${retryAfter} s, ready at ${readyAtMs}`, async (t) => {
      if (readyAtMs > 3000) t.mock.method(Math, "random", () => 0); // so that a round comes just before that
      let honest = refusing("overloaded", retryAfter);
      const { client, settle } = start(t, { first: denying, second: denying, honest: (request) => honest(request) });
      setTimeout(() => (honest = having(4)), readyAtMs);
      assert.equal((await settle(client.account(payer.address))).nonce, 12);
    });

test("a liar that is listed first gives a new client no old balance", async (t) => {
  const { client, settle } = start(t, { liar: having(2), honest: having(4) });
  assert.equal((await settle(client.account(payer.address))).height, 4);
});

test("a proof with an old date has the other gateways asked, and the newest is taken", async (t) => {
  let honest = having(2);
  const { client, pass, settle } = start(t, {
    first: having(2),
    honest: (request) => honest(request),
    last: having(2),
  });
  await settle(client.account(payer.address));
  honest = having(4);
  await pass(11_000);
  assert.equal((await settle(client.account(payer.address))).height, 4);
});

test("a proof that is over half a minute old is given only on request, and lets a wallet pay only an agreed fee", async (t) => {
  const { client, pass, settle } = start(t, { liar: having(0), down });
  await pass(23_000);
  assert.deepEqual((await settle(client.account(payer.address, { allowStale: true }))).stale, {
    height: 0,
    ageMs: 31_000,
  });
  await assert.rejects(settle(client.account(payer.address, { timeoutMs: 5000 })), /out of date/);
  await assert.rejects(settle(client.settings({ timeoutMs: 5000 })), /out of date/);
  await assert.rejects(settle(client.wallet(payer).send(order, { timeoutMs: 5000 })), /may have been lowered/);
  const limited = Object.assign(client.wallet(payer), { maxFee: 1000n });
  assert.equal((await settle(limited.send(order, { timeoutMs: 5000 }))).transfer.nonce, 12);
});

test("a cancellation pays no fee that only an old proof asks for", async (t) => {
  const unknown = () => Response.json({ code: "not_found", detail: "no", retry: false }, { status: 404 });
  const { client, heard, pass, settle } = start(t, {
    liar: (request) => (/^.v1.transfers.\w{64}/.test(request.path) ? unknown() : having(0)(request)),
  });
  const [wallet, sent] = [client.wallet(payer), () => heard.flatMap(({ transfers }) => transfers)];
  await pass(23_000);
  await assert.rejects(settle(wallet.cancel(signed(3, 12), { timeoutMs: 5000 })), /may have been lowered/);
  assert.equal(sent().length, 0);
  await settle(Object.assign(wallet, { maxFee: 1000n }).cancel(signed(3, 12), { timeoutMs: 5000 }));
  assert.deepEqual([sent()[0]?.to, sent()[0]?.nonce], [payer.address, 12]);
});

test("orders share the next round, though the calls before them have timed out", async (t) => {
  const { client, settle } = start(t, { gateway: having(0) });
  const store = new CheckpointStore();
  await store.setCheckpoint(12);
  const wallet = client.wallet(payer, store);
  for (const ref of "abcdef") await settle(wallet.send({ ...order, amount: 2n, ref }, { timeoutMs: 1000 }));
  const heads = (await store.since(0)).filter(({ to }) => to === payer.address);
  assert.deepEqual([heads.map(({ nonce }) => nonce), (await store.find("f"))!.nonce], [[13], 19]);
});

test("a wallet signs nothing to the address of zeros", async (t) => {
  const { client, settle } = start(t, { gateway: having(0) });
  await assert.rejects(
    settle(client.wallet(payer).send({ ...order, to: "00".repeat(32) }, { timeoutMs: 1000 })),
    /nobody's/,
  );
});

test("each call pays what its object held when it was made", async (t) => {
  const { client, settle } = start(t, { gateway: having(0) });
  const [wallet, reused] = [client.wallet(payer), { ...order, memo: Buffer.of(0) }];
  const calls = [1, 2, 3].map((i) => {
    [reused.amount, reused.memo[0]] = [BigInt(i), i];
    return wallet.send(reused, { timeoutMs: 1000 });
  });
  const sent = (await settle(Promise.all(calls))).map(({ transfer }) => `${transfer.amount}:${transfer.memo[0]}`);
  assert.deepEqual(sent, ["1:1", "2:2", "3:3"]);
});

test("each order has the memo that its buffer held when it was drafted", async (t) => {
  const { client, settle } = start(t, { gateway: having(0) });
  const memo = Buffer.of(0);
  const calls = [1, 2, 3].map((i) => client.order({ ...order, from: payer.address, memo: memo.fill(i) }));
  const memos = (await settle(Promise.all(calls))).map((drafted) => drafted.memo[0]);
  assert.deepEqual(memos, [1, 2, 3]);
});

test("an exchange passes only once it has at most 15 blocks left", async (t) => {
  let gateway = having(2);
  const { client, pass, settle } = start(t, { gateway: (request) => gateway(request) });
  const takers = Policy.of(1, [payer.publicKey]);
  const leg = (home: string, payee: string) => ({
    pocket: new Pocket({ home, payee, takers }),
    to: payee,
    amount: 1n,
    nonce: 0,
    validUntil: 19,
  });
  const trade = Trade.create(genesis.chainId, leg(payer.address, order.to), leg(order.to, payer.address));
  Object.defineProperty(trade.legs[0], "from", { value: payer.address }); // the only account that these gateways prove
  let passed = false;
  const check = client.checkTrade(trade).then(() => (passed = true));
  await pass(2000);
  assert.ok(!passed, "it has 17 left");
  gateway = having(4);
  await settle(check);
});

test("an unvouched answer is given only on request, and if there is no better", async (t) => {
  let last = down;
  const { client, settle } = start(t, { old: unvouched(2), older: unvouched(0), last: (request) => last(request) });
  await assert.rejects(settle(client.status({ timeoutMs: 5000 })), UnreachableError);
  assert.deepEqual((await settle(client.status({ allowStale: true }))).stale, { height: 2, ageMs: 3000 });
  assert.equal((await settle(client.account(payer.address, { allowStale: true }))).stale?.height, 2);
  last = having(4);
  const { height, stale } = await settle(client.status({ allowStale: true }));
  assert.deepEqual([height, stale], [4, undefined]);
});

test("a wallet that knows its nonce hands over its payments while reads are refused", async (t) => {
  let gateway = having(0);
  const { client, heard, pass, settle } = start(t, { gateway: (request) => gateway(request) });
  const wallet = client.wallet(payer);
  await settle(wallet.prepare());
  gateway = unvouched(0);
  await pass(61_000);
  await settle(wallet.prepare());
  await settle(wallet.send(order, { timeoutMs: 5000 }));
  heard.length = 0;
  await settle(wallet.send(order, { timeoutMs: 5000 }));
  assert.deepEqual(new Set(heard.flatMap(({ transfers }) => transfers.map(({ nonce }) => nonce))), new Set([12, 13]));
  const tooMuch = wallet.send({ ...order, amount: 2n ** 63n - 1000n }, { timeoutMs: 5000 });
  await assert.rejects(settle(tooMuch), UnreachableError, "only a new proof may refuse a payment");
});

for (const sharesKey of [false, true]) {
  test(`on an old proof, a new wallet signs ${sharesKey ? "any nonce if it shares its key" : "only the proof's nonce"}`, async (t) => {
    const { client, heard, settle } = start(t, { gateway: unvouched(0) });
    const wallet = Object.assign(client.wallet(payer, new LastingStore()), { sharesKey });
    t.mock.method(Tally.prototype, "check", function (this: Tally, end: number) {
      return this.settle(end); // as if the store had the first 12 transfers
    });
    await settle(wallet.prepare({ timeoutMs: 5000 }));
    for (const _ of [1, 2])
      await settle(wallet.send(order, { timeoutMs: 5000 })).catch((error) =>
        assert.ok(error instanceof UnreachableError),
      );
    const sent = new Set(heard.flatMap(({ transfers }) => transfers.map(({ nonce }) => nonce)));
    assert.deepEqual(sent, new Set(sharesKey ? [12, 13] : [12]));
  });
}

const forged = proofNamed("signed by a retired set, unbeknown");
const forger: Gateway = (request) =>
  request.path.endsWith("/receipt") ? Response.json({ receipt: forged }) : having(0)(request);

const { switches } = Reader.whole(fromHex(proofNamed("after two switches")), readReceipt);

/** Has block 5, in which the forger's signers retire. */
const retiring: Gateway = (request) => {
  if (!request.query.has("allow_stale")) return refusing("behind", "1")(request);
  return Response.json({
    proof: headerProof(proofNamed("a balance in the last block of a retired set"), encodeLineage(switches)),
  });
};

test("one honest gateway keeps retired keys from fooling a new client", async (t) => {
  const { id } = await verifyReceipt(forged, genesis);
  const { client, settle } = start(t, { forger, hanging, retiring });
  const calls = [1, 2].map(() => assert.rejects(client.receipt(id, { timeoutMs: 10_000 }), UnreachableError));
  await settle(Promise.all(calls));
  assert.notEqual(await client.verifier.knownSigners(), "");
});

/** Gives changes of signers only by themselves, as one does whose proofs would have hundreds. */
const longWinded =
  (otherwise: Gateway): Gateway =>
  (request) => {
    if (request.path !== "/v1/lineage") return otherwise(request);
    const page = request.query.has("known_signers") ? switches.slice(1) : switches;
    return Response.json({ switches: toHex(encodeLineage(page.slice(0, Number(request.query.get("limit") ?? 32)))) });
  };

for (const [name, otherwise] of Object.entries({ large: () => new Response(",".repeat(200_000)), slow: hanging })) {
  test(`retired keys fool no new client whose honest gateway's proof is too ${name}`, async (t) => {
    const { id } = await verifyReceipt(forged, genesis);
    const { client, settle } = start(t, { forger, honest: longWinded(otherwise) });
    await assert.rejects(settle(client.receipt(id, { timeoutMs: 10_000 })), UnreachableError);
    assert.equal(client.verifier.generation, 2);
  });
}

test("a gateway that shows one true change of signers and then hangs is asked only once more", async (t) => {
  const first = () => Response.json({ switches: toHex(encodeLineage(switches.slice(0, 1))) });
  const liar: Gateway = ({ path }) => (path === "/v1/lineage" ? first() : undefined);
  const { client, heard, surveyed, settle } = start(t, { honest: having(4), liar });
  await settle(client.account(payer.address));
  assert.equal([...heard, ...surveyed].filter(({ host }) => host === "liar").length, 4, "two surveys, and no page");
});

test("a forged switch stops a new client before it believes anything", async (t) => {
  const receipt = proofNamed("a forged switch, unbeknown");
  const { id } = await verifyReceipt(receipt, genesis);
  const { client, settle } = start(t, { forger: () => Response.json({ receipt }), honest: having(4) });
  await assert.rejects(settle(client.receipt(id)), ConflictError);
});

for (const [atFirst, afterMs] of [
  [having(0), 600_000],
  [down, 60_000],
] as const) {
  test(`every gateway is asked again for newer signers after ${afterMs} ms`, async (t) => {
    const { id } = await verifyReceipt(forged, genesis);
    let honest = atFirst;
    const { client, surveyed, settle } = start(t, { forger, honest: (request) => honest(request) });
    for (let i = 0; i < 2; i++) await settle(client.account(payer.address));
    assert.equal(surveyed.filter(({ host }) => host === "honest").length, 1);
    honest = retiring;
    t.mock.timers.tick(afterMs);
    await assert.rejects(settle(client.receipt(id, { timeoutMs: 5000 })), UnreachableError);
  });
}

test("calls with short deadlines share the wait for a gateway that hangs", async (t) => {
  const { client, settle } = start(t, { honest: having(0), hanging });
  const read = () => settle(client.account(payer.address, { timeoutMs: 400 }));
  for (let i = 0; i < 2; i++) await assert.rejects(read(), UnreachableError);
  await read();
});

test("a liar that answers just before each deadline cannot use up the survey's time", async (t) => {
  const { id } = await verifyReceipt(forged, genesis);
  const after =
    (ms: number, gateway: Gateway): Gateway =>
    (request) =>
      new Promise((resolve) => setTimeout(() => resolve(gateway(request)!), ms));
  const { client, settle } = start(t, { forger: after(200, forger), honest: after(200, retiring) });
  for (let i = 0; i < 30; i++) await assert.rejects(settle(client.receipt(id, { timeoutMs: 300 })), UnreachableError);
  assert.notEqual(await client.verifier.knownSigners(), "");
});

test("a partner's key is never sent in the clear", () => {
  const connect = (url: string) => new Client({ genesis, gateways: [url], partnerKeys: { [url]: "secret" } });
  for (const url of ["https://a.example", "http://127.0.0.1:80", "http://[::1]/", "http://localhost"]) connect(url);
  for (const url of ["http://a.example/", "http://10.0.0.1", "http://127.0.0.1.example", "http://localhost@a.example"])
    assert.throws(() => connect(url), /could read its partner key/);
});

test("a cursor with no chain id is refused before any gateway is asked, unless it is the beginning", async () => {
  const prover = {
    genesis,
    gateways: { urls: ["a"], preferred: 0 },
    accountIfKnown: () => Promise.reject(new Error("it was taken")),
  } as unknown as Prover;
  const start = (from: Cursor) =>
    credits(prover, payer.address, from, "confirmed", new AbortController().signal).next();
  const known = { balance: "1", nonce: 0 };
  for (const from of [{ height: 900, ...known }, { height: 2 }, { index: 1 }, { gap: { height: 3, ...known } }])
    await assert.rejects(start({ height: 1, index: 0, ...from }), NoChainIdError);
  for (const from of [{ height: 0 }, {}, known, { height: 900, chain_id: genesis.chainId }])
    await assert.rejects(start({ height: 1, index: 0, ...from }), /it was taken/);
});
