// Times `send` and `sendAll` on a devnet with 250 ms blocks, below rule version 4 and under it.
//
//	npm run build:program && npm run build && node dist/test/time.js [ROWS...]

import { join } from "node:path";

import { Client, PrivateKey, reached, type Store } from "../src/index.js";
import { FileStore } from "../src/node.js";
import { startDevnet } from "./devnet.js";

const sizes = process.argv.length > 2 ? process.argv.slice(2).map(Number) : [1, 100, 10_000];

for (const version of ["3", "4"]) {
  const devnet = await startDevnet("--rule-version", version, "--producers", "1");
  for (const [account, size] of sizes.entries()) {
    const path = join(devnet.dir, `${account}.jsonl`);
    const rows = (run: string) =>
      Array.from({ length: size }, (_, i) => ({ ref: `${run} ${i}`, to: PrivateKey.dev(99).address, amount: 1n }));
    /** With a new client, so that nothing is remembered but the store. */
    async function time(what: string, store: Store | undefined, ...runs: string[]) {
      const wallet = new Client({ gateways: devnet.gateways, genesis: devnet.genesis }).wallet(
        PrivateKey.dev(account),
        store,
      );
      const [batches, began, cpu] = [runs.map(rows), performance.now(), process.cpuUsage()];
      const outcomes = (
        await Promise.all(batches.map((batch) => wallet.sendAll(batch, { timeoutMs: 600_000 })))
      ).flat();
      if (!outcomes.every(({ status }) => reached(status))) throw new Error("not all were paid");
      const { user, system } = process.cpuUsage(cpu);
      console.log(
        `version ${version}, ${size} rows, ${what}: ${Math.round(performance.now() - began)} ms, ${Math.round((user + system) / 1000)} ms of processor`,
      );
    }
    const store = await FileStore.open(path);
    await time("new", store, "a");
    await time("again", store, "a");
    if (version === "4") await time("again with no store", undefined, "a");
    if (size === 1) await time("two calls that overlap", store, "b", "c");
    await store.close();
  }
  await devnet.stop();
}
