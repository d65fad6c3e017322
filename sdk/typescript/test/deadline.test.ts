import assert from "node:assert/strict";
import { test } from "node:test";

import { type Client, PrivateKey } from "../src/index.js";
import { hanging, signed, simulate } from "./simulated.js";

const briefly = { timeoutMs: 3000 };
const calls: Record<string, (client: Client) => Promise<unknown>> = {
  reads: (client) => client.history(PrivateKey.dev(9).address, briefly),
  posts: (client) => client.submit([signed(0, 0)], briefly),
};

for (const [name, call] of Object.entries(calls))
  for (const everyMs of [4000, 1000])
    test(`${name} with short deadlines, ${everyMs} ms apart, get past a gateway that hangs`, async (t) => {
      const { client, heard, pass } = simulate(t, { hung: hanging, other: () => Response.json({ transfers: [] }) });
      for (let i = 0; i < 12; i++) {
        call(client).catch(() => {});
        await pass(everyMs);
      }
      await pass(briefly.timeoutMs);
      assert.ok(heard.some(({ host }) => host === "other"));
    });
