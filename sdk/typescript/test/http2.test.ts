import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { here, PATIENCE_MS, run, startDevnet } from "./devnet.js";

const WALLETS = 60;

// It runs apart, since Node reads the certificates that it trusts only as it starts. It must also end by itself.
const script = (gateway: string, genesis: string) => `
  import { readFileSync } from "node:fs";
  import { Client, Genesis, PrivateKey, reached } from ${JSON.stringify(here("dist/src/index.js"))};
  import { sharedFetch } from ${JSON.stringify(here("dist/src/http2.js"))};
  globalThis.fetch = () => { throw new Error("it fell back to HTTP/1.1") };
  const client = new Client({ gateways: ["${gateway}"], genesis: new Genesis(readFileSync(${JSON.stringify(genesis)}, "utf8")) });
  const to = PrivateKey.dev(99).address;
  const paid = await Promise.all(Array.from({ length: ${WALLETS} }, (_, i) => client.wallet(PrivateKey.dev(i)).send({ to, amount: 1n })));
  let heard = 0;
  for await (const event of client.events({ accounts: [to], from: 1 })) if (event.name === "transfer" && ++heard === ${WALLETS}) break;
  const most = Array.from({ length: 1000 }, (_, i) => PrivateKey.dev(i).address);
  const followed = client.events({ accounts: most, signal: AbortSignal.timeout(${PATIENCE_MS / 2}) });
  if ((await followed.next()).done) throw new Error("a stream of 1,000 accounts gave no event");
  await followed.return();
  const metrics = await (await sharedFetch("${gateway}/metrics")).text();
  console.log(paid.filter((outcome) => reached(outcome.status)).length, metrics.match(/^quillway_gateway_connections (.*)/m)[1]);
`;

test(
  "over TLS, many waits and a stream share a connection, and a stream follows 1,000 accounts",
  { timeout: PATIENCE_MS },
  async (t) => {
    const devnet = await startDevnet("--tls");
    t.after(() => devnet.stop());
    const code = script(devnet.gateways[0], join(devnet.dir, "genesis.json"));
    const { stdout } = await run(process.execPath, ["--input-type=module", "-e", code], {
      env: { ...process.env, NODE_EXTRA_CA_CERTS: join(devnet.dir, "tls.crt") },
    });
    const [confirmed, connections] = stdout.trim().split(" ").map(Number);
    assert.equal(confirmed, WALLETS);
    assert.ok(connections! < 5, `${connections} connections, with the devnet's own`);
  },
);

// It prints how much the server may send before it must wait for the client.
const windowScript = (dir: string) => `
  import { once } from "node:events";
  import { readFileSync } from "node:fs";
  import { createSecureServer } from "node:http2";
  import { sharedFetch } from ${JSON.stringify(here("dist/src/http2.js"))};
  const [cert, key] = ${JSON.stringify(["tls.crt", "tls.key"].map((name) => join(dir, "gateway-0", name)))}.map((path) => readFileSync(path));
  const server = createSecureServer({ cert, key }, ({ stream: { session } }, response) =>
    response.end(String(Math.min(session.remoteSettings.initialWindowSize, session.state.remoteWindowSize))));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const ask = async () => (await sharedFetch("https://127.0.0.1:" + server.address().port)).text();
  await ask(); // the client's settings are there by the second request
  console.log(await ask());
  process.exit();
`;

test("a far gateway can send a whole bundle in one round trip", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet("--tls"); // for its certificate
  t.after(() => devnet.stop());
  const { stdout } = await run(process.execPath, ["--input-type=module", "-e", windowScript(devnet.dir)], {
    env: { ...process.env, NODE_EXTRA_CA_CERTS: join(devnet.dir, "tls.crt") },
  });
  assert.ok(Number(stdout) > 3e6, stdout);
});

// The relay forgets its first connection, as a NAT may. The post is more than the kernel's buffers take.
const silenceScript = (dir: string, underAStream = false) => `
  import { once } from "node:events";
  import { readFileSync } from "node:fs";
  import { createSecureServer } from "node:http2";
  import { connect, createServer } from "node:net";
  import { setTimeout as sleep } from "node:timers/promises";
  import { sharedFetch } from ${JSON.stringify(here("dist/src/http2.js"))};
  const [cert, key] = ${JSON.stringify(["tls.crt", "tls.key"].map((name) => join(dir, "gateway-0", name)))}.map((path) => readFileSync(path));
  const server = createSecureServer({ cert, key, settings: { initialWindowSize: 1 << 30 } }, ({ url }, response) => url === "/" ? response.end("ok") : response.write("."));
  server.on("session", (session) => session.setLocalWindowSize(1 << 30));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const relayed = [];
  const relay = createServer((near) => {
    const far = connect(server.address().port, "127.0.0.1");
    for (const socket of [near, far]) socket.on("error", () => {});
    near.pipe(far).pipe(near);
    relayed.push(near);
  });
  await once(relay.listen(0, "127.0.0.1"), "listening");
  const ask = async (init) => (await sharedFetch("https://127.0.0.1:" + relay.address().port, init)).text();
  const answer = async () => {
    for (const until = Date.now() + ${PATIENCE_MS / 3}; Date.now() < until; await sleep(100)) {
      try { return await ask({ signal: AbortSignal.timeout(1000) }) } catch {}
    }
  };
  await answer();
  await answer(); // the server's settings are there by the second request
  const silence = new AbortController();
  if (${underAStream}) await sharedFetch("https://127.0.0.1:" + relay.address().port + "/stream", { signal: silence.signal });
  for (const near of relayed) near.unpipe().pause();
  if (${underAStream}) {
    silence.abort(new DOMException("time is up", "TimeoutError"));
    await once(relayed[0].on("data", () => {}).resume(), "close"); // with no further request to show the silence
  } else await ask({ method: "POST", body: "x".repeat(64 << 20), signal: AbortSignal.timeout(1000) }).catch(() => {});
  console.log(await answer());
  process.exit();
`;

test(
  "a connection that dies in silence under a large post or a stream is replaced",
  { timeout: PATIENCE_MS },
  async (t) => {
    const devnet = await startDevnet("--tls"); // for its certificate
    t.after(() => devnet.stop());
    const env = { ...process.env, NODE_EXTRA_CA_CERTS: join(devnet.dir, "tls.crt") };
    const tries = [false, true].map((underAStream) =>
      run(process.execPath, ["--input-type=module", "-e", silenceScript(devnet.dir, underAStream)], { env }),
    );
    for (const { stdout } of await Promise.all(tries)) assert.equal(stdout.trim(), "ok");
  },
);
