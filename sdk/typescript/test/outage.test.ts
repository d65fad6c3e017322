import assert from "node:assert/strict";
import { test } from "node:test";

import { Gateways } from "../src/gateways.js";
import type { Prover } from "../src/prover.js";
import { post } from "../src/submit.js";
import type { Transfer } from "../src/transfer.js";

/** Posts once, to gateways of which those named cut-off say so, and returns the URLs that were asked. */
async function posted(urls: string[], misses: number): Promise<string[]> {
  const asked: string[] = [];
  const gateways = new Gateways({
    gateways: urls,
    fetch: async (url) => {
      asked.push(String(url));
      return Response.json({
        results: [{ status: "pending", reason: /cut-off/.test(`${url}`) ? "cut_off" : undefined }],
      });
    },
  });
  await post({ gateways } as Prover, [{ hex: "00" } as Transfer], "confirmed", new AbortController().signal, misses);
  return asked;
}

test("the same bytes go past a gateway that is cut off", async () => {
  const asked = await posted(["http://cut-off", "http://well"], 0);
  assert.deepEqual(
    asked.map((url) => new URL(url).host),
    ["cut-off", "well"],
  );
});

test("waits grow in an outage, up to four times the patience", async () => {
  const timeout = async (misses: number) =>
    new URL((await posted(["http://a"], misses))[0]!).searchParams.get("timeout");
  assert.deepEqual(await Promise.all([1, 2, 9].map(timeout)), ["4000ms", "8000ms", "16000ms"]);
});
