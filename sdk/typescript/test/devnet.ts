// A real devnet for tests.

import { execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer, type RequestListener, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import openapiTS, { astToString } from "openapi-typescript";

import {
  type Account,
  baseNode,
  type Body,
  Client,
  Genesis,
  MemoryStore,
  PrivateKey,
  Transfer,
  reached,
} from "../src/index.js";
import { NEWEST_RULE_VERSION } from "../src/settings.js";

/** The path of a file, from the package's folder. */
export const here = (path: string) => fileURLToPath(new URL(`../../${path}`, import.meta.url));
export const run = promisify(execFile);

/** Long enough for a busy machine; tests wait for conditions, not for this. */
export const PATIENCE_MS = 180_000;
export const OPENING = 100_000_000_000n;

/** Unlike a plain MemoryStore, it passes for one that outlives the process: its wallet takes refs, and checks it. */
export class LastingStore extends MemoryStore {}

export class CheckpointStore extends LastingStore {
  #nonce?: number;
  checkpoint = async () => this.#nonce;
  setCheckpoint = async (nonce: number) => void (this.#nonce = nonce);
}

const SHAPE = "--signers 4 --producers 2 --accounts 1000 --block-interval 250ms --base-interval 1s".split(" ");

/** Pins a test of the wallet that keeps refs only in its store. */
export const BELOW_REFS = ["--rule-version", "3"];

/** It has the newest rules, unless a flag says otherwise. */
export async function startDevnet(...flags: string[]) {
  const dir = mkdtempSync(join(tmpdir(), "quillway-sdk-"));
  const child = spawn(
    here("dist/quillway"),
    ["devnet", "--dir", dir, ...SHAPE, "--rule-version", `${NEWEST_RULE_VERSION}`, ...flags],
    {
      stdio: ["ignore", "ignore", "pipe"],
      env: { ...process.env, HOME: dir, XDG_CACHE_HOME: dir }, // or wallet commands would take it for the user's own
    },
  );
  const exited = once(child, "exit");
  let log = "";
  child.stderr.on("data", (chunk) => (log += chunk));
  process.on("exit", () => child.kill());
  while (!existsSync(join(dir, "devnet.json"))) {
    if ((child.exitCode ?? child.signalCode) !== null) throw new Error(`the devnet did not start: ${log}`);
    await sleep(50);
  }
  const { gateways, base }: { gateways: [string, string]; base: string } = JSON.parse(
    readFileSync(join(dir, "devnet.json"), "utf8"),
  );
  const genesis = new Genesis(readFileSync(join(dir, "genesis.json"), "utf8"));
  return {
    dir,
    gateways,
    base,
    genesis,
    connect: (...urls: string[]) =>
      new Client({ gateways: urls.length ? urls : gateways, genesis, base: baseNode(base), patienceMs: 1000 }),
    sign: (from: PrivateKey, terms: Body) => Transfer.sign(genesis.chainId, from, terms),
    fault: (line: string) => run(here("dist/quillway"), ["fault", "--dir", dir, ...line.split(" ")]),
    async stop() {
      child.kill();
      await exited;
      rmSync(dir, { recursive: true, maxRetries: 10 }); // Chromium's helpers may still be writing
      if (log.includes("a node died")) throw new Error(log);
    },
  };
}
export type Devnet = Awaited<ReturnType<typeof startDevnet>>;

/** Makes a change with the operators' own commands. */
export async function change(devnet: Devnet, what: "settings" | "signers", ...flags: string[]): Promise<void> {
  const command = (...args: string[]) => run(here("dist/quillway"), [what, ...args]);
  const [network, proposal] = [["--dir", devnet.dir], join(devnet.dir, `${randomUUID()}.json`)];
  const { hash } = JSON.parse((await command("propose", ...network, ...flags, "--json", "-o", proposal)).stdout);
  const approvals = [0, 1, 2].map((i) => `${proposal}.${i}`);
  for (const [i, file] of approvals.entries()) {
    await command("approve", proposal, "-c", join(devnet.dir, `signer-${i}/config.toml`), "--hash", hash, "-o", file);
  }
  await command("submit", ...network, proposal, ...approvals);
}

/** An account in a block that comes after all that has happened. */
export async function latest(client: Client, address: string): Promise<Account> {
  const { height } = await client.present({ timeoutMs: PATIENCE_MS });
  for (;;) {
    const account = await client.account(address, { timeoutMs: PATIENCE_MS });
    if (account.height >= height) return account;
  }
}

/** Reads with no token, and outwaits a gateway that a busy machine has left unsure that it is current. */
export async function outwait(url: string): Promise<Response> {
  for (const end = Date.now() + PATIENCE_MS; ; await sleep(100)) {
    const response = await fetch(url);
    if (response.ok || Date.now() > end || (await response.clone().json()).code !== "behind") return response;
  }
}

/** What src/openapi.ts must hold. */
export async function typesOf(gateway: string): Promise<string> {
  const types = astToString(await openapiTS(await (await fetch(`${gateway}/openapi.json`)).text()));
  return `// Made from a gateway's /openapi.json by \`npm run generate\`. Do not edit.\n\n${types}`;
}

export async function serve(listener: RequestListener): Promise<{ url: string; server: Server }> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, server };
}

/** A fetch that has every proof sent inside the JSON, for a test that reads or alters replies. */
export const fetchJSON: typeof fetch = (url, init) => {
  const headers = new Headers(init?.headers);
  headers.delete("Accept");
  return fetch(url, { ...init, headers });
};

/** A wait for "confirmed" that is slow may end in "anchored" or "final", which say no less. */
export const upToConfirmed = (status: string): string => (reached(status) ? "confirmed" : status);
