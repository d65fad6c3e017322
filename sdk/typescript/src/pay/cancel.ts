// Ending payments by closing their refs.

import { demand } from "../codec.js";
import { inquiryInto, settle } from "../inquiry.js";
import { lookUp } from "../lookup.js";
import { type Checkpoint, ORIGIN } from "../once/book.js";
import { FENCED, isOpen, mayHideRef, type Outcome, pendingOf, reached } from "../outcome.js";
import { spenderOf } from "../owner.js";
import type { LastProven, Payer } from "../payer.js";
import { hashedRef, isNamed, namedRef } from "../ref.js";
import { closesAnother } from "../refundmemo.js";
import { checkpointOf, claimOf, predatesRefs } from "../span.js";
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
  await markHiddenRefs(engine, exact);
  const { account } = payer; // a transfer whose nonce was free here is closed from here
  const hole = await lookUp(prover, exact, signal);
  if (hole) throw hole;
  const [places, refless] = [[] as number[], [] as Outcome[]];
  for (const [i, t] of transfers.entries()) {
    const ref = texts[i] ? namedRef(payer.sender.account, texts[i]) : t.ref;
    if (!isOpen(outcomes[i]!) || (ref && isExact(i) && t.nonce < account.nonce)) continue;
    if (ref && !(isExact(i) && t.nonce > account.nonce)) places.push(i);
    else refless.push(outcomes[i]!);
  }
  const needsOpening = transfers.some((t) => !t.isExact && !isNamed(t.ref) && !vouchesForClaim(payer, t));
  const opening = needsOpening ? await engine.explainer.opening(account, signal) : ORIGIN;
  const orderFor = (i: number) =>
    texts[i] ? engine.orders.create(texts[i]) : orderOf(payer, transfers[i]!, opening, account);
  await closeRefsOf(
    engine,
    places.map((i) => [outcomes[i]!, () => Object.assign(orderFor(i), { unwanted: transfers[i] })]),
    signal,
  );
  await endRefless(engine, refless, signal);
  await closeHeirs(engine, exact, signal).catch((error) => signal.aborted || Promise.reject(error));
  await prover.final.keep(
    exact.filter(({ status }) => reached(status)),
    signal,
  );
  return outcomes;
}

/** Decides each of some outcomes by closing the ref of its order. Several may have one ref. */
async function closeRefsOf(engine: Engine, all: [Outcome, () => OpenOrder][], signal: AbortSignal): Promise<void> {
  if (all.length === 0) return;
  let [orders, places] = [[] as OpenOrder[], [] as number[]];
  const newOrders = () => {
    const byRef = new Map<string, number>();
    orders = [];
    places = all.map(([, newOrder]) => {
      const order = newOrder();
      if (!byRef.has(order.ref)) byRef.set(order.ref, orders.push(closing(order, "cancelled")) - 1);
      else if (order.unwanted) orders[byRef.get(order.ref)!]!.alsoUnwanted.push(order.unwanted);
      return byRef.get(order.ref)!;
    });
    return orders;
  };
  const closed = await carryOut(engine, newOrders, signal);
  for (const [i, [outcome]] of all.entries()) takeOutcomeOfRef(outcome, closed[places[i]!]!, orders[places[i]!]!);
}

/**
 * A payment with no ref that is open at the switch to rule version 4 is ordered anew under this ref, once the fence has ended
 * its transfer. So whoever cancels that transfer can close this ref, and the ledger decides between the two.
 */
export const heirRefOf = ({ tag }: Transfer) => hashedRef("heir-ref", tag);

/** Decides the payments of those transfers that the fence has ended, and that had no ref. */
function closeHeirs(engine: Engine, outcomes: Outcome[], signal: AbortSignal): Promise<void> {
  const fenced = predatesRefs(engine.payer.prover) ? outcomes.filter(({ reason }) => reason === "fenced") : [];
  for (const outcome of fenced) [outcome.status, outcome.reason] = ["pending", FENCED];
  return closeRefsOf(
    engine,
    fenced.map((o) => [o, () => new OpenOrder(heirRefOf(o.transfer), "named")]),
    signal,
  );
}

/** Gives a transfer the outcome of the order that was to close its ref, unless that ref has paid other terms. */
function takeOutcomeOfRef(outcome: Outcome, { transfer: _, id: _id, ...fate }: RefOutcome, { use }: OpenOrder): void {
  if (reached(fate.status)) settle({ ...inquiryInto(outcome), refUser: use });
  if (reached(fate.status) === reached(outcome.status)) Object.assign(outcome, fate);
  if (closesAnother(use?.transfer, outcome.transfer.memo)) settle({ ...inquiryInto(outcome), refUser: use });
}

/** A transfer with a tag may have been signed for a ref, unless the store lists it with none. */
async function markHiddenRefs({ payer }: Engine, outcomes: Outcome[]): Promise<void> {
  const tagged = predatesRefs(payer.prover) ? outcomes.filter(({ transfer }) => isFencedOff(transfer)) : [];
  const first = tagged.reduce((least, { transfer }) => Math.min(least, transfer.nonce), Infinity);
  const stored = tagged.length > 0 && payer.store.byRef ? await payer.storedSince(first) : new Map();
  for (const outcome of tagged) if (!hasTransfer(stored, outcome.transfer)) mayHideRef.add(outcome);
}

/**
 * Whether the wallet's own keys have signed a transfer's claim. A row has no signature, and anyone can sign for a later
 * generation, under a policy of their own.
 */
const vouchesForClaim = ({ sender }: Payer, t: Transfer) =>
  !t.isRow && (t.generation === 0 || t.policy?.hex === spenderOf(sender).hex);

/** An order that begins from what a transfer's own claim says. The nonce of an unnamed one with no height is still free. */
function orderOf(payer: Payer, t: Transfer, opening: Checkpoint, account: LastProven): OpenOrder {
  const claim = vouchesForClaim(payer, t) ? claimOf(t) : undefined;
  if (isNamed(t.ref) && !t.isExact) return new OpenOrder(t.ref!, claim ? "minted" : "named", claim);
  // An earlier release may have signed for its ref too, and that transfer had these terms.
  if (isNamed(t.ref)) return Object.assign(new OpenOrder(t.ref!, "named"), { likeOld: t });
  const order = new OpenOrder(t.ref!, "unnamed", t.isExact ? checkpointOf(account) : (claim ?? opening));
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
