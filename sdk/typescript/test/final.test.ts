import assert from "node:assert/strict";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { FinalBlock } from "../src/final.js";
import { Gateways } from "../src/gateways.js";
import { Genesis, Verifier } from "../src/index.js";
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
  await Promise.all([9, 8].map((height) => start().raise(header(height))));
  assert.equal(await start().height(), 9);
});
