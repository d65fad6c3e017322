import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { Choice } from "../src/choice.js";
import { sleep } from "../src/deadline.js";
import { Line } from "../src/legacy/line.js";
import { Gateways } from "../src/gateways.js";
import { Portion } from "../src/portion.js";
import type { Prover } from "../src/prover.js";
import type { Queue, Ticket } from "../src/queue.js";
import { Route } from "../src/route.js";
import type { UnknownAccountError } from "../src/errors.js";
import { Survey } from "../src/survey.js";
import type { Transfer } from "../src/transfer.js";
import { eachResult, type Gateway, hanging, refusing, signed, simulate } from "./simulated.js";

test("the same bytes go past a gateway that is cut off", async (t) => {
  const { submit, pass, heard } = simulate(t, {
    "cut-off": eachResult({ status: "pending", reason: "cut_off" }),
    well: eachResult({ status: "pending" }),
  });
  const transfer = signed(0, 0);
  submit(transfer);
  await pass(0);
  assert.deepEqual(
    heard.map(({ host, transfers }) => [host, transfers[0]!.hex]),
    ["cut-off", "well"].map((host) => [host, transfer.hex]),
  );
});

test("waits grow in an outage, up to four times the patience", async (t) => {
  const { submit, pass, heard } = simulate(t, { a: eachResult({ status: "pending" }) });
  submit(signed(0, 0));
  await pass(15_000);
  assert.deepEqual(
    [1, 2, 9].map((misses) => heard[misses]!.query.get("timeout")),
    ["4000ms", "8000ms", "16000ms"],
  );
});

const holds: Gateway = async (request) => {
  await new Promise((resolve) => setTimeout(resolve, parseInt(request.query.get("timeout")!)));
  return eachResult({ status: "pending" })(request)!;
};

test("an outage does not keep moving a busy sender's backlog", async (t) => {
  const { submit, pass, heard } = simulate(t, { a: holds, b: holds });
  for (let second = 0; second < 60; second++) {
    submit(signed(0, second));
    await pass(1000);
  }
  const posts = heard.map(({ transfers }) => transfers.map(({ nonce }) => Number(nonce)));
  assert.ok(
    posts.every((nonces) => Math.max(...nonces) - Math.min(...nonces) <= 4),
    "an old transfer would wait for a new one",
  );
  assert.ok(posts.filter((nonces) => nonces.includes(0)).length <= 7, "as often as a lone transfer is sent");
});

test("a busy sender's calls that wait behind its own do not move it", async (t) => {
  const { submit, pass, heard } = simulate(t, { a: holds, b: holds, c: holds, d: holds, e: holds });
  for (let nonce = 0; nonce < 300; nonce++) {
    submit(signed(0, nonce));
    await pass(200);
  }
  const posts = heard.filter(({ transfers }) => transfers.some(({ nonce }) => nonce === 0));
  assert.ok(posts.length <= 7, `the oldest was sent ${posts.length} times, more than a lone transfer is`);
});

test("stuck transfers keep no other from being sent", async (t) => {
  const { submit, pass, heard } = simulate(t, { a: holds });
  const sent = (since: number) => new Set(heard.slice(since).flatMap((h) => h.transfers.map(({ nonce }) => nonce)));
  for (let i = 0; i < 80; i++) {
    submit(signed(i, i));
    await pass(1000);
    assert.equal(sent(0).size, i + 1, "a new transfer waits");
    await pass(4000);
  }
  const before = heard.length;
  await pass(150_000);
  assert.equal(sent(before).size, 80, "an old transfer is no longer asked after");
});

test("a gateway that confirms one transfer at a time keeps a sender for a minute", async (t) => {
  const { pass, signal } = simulate(t, { a: holds });
  const answer = { results: [{ status: "confirmed" as const }], receipts: new Map() };
  const queue = {
    join: (ticket: Ticket) => ticket.resolve(answer),
    leave() {},
    portion: new Portion(),
  } as unknown as Queue;
  const route = new Route({ gateways: new Gateways({ gateways: ["http://a", "http://b"] }) } as Prover, [queue, queue]);
  const posting = { transfers: [signed(0, 0)], since: performance.now(), wait: true, misses: 0 };
  for (let waits = 0; waits < 18; waits++) {
    const { at } = await route.post(posting, signal());
    assert.equal(at.gateway, waits < 15 ? 0 : 1);
    route.noteServed(at, posting.since);
    await pass(4000);
  }
});

