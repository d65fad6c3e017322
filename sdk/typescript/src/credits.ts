// Giving each payment to an account once, and all of them.

import { Audit, CursorError, type Entry, EXCUSED_MS, isCredit, isKnown, knownBefore, type Proven } from "./audit.js";
import { sleep, within } from "./deadline.js";
import { ProblemError } from "./errors.js";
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
  OmissionError,
} from "./incoming.js";
import { reached } from "./outcome.js";
import { BaseNodeError, type Prover } from "./prover.js";
import type { Paid, Receipt } from "./verifier.js";

const IF_REPLACED =
  "earlier blocks have been replaced, so payments that you have credited may be gone, and others may have come. Compare your credits with a statement, and go on from its next";

/**
 * Whether every gateway that answers denies the transfer after which a cursor was given. No balance shows that blocks were replaced, if
 * the new ones have brought as much as the old.
 */
async function followsNoTransfer(prover: Prover, address: string, from: Cursor, signal: AbortSignal): Promise<boolean> {
  if (!isKnown(from) || from.index === 0) return false;
  const { urls, patienceMs: timeoutMs } = prover.gateways;
  const feed = new Feed(prover, { address, wait: "confirmed", incoming: false });
  const place = { height: from.height, index: from.index - 1 };
  let isDenied = false;
  for (const i of urls.keys()) {
    let isDown = false;
    const ask = (limit: AbortSignal) =>
      feed.page((feed.gateway + i) % urls.length, place, 1, limit).catch((error) => {
        isDown = !limit.aborted && !(error instanceof ProblemError);
      });
    const page = await within({ signal, timeoutMs }, ask).catch(() => undefined);
    if (isDown) continue; // it may stay so, and must not turn the check off
    if (!page || compare(page.next, from) < 0 || page.receipts.some((r) => compare(r, place) === 0)) return false;
    isDenied = true;
  }
  return isDenied;
}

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

  for (let isPlaceChecked = false; ;) {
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
        from = { height, index }; // no block before it can have been replaced
        await begin(latest);
        return [];
      });
      if (!isPlaceChecked && (await followsNoTransfer(prover, address, from, signal))) {
        const omission = new OmissionError(`the transfer before the cursor, in block ${from.height}, is missing`);
        omission.message += `. If none has it, ${IF_REPLACED}`;
        throw omission;
      }
      isPlaceChecked = true;
      const due = entries.filter((entry) => isCredit(entry) && compare(entry.next, from) > 0);
      let given = 0;
      for await (const receipt of due.length > 0 ? receiptsOf(due) : []) {
        yield Object.assign(receipt, { next: { ...due[given++]!.next, chain_id } });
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
