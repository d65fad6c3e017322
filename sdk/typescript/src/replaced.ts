// If most signers come back with old disks, new blocks may take the place of some that `incoming` has read. No balance shows that,
// if the new ones have brought as much as the old.

import { CursorError, isKnown } from "./audit.js";
import { equal, toHex } from "./codec.js";
import { within } from "./deadline.js";
import { ProblemError } from "./errors.js";
import { compare, type Cursor, Feed, OmissionError } from "./incoming.js";
import { parseAddress } from "./keys.js";
import { mustStop } from "./lineage.js";
import type { Prover } from "./prover.js";

export const IF_REPLACED =
  "earlier blocks have been replaced, so payments that you have credited may be gone, and others may have come. Compare your credits with a statement, and go on from its next";

/**
 * For a cursor that names no block: whether every gateway denies the transfer after which that was given. While some are down, the
 * others may all be liars, and must prove it.
 */
async function followsNoTransfer(prover: Prover, address: string, from: Cursor, signal: AbortSignal): Promise<boolean> {
  const { urls, patienceMs: timeoutMs } = prover.gateways;
  const feed = new Feed(prover, { address, wait: "confirmed", incoming: false });
  const place = { height: from.height, index: from.index - 1 };
  let denials = 0;
  for (const i of urls.keys()) {
    let isDown = false;
    const ask = (limit: AbortSignal) =>
      feed.page((feed.gateway + i) % urls.length, place, 1, limit).catch((error) => {
        isDown = !limit.aborted && !(error instanceof ProblemError);
      });
    const page = await within({ signal, timeoutMs }, ask).catch(() => undefined);
    if (isDown) continue; // it may stay so, and must not turn the check off
    if (!page || compare(page.next, from) < 0 || page.receipts.some((r) => compare(r, place) === 0)) return false;
    denials++;
  }
  return (
    denials === urls.length || (denials > 0 && provesNoTransferAt(prover, address, place, signal).catch(() => false))
  );
}

async function provesNoTransferAt(prover: Prover, address: string, { height, index }: Cursor, signal: AbortSignal) {
  const header = await prover.header(height, signal);
  if (header.count <= index) return true;
  const { fromKey, toKey } = (await prover.blockTransfers(header, signal))[index]!;
  return ![fromKey, toKey].some((key) => equal(key, parseAddress(address)));
}

export class ReplacementWatch {
  /** The caller's cursor, by now. */
  last: Cursor;
  readonly #prover: Prover;
  readonly #address: string;
  /** When the chain was last seen to have grown. */
  #advancedAt = -Infinity;

  constructor(prover: Prover, address: string, from: Cursor) {
    [this.#prover, this.#address, this.last] = [prover, address, from];
  }

  /** Is called whenever the chain has grown. Blocks can be replaced only while it stands still, so it asks nothing while they flow. */
  async check(signal: AbortSignal): Promise<void> {
    const { urls, patienceMs } = this.#prover.gateways;
    if (this.last.index > 0 && performance.now() - this.#advancedAt > patienceMs) {
      const timeoutMs = (2 * urls.length + 1) * patienceMs;
      const failure = await within({ signal, timeoutMs }, (limit) => this.#look(limit)).catch((error) => {
        if (mustStop(error)) throw error;
      });
      if (failure) throw failure;
    }
    this.#advancedAt = performance.now();
  }

  async #look(signal: AbortSignal): Promise<Error | undefined> {
    const { height, block } = this.last;
    if (block) {
      if (toHex((await this.#prover.header(height, signal)).hash) === block) return undefined;
      const message = `block ${height} is not the one that the cursor followed: ${IF_REPLACED}`;
      return Object.assign(new CursorError(), { message });
    }
    if (this.#advancedAt > -Infinity || !isKnown(this.last)) return undefined;
    if (!(await followsNoTransfer(this.#prover, this.#address, this.last, signal))) return undefined;
    const omission = new OmissionError(`the transfer before the cursor, in block ${height}, is missing`);
    omission.message += `. If none has it, ${IF_REPLACED}`;
    return omission;
  }
}