test("a gateway that takes blocks in late is given longer, once every other has been asked", async (t) => {
  const behind = (slow: boolean) => () =>
    Response.json({ code: "behind", detail: "no", retry: true, slow }, { status: 503 });
  const { client, signal, pass, heard } = simulate(t, { slow: behind(true), other: behind(false) });
  client.account(signed(0, 0).from, { signal: signal() }).catch(() => {});
  await pass(10_000);
  const preferred = (name: string) => heard.filter(({ host }) => host === name).map((h) => h.headers.get("Prefer"));
  assert.deepEqual(preferred("slow").slice(0, 5), [null, "wait=8", "wait=16", "wait=32", "wait=32"]);
  assert.deepEqual(new Set(preferred("other")), new Set([null]));
});

const stalled: Gateway = async (request) => {
  const response = request.path === "/v1/status" ? Response.json({}) : await holds(request)!;
  response.headers.set("Quillway-Stale", "height=1, age_ms=3000");
  return response;
};

test("a sender stays at its gateway while the others agree that the chain has stopped", async (t) => {
  const { submit, pass, heard } = simulate(t, { a: stalled, b: stalled, c: stalled });
  submit(signed(0, 0));
  await pass(90_000);
  const hostsOf = (wanted: string) => new Set(heard.filter(({ path }) => path === wanted).map(({ host }) => host));
  assert.deepEqual(hostsOf("/v1/transfers/batch"), new Set(["a"]));
  assert.deepEqual(hostsOf("/v1/status"), new Set(["b", "c"]));
});

test("a gateway that only says that the chain has stopped keeps a sender for one wait", async (t) => {
  const { submit, pass, heard } = simulate(t, { liar: stalled, well: eachResult({ status: "pending" }) });
  submit(signed(0, 0));
  await pass(4100);
  assert.ok(heard.some(({ host, transfers }) => host === "well" && transfers.length > 0));
});

test("a gateway that answers late is sent less", async (t) => {
  const late: Gateway = async (request) => {
    await new Promise((resolve) => setTimeout(resolve, 6000));
    return eachResult({ status: "pending" })(request)!;
  };
  const { submit, pass, heard } = simulate(t, { late });
  const transfers = Array<Transfer>(200).fill(signed(0, 0));
  for (let call = 0; call < 6; call++) submit(...transfers);
  await pass(3000);
  const sent = () => heard.splice(0).flatMap((request) => request.transfers).length;
  assert.equal(sent(), 1200);
  await pass(8000);
  assert.equal(sent(), 600);
});

test("a read in an outage asks no more often for having more gateways", async (t) => {
  const behind = refusing("behind", "1");
  const { client, signal, pass, heard } = simulate(t, { a: behind, b: behind, c: behind, d: behind, e: behind });
  client.account(signed(0, 0).from, { signal: signal() }).catch(() => {});
  await pass(30_000);
  assert.ok(heard.length > 9 && heard.length < 23, `it asked ${heard.length} times`);
});

for (const [cutOff, asked] of [
  [false, 2],
  [true, 5],
] as const) {
  test(`a read rests after two gateways in a stall, and goes past those that are cut off (${cutOff})`, async (t) => {
    const behind = () => Response.json({ code: "behind", detail: "no", retry: true, cut_off: cutOff }, { status: 503 });
    const { client, signal, pass, heard } = simulate(t, { a: behind, b: behind, c: behind, d: behind, e: behind });
    client.account(signed(0, 0).from, { signal: signal() }).catch(() => {});
    await pass(0);
    assert.equal(heard.length, asked);
  });
}

for (const [isSilent, reads] of [
  [false, "ab"],
  [true, "abcbc"],
] as const) {
  test(`a late read that is refused goes on to others only if its first gateway is silent (${isSilent})`, async (t) => {
    const busy: Gateway = ({ path, headers }) =>
      path === "/v1/status" && headers.has("Quillway-Seen") ? Response.json({}) : undefined;
    const full = refusing("overloaded", "1");
    const { client, signal, pass, heard } = simulate(t, { a: isSilent ? hanging : busy, b: full, c: full });
    client.account(signed(0, 0).from, { signal: signal() }).catch(() => {});
    await pass(2500);
    assert.deepEqual(
      heard.filter(({ path }) => path.includes("accounts")).map(({ host }) => host),
      [...reads],
    );
  });
}

test("a late payment that is refused goes to a third gateway", async (t) => {
  const posting =
    (answer: Gateway): Gateway =>
    (request) =>
      request.path === "/v1/status" ? Response.json({}) : answer(request);
  const { submit, pass, heard } = simulate(t, {
    a: hanging,
    b: posting(eachResult({ code: "overloaded" })),
    c: posting(hanging),
  });
  t.mock.getter(Gateways.prototype, "intervalMs", () => 50);
  submit(signed(0, 0));
  await pass(1100);
  assert.deepEqual(
    heard.filter(({ transfers }) => transfers.length > 0).map(({ host }) => host),
    ["a", "b", "c"],
  );
});

