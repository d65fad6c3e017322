// Giving each payment to an account once, and all of them.

import { Audit, CursorError, type Entry, EXCUSED_MS, isKnown, knownBefore, type Proven } from "./audit.js";
import { sleep } from "./deadline.js";
import { compare, type Cursor, EarlyHoleError, Feed } from "./incoming.js";
import type { Prover } from "./prover.js";
import type { Paid, Receipt } from "./verifier.js";

/** An audit finds the payments once they are confirmed. If they must have a higher status, a feed fetches them again. */
export async function* credits(prover: Prover, address: string, from: Cursor, wait: Paid, signal: AbortSignal) {
  const [{ gateways, genesis }, count] = [prover, prover.gateways.urls.length];
  const audit = new Audit(prover, address, from.height, wait === "confirmed");
  const settling = new Feed(prover, { address, wait, incoming: true });
  let [probed, probedAt, creditedAt] = [0, performance.now(), performance.now()];

  async function* receiptsOf(due: Entry[]): AsyncGenerator<Receipt> {
    if (wait === "confirmed") return yield* due.map((entry) => entry.receipt!);
    settling.expect(due.map((entry) => entry.next));
    for await (const receipts of settling.blocks(signal)) yield* receipts;
  }

  const begin = async (latest: Proven) => {
    audit.at = await knownBefore(prover, address, from, latest, { patient: true, signal });
  };
  /** The hole hides only the balance at the cursor. */
  const passEarlyHole = (latest: Proven) => {
    audit.at = from;
    const doubt = `nothing proves that no payment is left out from there to block ${latest.height}`;
    gateways.report(audit.gateway, new Error(`a hole hides the balance at block ${from.height}, so ${doubt}`));
  };

  for (;;) {
    const latest = await prover.accountIfKnown(address, signal);
    if (latest && audit.at.height === 0) await begin(latest);
    while (latest && compare(audit.at, latest.next) < 0) {
      const { entries, hole } = await audit.next(latest, signal).catch(async (error) => {
        if (error instanceof EarlyHoleError) passEarlyHole(latest);
        else if (error instanceof CursorError && isKnown(from)) {
          // It was worked back past an omission, or mistyped.
          from = { height: audit.at.height, index: audit.at.index };
          audit.wantedFrom = from.height;
          await begin(latest);
        } else throw error;
        return { entries: [], hole: undefined };
      });
      const due = entries.filter(({ movement, next }) => movement.kind === "received" && compare(next, from) > 0);
      let given = 0;
      for await (const receipt of due.length > 0 ? receiptsOf(due) : []) {
        yield Object.assign(receipt, { next: due[given++]!.next });
        creditedAt = performance.now();
      }
      if (!hole) continue;
      if (compare(audit.at, from) >= 0 || hole.firstHeight > from.height) throw hole;
      passEarlyHole(latest);
    }
    // Now and then it probes each gateway in turn, since the one that proves the balances could keep to an old one.
    const [sinceProbe, isQuiet] = [performance.now() - probedAt, performance.now() - creditedAt > gateways.patienceMs];
    if (count > 1 && sinceProbe > (isQuiet ? gateways.patienceMs : EXCUSED_MS)) {
      probed = (probed + 1) % count;
      await audit.probe(probed, signal);
      probedAt = performance.now();
    } else await sleep(genesis.file.block_interval_ms / 4, signal);
  }
}
