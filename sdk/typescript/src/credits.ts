// Giving each payment to an account once, and all of them.

import { Audit, CursorError, type Entry, EXCUSED_MS, knownBefore, type Proven } from "./audit.js";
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

  for (;;) {
    const latest = (await prover.account(address, true, signal)) as Proven;
    if (latest.proof && audit.at.height === 0) audit.at = knownBefore(prover, from, latest);
    while (latest.proof && compare(audit.at, latest.next) < 0) {
      const { entries, hole } = await audit.next(latest, signal).catch((error) => {
        if (!(error instanceof CursorError || error instanceof EarlyHoleError)) throw error;
        // A cursor is wrong if it was worked back past an omission, which has now been mended.
        audit.at = error instanceof CursorError ? { height: audit.at.height, index: audit.at.index } : from;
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
      audit.at = from; // the hole hides only the balance at the cursor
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
