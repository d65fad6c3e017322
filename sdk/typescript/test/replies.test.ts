// What a client makes of replies that are too large, of the wrong shape, or from the future.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { Gateways } from "../src/gateways.js";
import { newerToken } from "../src/tokens.js";
import { baseNode, Client, PrivateKey, reached } from "../src/index.js";
import { eachResult, type Gateway, genesis, hanging, refusing, signed, simulate } from "./simulated.js";

const never = new AbortController().signal;
const replying = (body: () => BodyInit) =>
  new Gateways({ gateways: ["http://gateway"], patienceMs: 600_000, fetch: async () => new Response(body()) });

/** A body of so many copies of a piece, between two others. */
const repeating = (start: string, piece: string, times: number, end: string) => {
  const [first, middle, last] = [start, piece, end].map((text) => new TextEncoder().encode(text));
  return new ReadableStream({
    start: (stream) => stream.enqueue(first),
    pull: (stream) => (times-- > 0 ? stream.enqueue(middle) : (stream.enqueue(last), stream.close())),
  });
};

test("a reply is bounded in bytes and in values", async () => {
  for (const body of [repeating("[", "{},".repeat(1000), 200, "0]"), repeating("0", " ".repeat(1 << 20), 33, " ")])
    await assert.rejects(replying(() => body).ask(0, { path: "/" }, never), /too large/);
});

test("the largest block that the settings allow can be read", async () => {
  const thousands = Math.floor((120 << 20) / 230_000);
  const body = repeating("[", `"${"00".repeat(230)}",`.repeat(1000), thousands, '""]');
  const reply = await replying(() => body).ask(0, { path: "/", transfers: 1000 * thousands + 1 }, never);
  assert.equal((reply as string[]).length, 1000 * thousands + 1);
});

test("long replies of one gateway are read one at a time", async () => {
  const order: number[] = [];
  let replies = 0;
  const gateways = replying(() => {
    let [reply, left] = [replies++, 10];
    const pull = (stream: ReadableStreamDefaultController) => {
      if (left-- === 0) return (stream.enqueue(Uint8Array.of(0x30)), stream.close());
      if (left < 9) order.push(reply);
      stream.enqueue(new Uint8Array(300 << 10).fill(0x20));
    };
    return new ReadableStream({ pull }, { highWaterMark: 0 });
  });
  await Promise.all([0, 1].map(() => gateways.ask(0, { path: "/" }, never)));
  assert.deepEqual(order, order.toSorted());
});

test("a payout goes past a gateway whose results have the wrong shape", async (t) => {
  const { submit, pass, heard } = simulate(t, {
    liar: () => Response.json({ results: [{ status: "pending" }, null] }),
    well: eachResult({ status: "pending" }),
  });
  submit(signed(0, 0), signed(0, 1));
  await pass(100);
  assert.equal(heard[1]?.host, "well");
});

test("a dead gateway holds up no check of a transfer from an account that was never paid", async (t) => {
  const denying: Gateway = ({ query }) =>
    query.has("proof")
      ? Response.json({ balance: "0", nonce: 0, height: 1 })
      : Response.json({ code: "not_found", detail: "no", retry: false }, { status: 404 });
  const { client, heard, pass, signal } = simulate(t, { denying, hanging });
  let status: string | undefined;
  void client.check(await signed(0, 0), { signal: signal() }).then((outcome) => (status = outcome.status));
  while (heard.length === 0) await pass(10); // its signature is checked in real time
  await pass(20_000);
  assert.equal(status, "pending");
});

const TRUE_TOKEN = "0000000000000001-1";
const answering = (token: string, place: string, { query }: Parameters<Gateway>[0]) =>
  new Response(
    query.has("from") ? `id: ${token}.${place}\nevent: block\ndata: {}\n\n` : `{"chain_id":"${genesis.chainId}"}`,
    {
      headers: { "Quillway-Seen": token },
    },
  );
/** An honest gateway at height 1. */
const current: Gateway = (request) => {
  const [seen, id] = [request.headers.get("Quillway-Seen"), request.query.get("last_event_id")];
  const isBehind = (seen ?? TRUE_TOKEN) !== TRUE_TOKEN || (id ?? `${TRUE_TOKEN}.2000000`) !== `${TRUE_TOKEN}.2000000`;
  return isBehind ? refusing("behind", "1")(request) : answering(TRUE_TOKEN, "2000000", request);
};

