// The folder `once` has the rules by which a wallet pays a ref once. It has no clock, network, store or keys. The Go
// package client/internal/once is the same machine, and both must pass the scripted cases in its testdata.
//
// This file says when a book is whole.

import { settledBy } from "./explain.js";

/** An account as it was proven after a block. */
export interface Checkpoint {
  height: number;
  nonce: number;
  fenced: boolean;
  timeMs: number;
  /** The nonce below which a book may lack transfers. */
  unread: number;
  /** Is kept only for wallets of the last release that share the book. They trust every nonce below it. */
  settled: number;
}

export const ORIGIN: Checkpoint = { height: 0, nonce: 0, fenced: false, timeMs: 0, unread: 0, settled: 0 };

/** One of the account's transfers, proven by its receipt. */
export interface Sent {
  id: string;
  height: number;
  /** Its number among the account's transfers, unless it has a ref. */
  nonce: number;
  hasRef: boolean;
  /** Its memo, if it is a close. */
  close: string;
}

/**
 * The first checkpoint of a book. The opening's nonce is above 0 only on a refounded network. An earlier release's store
 * answers for all nonces below `stored`, so the book need not read those.
 */
export function begin(opening: Checkpoint, stored: number): Checkpoint {
  const nonce = Math.max(opening.nonce, stored);
  return { ...ORIGIN, nonce, fenced: opening.fenced, unread: nonce };
}

/**
 * The checkpoint that follows from a later proof of the account, and how many transfers between the two are missing from
 * `sent`. Only if none is may the result be used. Below 0 means that `from` is false.
 *
 * An id is on the chain at most once, so a gateway cannot make up the count by repeating a receipt. `earlier` says that
 * the network was founded before the ledger had refs, so that wallets of earlier releases may have signed for it.
 */
export function extend(from: Checkpoint, account: Checkpoint, sent: Iterable<Sent>, earlier: boolean) {
  if (account.height < from.height) return { to: from, missing: 0 };
  const [to, seen] = [{ ...account, unread: from.unread, settled: from.settled }, new Set<string>()];
  for (const s of sent) {
    // A book may begin at a nonce whose height it does not know.
    if (s.height <= from.height || (!s.hasRef && s.nonce < from.nonce) || s.height > account.height) continue;
    seen.add(s.id);
    to.settled = Math.max(to.settled, settledBy(s.close, false));
  }
  if (!earlier && from.settled >= from.nonce) {
    to.settled = Math.max(to.settled, to.nonce);
    if (!account.fenced) return { to, missing: 0 }; // it has made no ref transfer, so none of its transfers matters
  }
  return { to, missing: account.nonce - from.nonce - seen.size };
}

/**
 * The first checkpoint on a refounded network, of a book whose newest on the earlier network is `last`. The new network
 * opened with the balances after the block at `lastHeight`. `sent` has the book's transfers above `last`.
 *
 * If the book lacks any transfer up to that block, `unread` says so.
 */
export function carry(last: Checkpoint, sent: Sent[], lastHeight: number, { nonce, fenced }: Checkpoint): Checkpoint {
  const { to, missing } = extend(last, { ...ORIGIN, height: lastHeight, nonce, fenced }, sent, true);
  const isWhole = missing === 0 && !(last.height > lastHeight && last.nonce < nonce);
  const [unread, settled] = isWhole ? [last.unread, to.settled] : [nonce, last.settled];
  return { ...ORIGIN, nonce, fenced, unread: Math.min(unread, nonce), settled: Math.min(settled, nonce) };
}
