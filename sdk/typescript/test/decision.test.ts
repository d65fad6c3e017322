// The scripted cases of what a client does next, which the Go client runs too.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { type Goal, type Kind, next } from "../src/decision.js";
import { here } from "./devnet.js";

const script = readFileSync(here("../../client/internal/decision/testdata/cases.txt"), "utf8");
const cases = script.split("\n").filter((line) => line && !line.startsWith("#"));
const GOALS: Goal[] = ["read", "fetch", "search", "absent", "try", "pay"];

test("every scripted case", () => {
  assert.ok(cases.length > 0);
  for (const line of cases) {
    const [, goals, list, overdue, want] = /^(.+): (.+?)( overdue)? => (.+)$/.exec(line)!;
    const words = list!.split(" ");
    const replies = words
      .filter((word) => word !== "-")
      .map((word) => word.split("@"))
      .map(([kind, height = 0]) => ({ kind: kind as Kind, height: Number(height) }));
    for (const goal of goals === "any" ? GOALS : (goals!.split(" ") as Goal[])) {
      const step = next(goal, { gateways: words.length, replies, overdue: !!overdue });
      assert.equal(Object.values(step).join(" "), want, `${goal}, in "${line}"`);
    }
  }
});