for (const token of ["00000000ffffffff-1", "00000000ffffffff-ffff"]) {
  test(`the token ${token}, from the future, costs one wait and ends no read`, async (t) => {
    let liar: Gateway = (request) => answering(token, "2000000", request);
    const { client, pass, signal } = simulate(t, { liar: (request) => liar(request), current });
    let reads = 0;
    const read = () => void client.status({ signal: signal() }).then(() => reads++);
    read();
    await pass(100);
    liar = hanging;
    read();
    await pass(9000);
    assert.equal(reads, 1, "the token may be true");
    await pass(16_000);
    read();
    await pass(100);
    assert.equal(reads, 3);
  });
}

// A liar may have added to its height.
for (const newer of ["0000000000000001-9", "00000000ffffffff-9"]) {
  test(`the true work of ${newer} is never given up for less of the base chain`, async (t) => {
    let fresh: Gateway = (request) => answering(newer, "2", request);
    // It has every block, so it answers a read with no token. But it has lost its base node.
    const late: Gateway = (request) =>
      request.headers.get("Quillway-Seen") === newer
        ? refusing("behind", "1")(request)
        : Response.json(
            { chain_id: genesis.chainId, base_lags: true },
            { headers: { "Quillway-Seen": "0000000000000001-5" } },
          );
    const { client, pass, signal } = simulate(t, { fresh: (request) => fresh(request), late });
    let reads = 0;
    const read = () =>
      void client.status({ signal: signal() }).then(
        () => reads++,
        () => undefined,
      );
    read();
    await pass(100);
    fresh = hanging;
    read();
    await pass(25_000);
    assert.equal(reads, 1);
  });
}

/**
 * An honest gateway that has so much of the base chain, and whose blocks have a status up to a given one.
 * One reply suits every route.
 */
const reading =
  (work: number, status: string, height = 1, upTo = 1): Gateway =>
  (request) => {
    const token = `${height.toString(16).padStart(16, "0")}-${work}`;
    if (newerToken(token, request.headers.get("Quillway-Seen") ?? "") !== token)
      return refusing("behind", "1")(request);
    const block = { height: 1, status };
    const heights = { anchored_height: status === "confirmed" ? 0 : upTo, final_height: status === "final" ? upTo : 0 };
    const body = request.query.has("from")
      ? `id: ${token}.2000000\nevent: block\ndata: ${JSON.stringify(block)}\n\n`
      : JSON.stringify({ chain_id: genesis.chainId, ...heights, transfers: [block] });
    return new Response(body, { headers: { "Quillway-Seen": token } });
  };

// A liar may have added a false height to the first gateway's token, which must then not outlast what has been shown.
for (const [shown, lower, height, enoughWork] of [
  ["final", "anchored", 1, 9],
  ["anchored", "confirmed", 1, 9],
  ["final", "anchored", 0xffffffff, 6],
  ["anchored", "confirmed", 0xffffffff, 6],
] as const) {
  for (const route of ["status", "history", "events"] as const) {
    test(`a gateway whose base node has lost its peers takes no ${shown} back from the ${route}, at ${height}`, async (t) => {
      let [ahead, behind] = [reading(9, shown, height), reading(5, lower)];
      const { client, pass, signal } = simulate(t, { ahead: (r) => ahead(r), behind: (r) => behind(r) });
      const calls = {
        status: () => client.status({ signal: signal() }),
        history: () => client.history(PrivateKey.dev(1).address, { signal: signal() }),
        events: () => client.events({ from: 1, signal: signal() }).next(),
      };
      let reads = 0;
      const read = () => void calls[route]().then(() => reads++);
      read();
      await pass(100);
      ahead = hanging;
      read();
      await pass(25_000);
      assert.equal(reads, 1);
      behind = reading(enoughWork, shown);
      await pass(15_000);
      assert.equal(reads, 2);
    });
  }
}

test("a token's work is given up exactly when a younger block is final", async (t) => {
  let [first, second]: [Gateway, Gateway] = [hanging, hanging];
  const { client, pass, signal } = simulate(t, { first: (r) => first(r), second: (r) => second(r) });
  let reads = 0;
  const read = () => void client.status({ signal: signal() }).then(() => reads++);
  // The first token comes true, and its wait does not count for the next.
  for (const height of [10, 20]) {
    const work = 10 * height;
    [first, second, reads] = [reading(work, "final", height - 1), hanging, 0];
    read();
    await pass(25_000);
    first = hanging;
    read();
    for (second of [
      reading(work - 9, "final", 0xffffffff, height - 9), // a liar that shares its address
      reading(work - 9, "final", height, height - 9),
      reading(work - 8, "final", height + 5, height),
      reading(work - 7, "anchored", height + 5, height + 1),
    ]) {
      await pass(25_000);
      assert.equal(reads, 1, "it was shown less of the base chain");
    }
    second = reading(Math.max(work - 6, 100), "final", height + 5, height + 1);
    await pass(25_000);
    assert.equal(reads, 2);
  }

  // The second token was false, so the client knows that a gateway lies.
  [first, second] = [reading(300, "final", 25), hanging];
  read();
  await pass(25_000);
  [first, second] = [hanging, reading(250, "final", 25, 21)];
  read();
  await pass(25_000);
  assert.equal(reads, 4);
});

