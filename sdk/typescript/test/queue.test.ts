import assert from "node:assert/strict";
import { test } from "node:test";

import { sleep } from "../src/deadline.js";
import { Gateways } from "../src/gateways.js";
import { BUNDLE_TRANSFERS, Feed } from "../src/incoming.js";
import type { Client } from "../src/index.js";
import { Prover } from "../src/prover.js";
import { eachResult, type Gateway, genesis, hanging, type Heard, refusing, signed, simulate } from "./simulated.js";

const transfers = Array.from({ length: 100 }, (_, nonce) => signed(0, nonce));
const noncesOf = (heard: Heard[]) => heard.flatMap((request) => request.transfers.map((t) => t.nonce));

async function stream({ submit, pass }: ReturnType<typeof simulate>, count: number, everyMs: number) {
  for (const transfer of transfers.slice(0, count)) {
    submit(transfer);
    await pass(everyMs);
  }
}

test("a busy sender batches, and needs no permission from a browser", async (t) => {
  const s = simulate(t, { a: hanging });
  await stream(s, 40, 10);
  assert.deepEqual([s.heard.length, noncesOf(s.heard)], [11, [...Array(40).keys()]]);
  // A browser sends Accept without asking, if its value is short and plain.
  s.heard[0]!.headers.forEach((value, name) => assert.match(`${name}: ${value}`, /^accept: [a-z/., -]{1,128}$/));
});

test("a gateway that answers nothing is sent only so much", async (t) => {
  const s = simulate(t, { a: hanging });
  await stream(s, 100, 50);
  assert.equal(s.heard.length, 64);
});

test("a stuck transfer does not travel with fresh ones", async (t) => {
  const s = simulate(t, {
    a: (request) => (request.transfers[0]!.nonce === 99 ? eachResult({ status: "pending" })(request) : undefined),
  });
  s.submit(signed(1, 99));
  await stream(s, 60, 10);
  const stuck = s.heard.filter((request) => noncesOf([request]).includes(99));
  assert.ok(stuck.length > 1 && stuck.every((request) => request.transfers.length === 1));
});

test("a caller that leaves ends nobody else's request, and its unsent transfer stays unsent", async (t) => {
  const s = simulate(t, { a: hanging });
  s.submit(transfers[0]!);
  for (const [i, timeoutMs] of [100, 10, 5000].entries()) void s.client.submit([transfers[i + 1]!], { timeoutMs });
  await s.pass(5000);
  assert.deepEqual(noncesOf(s.heard), [0, 1, 3]);
});

for (const [how, refusal] of Object.entries({
  whole: refusing("overloaded", "1"),
  each: eachResult({ code: "overloaded" }),
})) {
  test(`a sender waits out an overload, and then sends its oldest first (${how})`, async (t) => {
    const s = simulate(t, { full: (request) => (request.atMs < 5000 ? refusal(request) : undefined), other: hanging });
    s.submit(signed(0, 0), signed(0, 1));
    for (const transfer of transfers.slice(2, 50)) await s.pass(50).then(() => s.submit(transfer));
    await s.pass(4000);
    assert.ok(s.heard.length <= 6 && s.heard.every((request) => request.host === "full"));
    assert.deepEqual(noncesOf(s.heard.slice(-1)), [...Array(50).keys()]);
  });
}

for (const [count, retryAfter, withinMs] of [
  [1, "1", 0],
  [2, "0", 9000],
  [2, "3600", 12_000],
] as const) {
  test(`no gateway can keep a sender by asking it to wait (${count} open, for ${retryAfter} s)`, async (t) => {
    const s = simulate(t, { full: refusing("overloaded", retryAfter), other: hanging });
    s.submit(...transfers.slice(0, count));
    await s.pass(withinMs);
    assert.equal(s.heard.at(-1)!.host, "other");
  });
}

test("a sender moves whole and at once, and moves no other", async (t) => {
  const dying: Gateway = ({ transfers }) => (transfers[0]!.nonce === 9 ? Response.error() : undefined);
  const s = simulate(t, { dying, next: hanging, third: hanging });
  s.submit(signed(1, 50));
  await stream(s, 10, 50);
  await s.pass(100);
  const moved = s.heard.filter((request) => request.host !== "dying");
  assert.ok(moved.every((request) => request.host === "next"));
  assert.deepEqual(noncesOf(moved).sort(), [...Array(10).keys()]);
});