for (const hosts of ["abcde", "dabce"]) {
  test(`gateways that have only just frozen hold up an unknown account once (${hosts})`, async (t) => {
    const well: Gateway = () => Response.json({ balance: "0", nonce: 0, height: 1 });
    t.mock.getter(Survey.prototype, "isOverdue", () => false);
    t.mock.method(Survey.prototype, "whenTaken", async () => {});
    const { client, signal, pass } = simulate(
      t,
      Object.fromEntries([...hosts].map((h) => [h, h < "d" ? hanging : well])),
    );
    let unknown: UnknownAccountError | undefined;
    client.account(signed(0, 0).from, { signal: signal() }).catch((error) => (unknown = error));
    await pass(hosts === "abcde" ? 6100 : 4800);
    assert.equal(unknown?.unanswered.length, 3);
  });
}

test("calls that waited out an outage sign in the order in which they were made, unless one stays stuck", async (t) => {
  const { pass } = simulate(t, { a: holds });
  const signingOrder = async (...readyAfterMs: number[]) => {
    const [line, order] = [new Line(), [] as number[]];
    for (const [call, ms] of readyAfterMs.entries())
      void line.join(4000, t.signal, async (awaitTurn) => {
        await sleep(ms);
        await awaitTurn();
        order.push(call);
      });
    await pass(70_000);
    return order;
  };
  assert.deepEqual(await signingOrder(22_000, 21_000, 20_000), [0, 1, 2]);
  assert.deepEqual(await signingOrder(60_000, 20_000), [1, 0]);
  assert.deepEqual(await signingOrder(3000, 100), [1, 0], "a call that was not held up waits for no other");
});

test("no payment is hedged to a gateway while its own are late", async (t) => {
  const second: Gateway = ({ path, atMs }) =>
    path === "/v1/status" ? Response.json({ backlog_ms: atMs < 2000 ? 2000 : 300 }) : undefined;
  const { submit, pass, heard } = simulate(t, { first: () => undefined, second });
  t.mock.getter(Gateways.prototype, "intervalMs", () => 50);
  submit(signed(0, 0));
  await pass(2600);
  const hedge = heard.find(({ host, transfers }) => host === "second" && transfers.length > 0);
  assert.ok(hedge && hedge.atMs >= 2000);
});

for (const isSilent of [false, true]) {
  test(`a late batch goes to a second gateway only if the first is silent (${isSilent})`, async (t) => {
    const busy: Gateway = ({ path }) => (path === "/v1/status" ? Response.json({}) : undefined);
    const { submit, pass, heard } = simulate(t, { first: isSilent ? () => undefined : busy, second: busy });
    t.mock.getter(Gateways.prototype, "intervalMs", () => 50);
    submit(...Array.from({ length: 20 }, (_, nonce) => signed(0, nonce)));
    await pass(800);
    const posts = heard.filter(({ transfers }) => transfers.length > 0).map(({ host }) => host);
    assert.deepEqual(posts, isSilent ? ["first", "second"] : ["first"]);
  });
}

for (const [open, orderedAt, waits] of [
  [2, 0, false],
  [2, 200, true],
  [30, 0, true],
] as const) {
  test(`a sender of ${open} whose transfer from ${orderedAt} ms is confirmed waits at that gateway: ${waits}`, async (t) => {
    const { pass, signal } = simulate(t, { a: holds });
    t.mock.getter(Gateways.prototype, "intervalMs", () => 50);
    const posts: number[] = [];
    const queues = [0, 1].map((gateway) => ({
      join(ticket: Ticket) {
        Object.assign(ticket, { batch: {} });
        if (posts.push(gateway) === 1) ticket.resolve({ results: [{ status: "confirmed" }], receipts: new Map() });
      },
      leave() {},
      portion: new Portion(),
    }));
    const gateways = new Gateways({ gateways: ["http://a", "http://b"], fetch: async () => Response.json({}) });
    const route = new Route({ gateways } as Prover, queues as unknown as Queue[]);
    route.transfers = open;
    const post = (nonce: number) =>
      route.post({ transfers: [signed(0, nonce)], since: performance.now(), wait: true, misses: 0 }, signal());
    const { at } = await post(0);
    post(1).catch(() => {});
    await pass(300);
    route.noteServed(at, orderedAt);
    await pass(700);
    assert.deepEqual(posts, waits ? [0, 0] : [0, 0, 1]);
  });
}

