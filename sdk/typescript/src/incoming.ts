// Reading an account's receipts in the chain's order, a bundle at a time.

import type * as api from "./api.js";
import { demand, equal } from "./codec.js";
import { sleep } from "./deadline.js";
import { isRefusal, UnreachableError } from "./gateways.js";
import { parseAddress } from "./keys.js";
import { reached } from "./outcome.js";
import { accountPath, type Prover } from "./prover.js";
import type { Paid, Receipt } from "./verifier.js";

/** A bundle is given as long as this many transfers would take. */
const BUNDLE_TRANSFERS = 8000;

/** A place in the chain: the block at `height`, from its transfer number `index` on. */
export interface Cursor {
  height: number;
  index: number;
}

const compare = (a: Cursor, b: Cursor) => a.height - b.height || a.index - b.index;
export const after = ({ height, index }: Receipt): Cursor => ({ height, index: index + 1 });

export interface Wanted {
  address: string;
  from: Cursor;
  wait: Paid;
  /** Only payments to the account from others. */
  incoming: boolean;
  /** Ends the feed once a gateway has given all that it has up to this height. */
  through?: number;
}

/** Yields the receipts of one block at a time. It throws if the signal aborts, or every gateway refuses. */
export async function* feed(prover: Prover, wanted: Wanted, signal: AbortSignal): AsyncGenerator<Receipt[]> {
  const { gateways } = prover;
  const { address, wait, incoming, through = Infinity } = wanted;
  const [key, count] = [parseAddress(address), gateways.urls.length];
  const isWanted = ({ transfer }: Receipt) => (equal(transfer.fromKey, key) ? !incoming : equal(transfer.toKey, key));
  // How far each gateway says that there is nothing more. That has no proof, so it is held only
  // against the one that said it: a liar cannot make the others skip anything.
  const passed: Cursor[] = [];
  let [proven, gateway, fruitful] = [wanted.from, gateways.preferred % count, performance.now()];
  const position = () => (passed[gateway] && compare(passed[gateway]!, proven) > 0 ? passed[gateway]! : proven);
  const turn = () => ([gateway, fruitful] = [(gateway + 1) % count, performance.now()]);

  /** Returns whether the gateway has more at once. */
  async function* read(): AsyncGenerator<Receipt[], boolean> {
    const from = position();
    const query = `from_height=${from.height}&from_index=${from.index}&incoming=${incoming}&status=${wait}`;
    // It goes without the token, since the cursor keeps it from going back, and a token from the
    // future would leave it only the liar who gave that.
    const request = { path: `${accountPath(address)}/receipts?${query}`, transfers: BUNDLE_TRANSFERS, paying: true };
    const reply = (await gateways.ask(gateway, request, signal)) as api.Bundle;
    for await (const receipts of prover.bundle(reply.bundle, wait, signal)) {
      const [first, last] = [receipts[0]!, receipts.at(-1)!];
      demand(compare(first, position()) >= 0 && receipts.every(isWanted), "it gave a transfer that was not asked for");
      if (!reached(first.status, wait)) return false;
      proven = after(last);
      yield receipts;
      fruitful = performance.now();
    }
    const next = { height: reply.next_height, index: reply.next_index };
    demand(Number.isSafeInteger(next.height) && Number.isSafeInteger(next.index), "it gave no place to go on from");
    passed[gateway] = next;
    return reply.more && compare(position(), from) > 0;
  }

  let [failures, refusals, last]: [number, number, unknown] = [0, 0, "none"];
  while (position().height <= through) {
    if (signal.aborted) throw new UnreachableError(`no gateway gave a good answer in time; the last was ${last}`);
    try {
      const more = yield* read();
      [failures, refusals] = [0, 0];
      if (position().height > through) return;
      if (!more) await sleep(prover.genesis.file.block_interval_ms / 4, signal);
      if (performance.now() - fruitful > gateways.patienceMs) turn(); // it may be cut off, or holding back
    } catch (error) {
      if (!signal.aborted) last = error;
      refusals = isRefusal(error) ? refusals + 1 : 0;
      if (refusals === count) throw error;
      turn();
      if (++failures % count === 0) await gateways.pause(failures / count, signal);
    }
  }
}
