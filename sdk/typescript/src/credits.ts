// Giving each payment to an account once, and all of them.

import { Audit, CursorError, type Entry, EXCUSED_MS, isCredit, isKnown, knownBefore, type Proven } from "./audit.js";
import { sleep } from "./deadline.js";
import { UnlinkedError } from "./final.js";
import {
  BUNDLE_TRANSFERS,
  checkStart,
  compare,
  type Cursor,
  farther,
  Feed,
  HoleError,
  isBeginning,
} from "./incoming.js";
import { reached } from "./outcome.js";
import { BaseNodeError, type Prover } from "./prover.js";
import { IF_REPLACED, ReplacementWatch } from "./replaced.js";
import type { Paid, Receipt } from "./verifier.js";

/** An audit finds the payments once they are confirmed. If they must have a higher status than they had, a feed fetches them again. */
export async function* credits(prover: Prover, address: string, from: Cursor, wait: Paid, signal: AbortSignal) {
  const [{ gateways, cadence }, count] = [prover, prover.gateways.urls.length];
  const chain_id = prover.genesis.chainId;
  checkStart(from, chain_id);
  const audit = new Audit(prover, address, from.gap?.height ?? from.height, wait);
  const settling = new Feed(prover, { address, wait, incoming: true });
  let [probed, probedAt, creditedAt] = [0, performance.now(), performance.now()];

  /** Ends at the first payment whose receipt is lacking, or is not borne out by the base chain. */
  async function* stocked(due: Entry[]): AsyncGenerator<Receipt[]> {
    try {
      for (let at = 0, blocks; (blocks = audit.stock.take(due.slice(at, at + BUNDLE_TRANSFERS))).length > 0;)
        for await (const receipts of prover.settle(blocks, gateways.preferred, signal)) {
          if (!reached(receipts[0]!.status, wait)) return;
          at += receipts.length;
          yield receipts;
        }
    } catch (error) {
      if (!(error instanceof BaseNodeError || error instanceof UnlinkedError)) throw error; // the feed reports a failure that lasts
    }
  }

  async function* receiptsOf(due: Entry[]): AsyncGenerator<Receipt> {
    if (wait === "confirmed") return yield* due.map((entry) => entry.receipt!);
    let given = 0;
    for await (const receipts of stocked(due)) {
      given += receipts.length;
      yield* receipts;
    }
    settling.expect(due.slice(given).map((entry) => entry.next));
    for await (const receipts of settling.blocks(signal)) yield* receipts;
  }

  const begin = async (latest: Proven) => {
    audit.at = await knownBefore(prover, address, from, latest, { patient: true, signal });
  };

  for (const watch = new ReplacementWatch(prover, address, from); ;) {
    const latest = await prover.accountIfKnown(address, signal);
    if (latest && audit.at.height === 0) await begin(latest);
    while (latest && compare(audit.at, latest.next) < 0) {
      const entries = await audit.next(latest, signal).catch(async (error) => {
        const { height, index } = farther(from, audit.at);
        if (error instanceof HoleError) {
          const gap = { height: latest.height + 1, balance: String(latest.balance), nonce: latest.nonce };
          error.next = { height, index, gap, chain_id };
        }
        if (!(error instanceof CursorError)) throw error;
        if (!isKnown(from) || !isBeginning(audit.at))
          throw new CursorError(`, in block ${height}. Unless it was mistyped, ${IF_REPLACED}`);
        from = watch.last = { height, index }; // no block before it can have been replaced
        await begin(latest);
        return [];
      });
      await watch.check(signal);
      const due = entries.filter((entry) => isCredit(entry) && compare(entry.next, from) > 0);
      let given = 0;
      for await (const receipt of due.length > 0 ? receiptsOf(due) : []) {
        const next = { ...due[given++]!.next, block: receipt.blockHash, chain_id };
        watch.last = { ...next };
        yield Object.assign(receipt, { next });
        creditedAt = performance.now();
      }
      // What lies before the cursor is not read twice.
      while (audit.waypoints[0] && compare(audit.waypoints[0], from) <= 0) audit.at = audit.waypoints.shift()!;
    }
    audit.stock.room = 0; // later payments are new
    audit.stock.receipts.clear();
    // Now and then it probes each gateway in turn, since the one that proves the balances could keep to an old one.
    const [sinceProbe, isQuiet] = [performance.now() - probedAt, performance.now() - creditedAt > gateways.patienceMs];
    if (count > 1 && sinceProbe > (isQuiet ? gateways.patienceMs : EXCUSED_MS)) {
      probed = (probed + 1) % count;
      await audit.probe(probed, signal);
      probedAt = performance.now();
    } else await sleep(cadence.pauseMs, signal);
  }
}