// Each of the liar's tokens has come true by the time that it is tested.
for (const [blocks, work] of [
  [8, 0],
  [0, 8],
] as const) {
  test(`a liar that stays ${blocks} blocks and ${work} of work ahead ends no read and no stream`, async (t) => {
    let [age, reads] = [1, 0];
    const token = () => `${(age + blocks).toString(16).padStart(16, "0")}-${age + work}`;
    const liar = () => new Response("", { headers: { "Quillway-Seen": token() } });
    const honest: Gateway = (request) => reading(age, "final", age)(request);
    const { client, pass, signal } = simulate(t, { liar, honest });
    for (const read of [
      () => client.events({ from: 1, signal: signal() }).next(),
      () => client.status({ signal: signal() }),
    ]) {
      void read().then(() => reads++);
      for (let i = 0; i < 40; i++, age++) await pass(1000);
    }
    assert.equal(reads, 2);
  });
}

// A read gives up the lie that the stream began with, before the stream gets to test it.
test("a liar that lowers its token ends no stream", async (t) => {
  let [age, lie, reads] = [1, 0xffffffff, 0];
  const liar = () => new Response("", { headers: { "Quillway-Seen": `${(lie--).toString(16).padStart(16, "0")}-` } });
  const honest: Gateway = (request) =>
    request.query.has("from") && age < 30 ? new Response("", { status: 503 }) : reading(age, "final")(request);
  const { client, pass, signal } = simulate(t, { liar, honest });
  void client.status({ signal: signal() }).then(() => reads++);
  await pass(1000);
  void client
    .events({ from: 1, signal: signal() })
    .next()
    .then(() => reads++);
  for (; age < 70; age++) await pass(1000);
  assert.equal(reads, 2);
});

// A read gives up the lie before the stream tests it, and the liar then puts in a lower one.
test("a liar that lowers its work holds no stream of a busy client", async (t) => {
  let [age, lie, reads] = [1, 0xffffffff, 0];
  const liar = () => new Response("", { headers: { "Quillway-Seen": `0000000000000001-${(lie--).toString(16)}` } });
  const honest: Gateway = (request) =>
    request.query.has("from") && age < 40 ? refusing("behind", "1")(request) : reading(5, "final", age, age)(request);
  const { client, pass, signal } = simulate(t, { liar, honest });
  const read = () => void client.status({ signal: signal() }).catch(() => undefined);
  read();
  await pass(1000);
  void client
    .events({ from: 1, signal: signal() })
    .next()
    .then(() => reads++);
  for (; age < 70; age++) {
    read();
    await pass(1000);
  }
  assert.equal(reads, 1);
});

test("a stream gets past the false work of a saved id once a younger block is final", async (t) => {
  let honest = reading(5, "final");
  const gateway: Gateway = (request) =>
    request.query.get("last_event_id")?.includes("-9.") ? refusing("behind", "1")(request) : honest(request);
  const { client, pass, signal } = simulate(t, { gateway });
  let reads = 0;
  const events = client.events({ from: 1, after: "0000000000000001-9.2000000", signal: signal() });
  void events.next().then(() => reads++);
  await pass(30_000);
  assert.equal(reads, 0);
  honest = reading(6, "final", 2, 2);
  await pass(15_000);
  assert.equal(reads, 1);
});

// The liar's replies have a token and nothing else, so every call goes on to the honest gateway, and then back to the liar.
for (const lie of ["00000000ffffLIES-", "0000000000000001-ffffLIES"]) {
  for (const step of [0, 1]) {
    test(`a liar that raises ${lie} by ${step} with each reply ends no read and no stream`, async (t) => {
      let [lies, height, reads] = [1000, 1, 0];
      const liar = () => new Response("", { headers: { "Quillway-Seen": lie.replace("LIES", `${(lies += step)}`) } });
      const honest: Gateway = (request) => reading(5, "final", height, height)(request);
      const { client, pass, signal } = simulate(t, { liar, honest });
      for (const read of [
        () => client.events({ from: 1, signal: signal() }).next(),
        () => client.status({ signal: signal() }),
      ]) {
        void read().then(() => reads++);
        for (let i = 0; i < 40; i++, height++) await pass(1000);
      }
      assert.equal(reads, 2);
    });
  }
}