/** Three gateways in each of three regions, which the client has timed. Only those that are not lost give their status. */
function inRegions(t: TestContext, lost: RegExp, backlogMs = 0) {
  const hosts = ["near", "next", "far"].flatMap((region) => [0, 1, 2].map((i) => region + i));
  const status = (host: string) =>
    sleep(host.startsWith("near") ? 0 : 20).then(() => Response.json({ backlog_ms: backlogMs }));
  const gateway: Gateway = ({ host, path }) => (path === "/v1/status" && !lost.test(host) ? status(host) : undefined);
  t.mock.getter(Gateways.prototype, "intervalMs", () => 50);
  t.mock.getter(Survey.prototype, "isOverdue", () => false);
  const after = Choice.prototype.after;
  t.mock.method(Choice.prototype, "after", function (this: Choice, lap: number[], isDoubted?: boolean) {
    hosts.forEach((_, i) => this.noteDistance(i, [4, 70, 190][Math.floor(i / 3)]));
    return after.call(this, lap, isDoubted);
  });
  const simulation = simulate(t, Object.fromEntries(hosts.map((host) => [host, gateway])));
  const regionsOf = (path: RegExp) =>
    simulation.heard.filter((h) => path.test(h.path)).map(({ host }) => host.slice(0, -1));
  return { ...simulation, regionsOf };
}

for (const [lost, byMs, backlogMs, posts] of [
  [/near/, 740, 0, ["near", "next"]],
  [/near0/, 740, 0, ["near", "near"]],
  [/near|next/, 1000, 0, ["near", "far"]],
  [/near/, 1200, 800, ["near", "next"]],
  [/none/, 3900, 800, ["near"]],
  [/near/, 3400, 3500, ["near"]],
] as const) {
  test(`a late payment leaves a lost region, and no slow one (${lost}, ${backlogMs} ms behind)`, async (t) => {
    const { submit, pass, regionsOf } = inRegions(t, lost, backlogMs);
    submit(signed(0, 0));
    await pass(byMs);
    assert.deepEqual(regionsOf(/transfers/), posts);
    assert.ok(regionsOf(/status/).length <= 6);
  });
}

test("lost gateways have their chance to know an account side by side, and hold up no other round", async (t) => {
  let others: Gateway = () => Response.json({ balance: "0", nonce: 0, height: 1 });
  const well: Gateway = (request) => others(request);
  const { client, signal, pass, heard } = simulate(t, { a: hanging, b: hanging, c: hanging, d: well, e: well });
  const errors: unknown[] = [];
  const ask = () => client.account(signed(0, 0).from, { signal: signal() }).catch((error) => errors.push(error));
  void ask();
  await pass(20_000);
  void ask();
  await pass(4200);
  assert.deepEqual(
    errors.map((error) => (error as UnknownAccountError).unanswered.length),
    [3, 3],
  );
  [others, heard.length] = [refusing("overloaded", ""), 0];
  void ask();
  await pass(1500);
  assert.ok(heard.filter(({ host }) => host === "d").length > 1);
});

test("a late read leaves a lost region, and then the next", async (t) => {
  const { client, signal, pass, regionsOf } = inRegions(t, /./);
  client.account(signed(0, 0).from, { signal: signal() }).catch(() => undefined);
  await pass(1400);
  assert.deepEqual(regionsOf(/accounts/), ["near", "next", "far"]);
});

test("all of a busy client's payments leave a lost gateway", async (t) => {
  const { submit, pass, heard } = inRegions(t, /near/);
  for (let sender = 0; sender < 20; sender++) submit(signed(sender, 0));
  await pass(1100);
  assert.equal(heard.filter(({ host }) => host.startsWith("next")).flatMap((h) => h.transfers).length, 20);
});

test("a payment at a lost gateway is hedged once a short stall ends", async (t) => {
  const headersAt = (atMs: number) => new Headers(atMs < 1000 ? { "Quillway-Stale": "height=1, age_ms=900" } : {});
  const second: Gateway = ({ path, atMs }) =>
    path === "/v1/status" ? Response.json({}, { headers: headersAt(atMs) }) : undefined;
  const { submit, pass, heard } = simulate(t, { first: () => undefined, second });
  t.mock.getter(Gateways.prototype, "intervalMs", () => 50);
  submit(signed(0, 0));
  await pass(1800);
  const hedge = heard.find(({ host, transfers }) => host === "second" && transfers.length > 0);
  assert.ok(hedge && hedge.atMs >= 1000);
});
