// Ref transfers have no order, so an unfreeze that was given up could be confirmed after a later freeze. Those that have no
// ref of the caller's therefore take numbered turns, whatever their kind and whichever machine signs them. Only the first
// free turn is signed. So a later one takes the very ref of any that is still out, or else comes after it.

import { concat, fromHex, u32 } from "./codec.js";
import { isNotFound } from "./errors.js";
import { allowingStale } from "./gateways.js";
import { parseAddress } from "./keys.js";
import type { Prover } from "./prover.js";
import { hashedRef, isNamed } from "./ref.js";
import type { Transfer, TransferKind } from "./transfer.js";
import { refRequest, winnerOf } from "./use.js";

/** Admissions take none, since they undo nothing. */
export const takesTurn = ({ kind, ref }: { kind?: TransferKind; ref?: string }) =>
  (kind === "freeze" || kind === "unfreeze") && !ref;

/** Orders the transfers for one turn as text: by their claims, and then an unfreeze before a freeze. */
export const rankAt = (since: number, kind?: TransferKind) =>
  [since, Number(kind === "freeze")].map((part) => part.toString(16).padStart(16, "0")).join("");

/**
 * The highest rank of those of some transfers that take turns. The close of a turn names it, since another machine's later one has
 * the same ref, and must go on.
 */
export const highestRank = (transfers: (Transfer | undefined)[]): string | undefined =>
  transfers
    .flatMap((t) =>
      t && takesTurn({ kind: t.kind }) && t.since > 0 && !isNamed(t.ref!) ? [rankAt(t.since, t.kind)] : [],
    )
    .sort()
    .at(-1);

/**
 * An account's first turn, from a number on, that no gateway shows to be taken. The gateway that has just proven the
 * freezer's account is believed that it is free, so that no freeze waits for one that hangs.
 */
export async function freeTurn(prover: Prover, freezer: string, to: string, number: number, signal: AbortSignal) {
  for (const { gateways, genesis } = prover; ; number++) {
    // It has the chain's id, so that a book of an earlier network knows none of these.
    const ref = hashedRef("freeze-ref", concat(fromHex(genesis.chainId), parseAddress(to), u32(number)));
    const request = allowingStale(refRequest(freezer, ref, "search"));
    const isFree = await gateways
      .ask(gateways.preferred % gateways.urls.length, request, signal)
      .then(() => false, isNotFound);
    if (isFree || !(await winnerOf(prover, freezer, ref, "search", signal))) return { number, ref };
  }
}
