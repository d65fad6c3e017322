// Times a client's first proof, in a new Node process and in a new Chromium, on what bench/proofs wrote.
//
//	[RUNS=5] [SLOWDOWNS="1 6"] npm run measure -- FOLDER [ANOTHER_CHECKOUTS_SDK]
//
// The time runs from reading the genesis to the checked receipt, over loopback. Loading the code is left out.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import type { Readable, Writable } from "node:stream";
import { text } from "node:stream/consumers";

import { build } from "esbuild";

import { findChromium } from "./browser.js";
import { here, run, serve } from "./devnet.js";

const RUNS = Number(process.env.RUNS ?? 5);
const SLOWDOWNS = (process.env.SLOWDOWNS ?? "1 6").split(" ").filter(Boolean).map(Number);
const [folder, sdk = here(".")] = process.argv.slice(2).map((path) => resolve(path)) as [string, string?];
const cases = ["first-day", "new", "saved"].filter((name) => existsSync(join(folder, `${name}.json`)));
const read = (name: string) => readFileSync(join(folder, `${name}.json`), "utf8");
const scratch = mkdtempSync(join(tmpdir(), "quillway-measure-"));

/** Has a timer tick as often as it can during the check. Its longest gap is how long a page would freeze. */
const check = `
async function check(q, gateway, id, signerCache) {
  const file = await (await fetch(gateway + "/genesis")).text();
  let [last, longestMs] = [performance.now(), 0];
  const tick = () => ([longestMs, last] = [Math.max(longestMs, performance.now() - last), performance.now()]);
  const [timer, began] = [setInterval(tick, 1), last];
  await new q.Client({ gateways: [gateway], genesis: new q.Genesis(file), signerCache, patienceMs: 600_000 }).receipt(id, { timeoutMs: 600_000 });
  clearInterval(timer);
  tick();
  return JSON.stringify({ ms: last - began, longestMs });
}`;
const page = await build({
  stdin: {
    resolveDir: sdk,
    contents: `import * as q from "./src/index.ts"; ${check}
      const { gateway, id } = Object.fromEntries(new URLSearchParams(location.search));
      await fetch("/", { method: "POST", body: await check(q, gateway, id, q.browserSignerCache?.("measured")) });`,
  },
  bundle: true,
  format: "esm",
  write: false,
  logLevel: "error",
});

const { url, server } = await serve(async (request, response) => {
  const { pathname, searchParams } = new URL(request.url!, url);
  const [, name, route] = pathname.split("/");
  if (request.method === "POST") server.emit("report", await text(request));
  if (route === "genesis") return response.end(read("genesis"));
  if (route) return response.end(searchParams.has("known_signers") === (name === "saved") ? read(name!) : "");
  response.setHeader("Content-Type", name === "page.js" ? "text/javascript" : "text/html");
  response.end(name === "page.js" ? page.outputFiles[0]!.text : '<script type="module" src="/page.js"></script>');
});
const queryOf = (name: string) => ({ gateway: `${url}/${name}`, id: JSON.parse(read(name)).id });

async function inNode(name: string, home: string): Promise<string> {
  const { gateway, id } = queryOf(name);
  const script = `import * as q from "${sdk}/dist/src/index.js"; import * as node from "${sdk}/dist/src/node.js"; ${check}
    console.log(await check(q, "${gateway}", "${id}", node.fileSignerCache?.("${home}/signers"))); process.exit();`;
  return (await run(process.execPath, ["--input-type=module", "-e", script])).stdout;
}

async function inChromium(name: string, home: string, rate: number): Promise<string> {
  const flags = ["--headless", "--disable-background-networking", "--remote-debugging-pipe", `--user-data-dir=${home}`];
  if (process.getuid?.() === 0) flags.push("--no-sandbox");
  const browser = spawn(findChromium()!, flags, { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"] });
  const [commands, replies] = [browser.stdio[3] as Writable, browser.stdio[4] as Readable];
  let [sent, unread] = [0, ""];
  replies.on("data", (chunk) => {
    const messages = (unread + chunk).split("\0");
    unread = messages.pop()!;
    for (const { id, result } of messages.map((message) => JSON.parse(message))) browser.emit(`reply ${id}`, result);
  });
  const call = async (method: string, params: object, sessionId?: string) => {
    commands.write(`${JSON.stringify({ id: ++sent, method, params, sessionId })}\0`);
    return (await once(browser, `reply ${sent}`))[0];
  };
  const { targetId } = await call("Target.createTarget", { url: "about:blank" });
  const { sessionId } = await call("Target.attachToTarget", { targetId, flatten: true });
  await call("Emulation.setCPUThrottlingRate", { rate }, sessionId);
  const reported = once(server, "report");
  await call("Page.navigate", { url: `${url}/?${new URLSearchParams(queryOf(name))}` }, sessionId);
  const [report] = await reported;
  await Promise.all([once(browser, "close"), void call("Browser.close", {})]);
  return report;
}

const places = new Map([["node", inNode]]);
for (const rate of SLOWDOWNS) places.set(`chromium, ${rate}x slower`, (name, home) => inChromium(name, home, rate));
for (const [place, measure] of places) {
  const results = new Map(cases.map((name) => [name, [] as { ms: number; longestMs: number }[]]));
  for (let i = 0; i < RUNS; i++) {
    const home = mkdtempSync(join(scratch, "home-")); // "saved" starts from what "new" left there
    for (const name of cases) results.get(name)!.push(JSON.parse(await measure(name, home)));
  }
  for (const [name, runs] of results) {
    const sorted = (field: "ms" | "longestMs") => runs.map((r) => Math.round(r[field])).sort((a, b) => a - b);
    console.log(JSON.stringify({ place, case: name, ms: sorted("ms"), longest_freeze_ms: sorted("longestMs") }));
  }
}
server.close().closeAllConnections();
rmSync(scratch, { recursive: true, maxRetries: 10 });
