// How many batches of a payout are open at once.

import assert from "node:assert/strict";
import { test } from "node:test";

import { MAX_BATCH } from "../src/api.js";
import type { Outcome } from "../src/outcome.js";
import { pass } from "../src/pass.js";
import type { Posting } from "../src/queue.js";
import type { Route } from "../src/route.js";

async function mostOpen(since: number, status: string): Promise<number> {
  const outcomes = Array<Outcome>(20 * MAX_BATCH).fill({ transfer: { since }, status: "pending" } as Outcome);
  let [posted, answered, most] = [0, 0, 0];
  const post = async ({ transfers }: Posting) => {
    most = Math.max(most, ++posted - answered);
    return { results: transfers.map(() => ({ status })) };
  };
  const [route, { signal }] = [{ post } as unknown as Route, new AbortController()];
  for await (const _ of pass(route, outcomes, { since: 0, misses: 0 }, Infinity, signal)) answered++;
  assert.equal(answered, 20);
  return most;
}

test("a payout's batches overlap, unless they need exact nonces or are not being confirmed", async () => {
  assert.deepEqual(
    [await mostOpen(1, "confirmed"), await mostOpen(0, "confirmed"), await mostOpen(1, "pending")],
    [8, 1, 1],
  );
});
