import assert from "node:assert/strict";
import { test } from "node:test";

import { eachResult, signed, simulate } from "./simulated.js";

test("the same bytes go past a gateway that is cut off", async (t) => {
  const { submit, pass, heard } = simulate(t, {
    "cut-off": eachResult({ status: "pending", reason: "cut_off" }),
    well: eachResult({ status: "pending" }),
  });
  const transfer = signed(0, 0);
  submit(transfer);
  await pass(0);
  assert.deepEqual(
    heard.map(({ host, transfers }) => [host, transfers[0]!.hex]),
    ["cut-off", "well"].map((host) => [host, transfer.hex]),
  );
});

test("waits grow in an outage, up to four times the patience", async (t) => {
  const { submit, pass, heard } = simulate(t, { a: eachResult({ status: "pending" }) });
  submit(signed(0, 0));
  await pass(15_000);
  assert.deepEqual(
    [1, 2, 9].map((misses) => heard[misses]!.query.get("timeout")),
    ["4000ms", "8000ms", "16000ms"],
  );
});
