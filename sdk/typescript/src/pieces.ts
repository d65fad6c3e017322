// Getting a batch through a proxy that limits the size of a request.

import { MAX_BATCH } from "./api.js";
import { refusedStatus } from "./errors.js";
import { totalWeight } from "./portion.js";
import type { Transfer } from "./transfer.js";

/** How many requests one batch may become. */
export const MAX_PIECES = 32;
/** A firewall refuses a size with 400 or 403, as it does much else. None does so below this weight, which is about 6 kB. */
const LEAST_SUSPECT_WEIGHT = 16;
/** How long a refusal is remembered, since the limit may be lifted, or may never have been one. */
const CEILING_LIFE_MS = 300_000;

/** A request was too large, and the next will be smaller. */
export const SMALLER_NEXT = new Error("it takes no request of that size");

/** The most weight that one request to a gateway may have, as far as refusals have shown. */
export class Ceiling {
  #weight = MAX_BATCH;
  #until = -Infinity;

  get weight(): number {
    return performance.now() > this.#until ? MAX_BATCH : this.#weight;
  }

  /** Lowers the ceiling if a request may have been refused for its size, and says whether that was surely the cause. */
  note(transfers: Transfer[], error: unknown): boolean {
    const [weight, status] = [totalWeight(transfers), refusedStatus(error)];
    const half = Math.floor(weight / 2);
    const isSure = status === 413 && (inPieces(transfers, half).length > 1 || !!transfers[0]!.listing);
    if (isSure || ((status === 400 || status === 403) && weight > LEAST_SUSPECT_WEIGHT))
      [this.#weight, this.#until] = [Math.min(this.weight, half), performance.now() + CEILING_LIFE_MS];
    return isSure;
  }
}

/** Cuts transfers into runs of at most a weight. A run has at least one transfer, and both legs of an exchange or neither. */
export function inPieces(transfers: Transfer[], most: number): Transfer[][] {
  const pieces: Transfer[][] = [];
  let [weight, betweenLegs] = [Infinity, false];
  for (const transfer of transfers) {
    if (weight + transfer.weight > most && !betweenLegs) {
      pieces.push([]);
      weight = 0;
    }
    pieces.at(-1)!.push(transfer);
    weight += transfer.weight;
    betweenLegs = transfer.link !== undefined && !betweenLegs;
  }
  return pieces;
}
