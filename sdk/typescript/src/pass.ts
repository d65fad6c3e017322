// Sending each of a call's pending transfers once, in batches.

import { MAX_BATCH } from "./api.js";
import { Watchdog } from "./deadline.js";
import { type Outcome, pendingOf, reached } from "./outcome.js";
import { leading } from "./portion.js";
import { isOverloaded, type Posting } from "./queue.js";
import type { Route } from "./route.js";

/** Half of what a gateway holds for one sender. */
const MAX_BATCHES_AT_ONCE = 8;

/**
 * Yields each batch with its answer, oldest first. Transfers with exact nonces go a batch at a time, since later ones would only
 * wait. Any others may be confirmed in any order, so their batches overlap. A pass begins with one, and allows one more for each
 * that is confirmed in good time, so it fills neither a slow link nor a gateway whose blocks are full.
 */
export async function* pass(
  route: Route,
  unsent: Outcome[],
  terms: Pick<Posting, "since" | "misses" | "prices">,
  patienceMs: number,
  signal: AbortSignal,
) {
  const widest = unsent.some(({ transfer }) => transfer.since === 0) ? 1 : MAX_BATCHES_AT_ONCE;
  const watchdog = new Watchdog(signal, Infinity);
  const post = async (outcomes: Outcome[]) => {
    const [began, transfers] = [performance.now(), outcomes.map((o) => o.transfer)];
    const answer = await route.post({ ...terms, transfers, wait: true }, watchdog.signal);
    return { outcomes, answer, tookMs: performance.now() - began };
  };
  const open: ReturnType<typeof post>[] = [];
  try {
    for (let width = 1; ;) {
      for (unsent = pendingOf(unsent); unsent.length > 0 && open.length < width;) {
        open.push(
          post(
            unsent.splice(
              0,
              leading(
                unsent.slice(0, MAX_BATCH).map((o) => o.transfer),
                MAX_BATCH,
              ).length,
            ),
          ),
        );
        open.at(-1)!.catch(() => undefined); // it is awaited in its turn, unless the pass has ended
      }
      if (open.length === 0) return;
      const { outcomes, answer, tookMs } = await open.shift()!;
      const { results } = answer;
      // After a refusal the rest would only be refused too, or wait for those that were.
      unsent = results.some(isOverloaded) ? [] : outcomes.slice(results.length).concat(unsent);
      const isQuick = tookMs < patienceMs && results.every(({ status }) => reached(status));
      width = isQuick ? Math.min(width + 1, widest) : Math.max(width >> 1, 1);
      yield { batch: outcomes.slice(0, results.length), unsent, answer };
    }
  } finally {
    watchdog.close();
  }
}
