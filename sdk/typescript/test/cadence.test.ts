import assert from "node:assert/strict";
import { test } from "node:test";

import { Cadence } from "../src/cadence.js";

test("polling follows a change of the interval", () => {
  const cadence = new Cadence(2000);
  const pauseAt = (now: number, height: number, epoch: number) => (cadence.note(height, epoch, now), cadence.pauseMs);
  assert.deepEqual([pauseAt(0, 1, 0), pauseAt(1000, 9, 0), pauseAt(2000, 10, 1)], [500, 500, 500]);
  assert.deepEqual([pauseAt(2500, 15, 1), pauseAt(3500, 14, 1)], [25, 25]);
  assert.deepEqual([pauseAt(99_000, 16, 2), pauseAt(99_000, 1000, 2)], [1250, 12.5]);
});
