// On a private network a payer may read neither whole blocks nor other accounts. This is what she does instead.

import type * as api from "./api.js";
import { ProblemError } from "./errors.js";
import { Feed, HoleError } from "./incoming.js";
import type { Outcome } from "./outcome.js";
import type { Prover } from "./prover.js";
import type { Transfer } from "./transfer.js";
import type { Receipt } from "./verifier.js";

/** Takes the place of a block's transfers: what the senders of some outcomes sent in a receipt's block. */
export async function sentInBlock(prover: Prover, receipt: Receipt, outcomes: Outcome[], signal: AbortSignal) {
  const [{ height, blockHash }, sent] = [receipt, [] as Transfer[]];
  for (const address of new Set(outcomes.filter((o) => o.status === "pending").map((o) => o.transfer.from))) {
    const feed = new Feed(prover, { address, wait: "confirmed", incoming: false, sent: true });
    feed.rewind({ height, index: 0 }, height);
    try {
      for await (const receipts of feed.blocks(signal))
        if (receipts[0]!.blockHash === blockHash) sent.push(...receipts.map(({ transfer }) => transfer));
    } catch (error) {
      if (!(error instanceof HoleError)) throw error;
      const hole: api.Problem["hole"] = { first_height: height, last_height: height, lost: error.lost };
      throw new ProblemError({ code: "unavailable", detail: error.message, retry: true, hole });
    }
  }
  return sent;
}