test("a busy client gets past false work in its token", async (t) => {
  let [liar, height]: [Gateway, number] = [(request) => answering("0000000000000001-ffff", "2", request), 1];
  // It serves histories all the while, and each raises the height of the client's token. Blocks become final at once.
  const honest: Gateway = (request) => {
    if (request.headers.get("Quillway-Seen")?.endsWith("-ffff") && !request.query.has("limit"))
      return refusing("behind", "0")(request);
    const headers = { "Quillway-Seen": `${(++height).toString(16).padStart(16, "0")}-5` };
    return Response.json({ chain_id: genesis.chainId, final_height: height, transfers: [] }, { headers });
  };
  const { client, pass, signal } = simulate(t, { liar: (request) => liar(request), honest });
  let reads = 0;
  const read = () =>
    void client.status({ timeoutMs: 900 }).then(
      () => reads++,
      () => undefined,
    );
  read();
  await pass(100);
  liar = refusing("overloaded", "1");
  for (let i = 0; i < 15; i++) {
    void client.history(PrivateKey.dev(1).address, { signal: signal() });
    read();
    await pass(1000);
  }
  assert.ok(reads > 1);
});

for (const [token, place] of [
  ["00000000ffffffff-1", "2000000"],
  [TRUE_TOKEN, "999000000"],
] as const) {
  test(`the event ${token}.${place}, from the future, ends no stream`, async (t) => {
    let liar: Gateway = (request) => ((liar = hanging), answering(token, place, request));
    const { client, pass, signal } = simulate(t, { liar: (request) => liar(request), current });
    const [ids, events] = [[] as string[], client.events({ from: 1, signal: signal() })];
    for (let i = 0; i < 2; i++) void events.next().then(({ value }) => ids.push(value?.id));
    await pass(45_000);
    assert.deepEqual(ids, [`${token}.${place}`, `${TRUE_TOKEN}.2000000`]);
  });
}

test("a stream keeps its place at a gateway that only lacks a newer token", async (t) => {
  let first: Gateway = (request) => answering(TRUE_TOKEN, "2000000", request);
  const { client, heard, pass, signal } = simulate(t, { first: (request) => first(request), current });
  const events = client.events({ from: 1, signal: signal() });
  const opening = events.next();
  await pass(10);
  await opening;
  first = (request) =>
    request.query.has("from")
      ? refusing("overloaded", "1")(request)
      : answering("0000000000000002-1", "3000000", request);
  void events.next();
  await pass(10);
  void client.status({ signal: signal() });
  await pass(20_000);
  const streams = heard.filter(({ host, query }) => host === "current" && query.has("from"));
  assert.ok(streams.length > 0 && streams.every(({ query }) => query.get("last_event_id")?.endsWith(".2000000")));
});

test("a stream keeps its place behind a load balancer", async (t) => {
  let isBehind = false;
  const balancer: Gateway = (request) =>
    (isBehind && request.query.has("from") ? refusing("behind", "1") : current)(request);
  const { client, heard, pass, signal } = simulate(t, { balancer });
  const events = client.events({ from: 1, signal: signal() });
  const opening = events.next();
  await pass(10);
  await opening;
  isBehind = true;
  void events.next();
  await pass(30_000);
  const streams = heard.filter(({ query }) => query.has("from")).slice(1);
  assert.ok(streams.length > 0 && streams.every(({ query }) => query.get("last_event_id")?.endsWith(".2000000")));
});

