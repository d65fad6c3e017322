// Ending payments by closing their refs.

import { demand } from "../codec.js";
import { lookUp } from "../lookup.js";
import { ORIGIN } from "../once/book.js";
import { addTo, type Outcome, pendingOf, reached } from "../outcome.js";
import type { LastProven } from "../payer.js";
import { isNamed, namedRef } from "../ref.js";
import { withholdIfFenced } from "../rejection.js";
import { checkpointOf, claimOf } from "../span.js";
import { isFencedOff, type Transfer } from "../transfer.js";
import type { Engine } from "./engine.js";
import { hasTransfer } from "./oldstore.js";
import { OpenOrder } from "./orders.js";
import { carryOut, type RefOutcome } from "./send.js";

export const CLOSE_REASONS = ["cancelled", "expired", "insufficient_funds", "refused"] as const;
/** Why a ref is closed. It is the memo of the close, and the `reason` of every order that the close rejects. */
export type CloseReason = (typeof CLOSE_REASONS)[number];

function closing(order: OpenOrder, memo: string): OpenOrder {
  order.state.cancel(memo);
  return order;
}

export const closeRefs = (
  engine: Engine,
  reason: CloseReason,
  refs: string[],
  signal: AbortSignal,
): Promise<RefOutcome[]> =>
  carryOut(engine, () => refs.map((ref) => closing(engine.orders.create(ref), reason)), signal);

/** Returns once a close with this memo, and a ref of no payment's, is confirmed. */
export async function closeUnnamed(engine: Engine, memo: string, signal: AbortSignal): Promise<void> {
  const [outcome] = await carryOut(engine, () => [closing(engine.orders.create(), memo)], signal);
  if (outcome!.status === "pending") throw new Error(`a close is still pending (${outcome!.reason})`);
}

/** `cancelAll` where the ledger has refs. */
export async function closeAll(engine: Engine, transfers: Transfer[], signal: AbortSignal): Promise<Outcome[]> {
  const [{ payer, old }, { prover }] = [engine, engine.payer];
  const [outcomes, texts] = [transfers.map((t) => prover.newOutcome(t)), await old.textsOf(transfers)];
  // A transfer for an exact nonce says nothing of the blocks since that nonce was used, unless its text is known.
  const isExact = (i: number) => !texts[i] && transfers[i]!.isExact && !isNamed(transfers[i]!.ref);
  const exact = outcomes.filter((_, i) => isExact(i));
  await payer.proveOrRemember(signal);
  // One that is still ahead then cannot be closed yet.
  if (exact.some(({ transfer }) => transfer.nonce > payer.account.nonce)) await payer.tryRefreshAnew(signal);
  const { account } = payer; // a transfer whose nonce was free here is closed from here
  const hole = await lookUp(prover, exact, signal);
  if (hole) throw hole;
  const [places, refless] = [new Map<string, number[]>(), [] as Outcome[]];
  for (const [i, t] of transfers.entries()) {
    const ref = texts[i] ? namedRef(payer.sender.account, texts[i]) : t.ref;
    if (outcomes[i]!.status !== "pending" || (ref && isExact(i) && t.nonce < account.nonce)) continue;
    if (ref && !(isExact(i) && t.nonce > account.nonce)) addTo(places, ref, i);
    else refless.push(outcomes[i]!);
  }
  const groups = [...places.values()];
  const newOrders = () =>
    groups.map(([i]) =>
      closing(texts[i!] ? engine.orders.create(texts[i!]) : orderOf(transfers[i!]!, account), "cancelled"),
    );
  for (const [n, { transfer, id, ...fate }] of (await carryOut(engine, newOrders, signal)).entries())
    for (const i of groups[n]!) {
      Object.assign(outcomes[i]!, fate);
      if (reached(fate.status)) Object.assign(outcomes[i]!, { id, transfer: transfer ?? transfers[i] });
    }
  await endRefless(engine, refless, signal);
  await withholdStrangers(engine, exact);
  await prover.final.keep(
    exact.filter(({ status }) => reached(status)),
    signal,
  );
  return outcomes;
}

/** A transfer that the fence has ended may have a ref, and that may be paid, unless the store lists it with none. */
async function withholdStrangers({ payer }: Engine, outcomes: Outcome[]): Promise<void> {
  const ended = outcomes.filter(({ reason }) => reason === "fenced");
  const first = ended.reduce((least, { transfer }) => Math.min(least, transfer.nonce), Infinity);
  const stored = ended.length > 0 && payer.store.byRef ? await payer.storedSince(first) : new Map();
  for (const outcome of ended) if (!hasTransfer(stored, outcome.transfer)) withholdIfFenced(payer.prover, outcome);
}

/** An order that begins from what a transfer's own claim says. The nonce of an unnamed one with no height is still free. */
function orderOf(t: Transfer, account: LastProven): OpenOrder {
  // No signature vouches for the claim in a row.
  if (isNamed(t.ref) && t.isRow) return new OpenOrder(t.ref!, "named");
  if (isNamed(t.ref) && t.since > 0) return new OpenOrder(t.ref!, "minted", claimOf(t));
  // An earlier release may have signed for its ref too, and that transfer had these terms.
  if (isNamed(t.ref)) return Object.assign(new OpenOrder(t.ref!, "named"), { likeOld: t });
  const order = new OpenOrder(t.ref!, "unnamed", t.isRow ? ORIGIN : t.since > 0 ? claimOf(t) : checkpointOf(account));
  order.state.expiry = { validUntil: t.validUntil, deadlineMs: t.deadlineMs };
  order.state.signed = { since: t.since, nonce: t.nonce, fee: t.fee, close: "" };
  return order;
}

/** Uses up the account's next nonce with a close, which ends a transfer for that nonce and all that have a tag. */
export async function endRefless(engine: Engine, outcomes: Outcome[], signal: AbortSignal): Promise<void> {
  if (pendingOf(outcomes).length === 0) return;
  const { payer } = engine;
  await payer.refresh(0, signal);
  const { nonce } = payer.account;
  demand(
    pendingOf(outcomes).every(({ transfer: t }) => isFencedOff(t) || t.nonce <= nonce),
    `nothing was cancelled, since nonce ${nonce} comes first; cancel the transfer that has it`,
  );
  await closeUnnamed(engine, "cancelled", signal).catch((error) => signal.aborted || Promise.reject(error));
  await lookUp(payer.prover, outcomes, signal).catch(() => undefined); // what it cannot decide stays pending
}
