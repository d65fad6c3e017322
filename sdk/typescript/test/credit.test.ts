// A gateway that cannot keep up lowers a connection's limit on streams. This one does so when the test says.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createSecureServer, type ServerHttp2Session, type ServerHttp2Stream } from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";

import { sharedFetch } from "../src/http2.js";

const [CREDIT, POSTS] = [8, 40];
const upTo = (n: number) => Array.from({ length: n }, (_, i) => i);

test("posts beyond the credit wait in order on one connection, and reads pass them", { timeout: 30_000 }, async (t) => {
  // A shared key spares the test a certificate.
  const [psk, secured] = [Buffer.alloc(32, 1), { ciphers: "PSK+HIGH", maxVersion: "TLSv1.2" } as const];
  const { connect } = tls;
  t.mock.method(tls, "connect", (options: tls.ConnectionOptions) =>
    connect({
      ...options,
      ...secured,
      pskCallback: () => ({ psk, identity: "" }),
      checkServerIdentity: () => undefined,
    }),
  );
  const server = createSecureServer({ ...secured, pskCallback: () => psk, settings: { maxConcurrentStreams: 500 } });
  const [sessions, held] = [[] as ServerHttp2Session[], new Map<number, ServerHttp2Stream>()];
  server.on("session", (session) => sessions.push(session));
  server.on("stream", (stream, headers) => {
    if (headers[":method"] === "POST") held.set(Number(headers[":path"]!.slice(1)), stream.resume());
    else stream.end(String(sessions.indexOf(stream.session as ServerHttp2Session)));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => {
    for (const session of sessions) session.destroy();
    server.close();
  });
  const url = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;

  const read = async () => Number(await (await sharedFetch(url)).text()); // gives the connection that it took
  const allow = (maxConcurrentStreams: number) =>
    new Promise((known) => sessions[0]!.settings({ maxConcurrentStreams }, known));
  /** Two round trips, after which all that the client was allowed to send has arrived. */
  const arrived = async () => {
    for (const _ of upTo(2)) await new Promise((answered) => sessions[0]!.ping(answered));
    return [...held.keys()];
  };

  assert.equal(await read(), 0);
  await allow(CREDIT);
  const aborts = upTo(POSTS).map(() => new AbortController());
  const replies = aborts.map(({ signal }, i) =>
    sharedFetch(`${url}/${i}`, { method: "POST", body: "{}", signal }).then(
      (reply) => reply.text(),
      (error) => error.name,
    ),
  );
  assert.deepEqual(await arrived(), upTo(CREDIT));
  assert.equal(sessions.length, 1, "more connections get no more credit");
  assert.equal(await read(), 1, "a read does not queue behind the posts");

  const givenUp = CREDIT + 1;
  aborts[givenUp]!.abort();
  assert.equal(await replies[givenUp], "AbortError");
  const wanted = upTo(POSTS).filter((i) => i !== givenUp);
  for (const i of [0, 1]) held.get(i)!.end("done");
  await Promise.all(replies.slice(0, 2));
  assert.deepEqual(await arrived(), wanted.slice(0, CREDIT + 2), "each answer lets the oldest go");

  await allow(500);
  while (held.size < wanted.length) await sleep(1);
  assert.deepEqual(await arrived(), wanted);
  for (const i of wanted.slice(2)) held.get(i)!.end("done");
  assert.deepEqual(
    await Promise.all(wanted.map((i) => replies[i])),
    wanted.map(() => "done"),
  );
});