test("a gateway cannot send the client elsewhere", async (t) => {
  const asked: string[] = [];
  const server = createServer((request, response) => {
    asked.push(request.url!);
    response.writeHead(request.url === "/private" ? 200 : 307, { location: "/private" }).end("{}");
  });
  t.after(() => (server.close(), server.closeAllConnections()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const gateways = new Gateways({ gateways: [url], patienceMs: 600_000 });
  await assert.rejects(gateways.ask(0, { path: "/v1/transfers/batch", body: "{}" }, never), /answered 307/);
  assert.deepEqual(asked, ["/v1/transfers/batch"]);
});

test("a payment that is not made has reached no goal, even one that is misspelt", () => {
  for (const goal of [undefined, null, "", "Final", "pending"])
    for (const status of ["pending", "rejected", undefined]) assert.equal(reached(status, goal as "final"), false);
  assert.equal(reached("confirmed", "Final" as "final"), false);
});

test("a check of a transfer is held to what the client has seen", async () => {
  const tokens: (string | null)[] = [];
  const end = new AbortController();
  const fetch = async (_: unknown, { headers }: RequestInit = {}) => {
    tokens.push(new Headers(headers).get("Quillway-Seen"));
    end.abort();
    return new Response("", { status: 502 });
  };
  const client = new Client({ genesis, gateways: ["http://gateway"], token: TRUE_TOKEN, fetch });
  await assert.rejects(client.check(signed(0, 0), { signal: end.signal }));
  assert.deepEqual(tokens, [TRUE_TOKEN]);
});

test("a base node that cannot answer denies no block", async () => {
  const holds = (error: unknown) =>
    baseNode("http://base", async () => Response.json({ error })).holds("00".repeat(32));
  for (const error of [{ code: -28 }, { code: -32603 }, { code: 503 }, "it is down"])
    await assert.rejects(holds(error));
  for (const error of [{ code: -5 }, { code: -32603, message: "block 00 is not in the main chain" }])
    assert.equal(await holds(error), false);
});

test("a stream ends at a hole that every gateway has given up", async () => {
  const [verdicts, end] = [[true, false, true, true], new AbortController()];
  const fetch = async () => {
    if (verdicts.length === 0) end.abort();
    const hole = { first_height: 1, last_height: 5, lost: verdicts.shift() };
    return Response.json({ code: "unavailable", detail: "it has a hole", retry: true, hole }, { status: 503 });
  };
  const client = new Client({ genesis, gateways: ["http://a", "http://b"], fetch });
  await assert.rejects(client.events({ from: 1, signal: end.signal }).next(), { code: "unavailable" });
  assert.deepEqual([verdicts, end.signal.aborted], [[], false]);
});

test("one gateway's hole ends no stream while another is to be asked later", async () => {
  const [end, hole] = [new AbortController(), { first_height: 1, last_height: 5, lost: true }];
  let refusals = 0;
  const fetch = async (url: unknown) => {
    if (String(url).startsWith("http://restarting")) return refusing("catching_up", "10")(undefined!)!;
    if (++refusals === 3) end.abort();
    return Response.json({ code: "unavailable", detail: "it has a hole", retry: true, hole }, { status: 503 });
  };
  const client = new Client({ genesis, gateways: ["http://restarting", "http://holed"], fetch });
  assert.ok((await client.events({ from: 1, signal: end.signal }).next()).done);
});

test("a stream names the hole that ends first", async () => {
  const gateways = [900, 5, 700].map((last) => `http://ends-${last}`);
  const fetch = async (url: unknown) => {
    const hole = { first_height: 1, last_height: Number(/ends-(\d+)/.exec(String(url))![1]), lost: true };
    return Response.json({ code: "unavailable", detail: "it has a hole", retry: true, hole }, { status: 503 });
  };
  const first = new Client({ genesis, gateways, fetch }).events({ from: 1 }).next();
  await assert.rejects(first, { hole: { first_height: 1, last_height: 5, lost: true } });
});

test("a proof that comes as bytes is read as its hex would be, however the reply is cut", async () => {
  const ask = (body: BodyInit) => {
    const fetch = async (_: unknown, init?: RequestInit) =>
      new Response(body, { headers: { "Content-Type": new Headers(init?.headers).get("Accept")!.split(",")[0]! } });
    return new Gateways({ gateways: ["http://gateway"], patienceMs: 600_000, fetch }).ask(
      0,
      { path: "/?proof=true" },
      never,
    );
  };
  const line = '{"nonce":3,"attached":"proof"}\n';
  const whole = Uint8Array.of(...new TextEncoder().encode(line), 0xff, 0x0a, 0x2c, 0x00);
  for (let cut = 0; cut <= whole.length; cut++) {
    const start = (stream: ReadableStreamDefaultController) => (
      stream.enqueue(whole.slice(0, cut)),
      stream.enqueue(whole.slice(cut)),
      stream.close()
    );
    assert.deepEqual(await ask(new ReadableStream({ start })), { nonce: 3, proof: "ff0a2c00" });
  }
  await assert.rejects(ask('{"attached":"status"}\nab'), /what is attached/);
  await assert.rejects(ask(repeating(line, " ".repeat(1 << 20), 17, " ")), /too large/);
});
