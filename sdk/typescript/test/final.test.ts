import assert from "node:assert/strict";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { toHex } from "../src/codec.js";
import { FinalBlock, UnlinkedError } from "../src/final.js";
import { Gateways } from "../src/gateways.js";
import { Genesis, Verifier } from "../src/index.js";
import { leafHash, merkleRoot } from "../src/merkle.js";
import { fileSignerCache } from "../src/node.js";
import type { Header } from "../src/proofs.js";

test("of two clients that save a final block at once, the higher stays", async (t) => {
  const vectors = await readFile(new URL("../../../../client/testdata/vectors.json", import.meta.url), "utf8");
  const [genesis, folder] = [new Genesis(JSON.parse(vectors).genesis), await mkdtemp(join(tmpdir(), "quillway-"))];
  t.after(() => rm(folder, { recursive: true }));
  // The lock is the real one. The bytes stay in memory, so that a slow disk cannot outlast the wait for it.
  let saved: Uint8Array | undefined;
  const signerCache = fileSignerCache(join(folder, "signers"));
  Object.assign(signerCache.final!, { load: async () => saved, save: async (data: Uint8Array) => void (saved = data) });
  const gateways = new Gateways({ gateways: ["http://127.0.0.1:1"] });
  const start = () => new FinalBlock(gateways, genesis, new Verifier(genesis), { signerCache });
  const header = (height: number) => ({ height, hash: new Uint8Array(32), history: new Uint8Array(32) }) as Header;
  await Promise.all([9, 8].map((height) => start().admit(header(height), 0, t.signal)));
  assert.equal(await start().height(), 9);
});

/** A chain is written with a letter for each block, from block 0 on. */
const hashOf = (letter: string) => new Uint8Array(32).fill(letter.charCodeAt(0));
const leavesOf = (chain: string) => [...chain].map((letter) => leafHash(hashOf(letter)));

function pathIn(leaves: Uint8Array[], index: number): Uint8Array[] {
  if (leaves.length === 1) return [];
  const split = 2 ** Math.ceil(Math.log2(leaves.length) - 1);
  const [left, right] = [leaves.slice(0, split), leaves.slice(split)];
  return index < split
    ? [...pathIn(left, index), merkleRoot(right)]
    : [...pathIn(right, index - split), merkleRoot(left)];
}

/** Each chain has a gateway, whose answers a hook may delay or replace. */
async function showing(chains: string[], hook?: (chain: string) => Promise<Response | void>) {
  const vectors = await readFile(new URL("../../../../client/testdata/vectors.json", import.meta.url), "utf8");
  const genesis = new Genesis(JSON.parse(vectors).genesis);
  const fetch = async (url: unknown) => {
    const [, chain, height, to] = /(\w+)\/v1\/blocks\/(\d+)\/path\?to=(\d+)/.exec(String(url))!;
    const path = pathIn(leavesOf(chain!.slice(0, Number(to))), Number(height));
    return (await hook?.(chain!)) ?? Response.json({ path: path.map((hash) => toHex(hash)) });
  };
  const gateways = new Gateways({
    gateways: chains.map((chain) => `http://127.0.0.1:1/${chain}`),
    fetch,
    patienceMs: 600_000,
  });
  const final = new FinalBlock(gateways, genesis, new Verifier(genesis), {});
  return (chain: string, height: number) => {
    const header = { height, hash: hashOf(chain[height]!), history: merkleRoot(leavesOf(chain.slice(0, height))) };
    return final.admit(header as Header, chains.indexOf(chain), new AbortController().signal);
  };
}

const [TRUTH, FORK, SPLICED] = ["abcdefghijklm", "abCDEFGHIJKLM", "abCdefGHIJKLM"];

test("only blocks on one chain with the kept one are final", async () => {
  const admit = await showing([TRUTH, FORK, SPLICED]);
  assert(await admit(TRUTH, 5));
  for (const height of [2, 5, 9]) await assert.rejects(admit(FORK, height), UnlinkedError);
  await assert.rejects(admit(SPLICED, 9), /histories differ/);
  for (const height of [1, 5, 6, 7, 8, 12, 3, 11]) assert(await admit(TRUTH, height));
});

test("of two rivals that are checked at once, one is final", async () => {
  const admit = await showing([TRUTH, FORK], async (chain): Promise<void> => {
    if (chain === FORK) assert(await admit(TRUTH, 3));
  });
  assert(await admit(TRUTH, 1));
  await assert.rejects(admit(FORK, 4), /with block 3, which is final/);
});

test("a gateway with no path proves nothing final, and fails nothing", async () => {
  const problem = { code: "unavailable", detail: "it has a hole", retry: true };
  const admit = await showing([TRUTH], async () => Response.json(problem, { status: 503 }));
  assert.deepEqual([await admit(TRUTH, 1), await admit(TRUTH, 2)], [true, false]);
});