const calls: Record<string, (client: Client, signal: AbortSignal) => Promise<unknown>> = {
  read: (client, signal) => client.status({ signal }),
  post: (client, signal) => client.submit([transfers[0]!], { signal }),
  events: (client, signal) => client.events({ signal }).next(),
  incoming: (client, signal) => client.incoming(transfers[0]!.to, { signal }).next(),
};
for (const [name, call] of Object.entries(calls)) {
  for (const [retryAfter, wantMs] of Object.entries({
    20: 20_000,
    "Thu, 01 Jan 1970 00:00:30 GMT": 30_000,
    86400: 60_000,
  })) {
    test(`${name} tells of its first error at once, and obeys Retry-After: ${retryAfter}`, async (t) => {
      const s = simulate(t, { a: refusing("catching_up", retryAfter) });
      call(s.client, s.signal()).catch(() => undefined);
      await s.pass(wantMs * 1.25 + 3000);
      assert.ok(s.heard[1]!.atMs >= wantMs);
      assert.equal(s.errorsAtMs[0], 0);
    });
  }
}

test("a payout is sent in smaller batches while they run out of time, and none is left out", async (t) => {
  const payout = Array.from({ length: 700 }, (_, nonce) => signed(0, nonce));
  const slow: Gateway = (request) =>
    request.transfers.length > 512 ? undefined : eachResult({ status: "pending" })(request);
  const { submit, pass, heard } = simulate(t, { slow });
  submit(...payout);
  while (heard.length === 0) await pass(10); // the signatures are checked in real time
  await pass(30_000);
  const sizes = heard.map((request) => request.transfers.length);
  assert.deepEqual(sizes.slice(0, 4), [700, 700, 512, 188]);
  assert.deepEqual(noncesOf(heard.slice(2, 4)), [...payout.keys()]);
});

test("a feed asks for smaller bundles while they run out of time", async () => {
  const limits: (string | null)[] = [];
  const fetch = async (url: unknown) => {
    limits.push(new URL(String(url)).searchParams.get("limit"));
    await sleep(20);
    throw new Error("time is up");
  };
  const prover = new Prover(new Gateways({ gateways: ["http://slow"], patienceMs: 1, fetch }), genesis);
  const feed = new Feed(prover, { address: transfers[0]!.to, wait: "confirmed", incoming: false });
  for (let i = 0; i < 3; i++)
    await assert.rejects(feed.page(0, feed.proven, BUNDLE_TRANSFERS, new AbortController().signal));
  assert.deepEqual(limits, ["4096", "1024", "256"]);
});

test("a whole block gets more time each time that it has run out", async () => {
  const fetch = async (_: unknown, { signal }: RequestInit = {}) => {
    await sleep(200, signal!);
    signal!.throwIfAborted();
    return Response.json("block");
  };
  const gateways = new Gateways({ gateways: ["http://slow"], patienceMs: 1, fetch });
  assert.equal(await gateways.call({ path: "/", transfers: 50 }, AbortSignal.timeout(30_000), String), "block");
});

/** A reply that begins at once, and ends after a time. */
const slowReply = (ms: number, signal: AbortSignal) =>
  new Response(
    new ReadableStream({
      async pull(stream) {
        await sleep(ms, signal);
        signal.throwIfAborted();
        stream.enqueue(new TextEncoder().encode(`"page"`));
        stream.close();
      },
    }),
  );

test("a reply that is too long for its time gets more", async () => {
  const fetch = async (_: unknown, { signal }: RequestInit = {}) => slowReply(200, signal!);
  const gateways = new Gateways({ gateways: ["http://slow"], patienceMs: 20, fetch });
  assert.equal(await gateways.call({ path: "/" }, AbortSignal.timeout(30_000), String), "page");
});

test("a post whose proof was too long for its time is sent once with no proof asked for", async (t) => {
  const broken = () => new Response(new ReadableStream({ pull: (stream) => sleep(9000).then(() => stream.error()) }));
  const { submit, pass, heard } = simulate(t, { broken });
  submit(transfers[0]!);
  while (heard.length < 2) await pass(10);
  assert.deepEqual(
    heard.map(({ query }) => query.has("proof")),
    [true, false],
  );
});
