// Looks through an account's history, on the gateways' word.

import type * as api from "./api.js";
import { ProblemError } from "./errors.js";
import type { Gateways } from "./gateways.js";
import { Transfer } from "./transfer.js";

/** A million entries. */
const MAX_SEARCH_PAGES = 1000;

export interface Search {
  /** The last hole that it went past. */
  skipped?: ProblemError;
  /** The history was too long. */
  gaveUp: boolean;
}

/** Gives `visit` each page of heights and transfers, newest first, until it has found what it wants. */
export async function searchHistory(
  gateways: Gateways,
  account: { path: string; tokenless: boolean },
  signal: AbortSignal,
  visit: (entries: (readonly [number | undefined, Transfer])[]) => boolean,
): Promise<Search> {
  let [toHeight, cursor, skipped] = [Infinity, "", undefined as ProblemError | undefined];
  for (let page = 0; page < MAX_SEARCH_PAGES; page++) {
    const below = skipped ? `&to_height=${toHeight}` : "";
    const path = `${account.path}/transfers?limit=1000&cursor=${encodeURIComponent(cursor)}${below}`;
    const check = (reply: api.History) => ({
      next: reply.next_cursor,
      entries: reply.transfers.map((entry) => [entry.height, Transfer.parse(entry.transfer)] as const),
    });
    const history = await gateways.call({ ...account, path, goal: "search" }, signal, check).catch((error) => {
      const first = error instanceof ProblemError ? error.hole?.first_height : undefined;
      if (!Number.isSafeInteger(first) || first! <= 1 || first! > toHeight) throw error;
      [skipped, toHeight, cursor] = [error, first! - 1, ""];
    });
    if (!history) continue;
    if (visit(history.entries) || !history.next) return { skipped, gaveUp: false };
    cursor = history.next;
  }
  return { skipped, gaveUp: true };
}
