// Proving what became of transfers that have no receipts of their own.

import type { BookEntry } from "./book.js";
import { demand, equal } from "./codec.js";
import { inWaves } from "./deadline.js";
import { isRefusal, isUnavailable, unanswered } from "./errors.js";
import { HoleError, OmissionError } from "./incoming.js";
import { parseAddress } from "./keys.js";
import type { Checkpoint } from "./once/book.js";
import { addTo, confirm, type Outcome, pendingOf, reached, reject } from "./outcome.js";
import { endOf, KEYS_CHANGED, proveSender, type SenderProof } from "./presentkeys.js";
import { accountPath, type Prover } from "./prover.js";
import { isNamed } from "./ref.js";
import { searchHistory } from "./search.js";
import { checkpointOf, claimOf, FalseCheckpointError, predatesRefs, Span } from "./span.js";
import { isFencedOff, type Transfer } from "./transfer.js";
import { behindClose, confirmBy, settleBy, type Use, useOf, winnerOf } from "./use.js";
import type { Account } from "./verifier.js";

/** Goes without the read token if a payment depends on it. It may then say confirmed of what was shown as anchored. */
export async function check(prover: Prover, t: Transfer, paying: boolean, signal: AbortSignal): Promise<Outcome> {
  demand(t.isSignedFor(prover.genesis.chainId), "the transfer's sender did not sign it for this chain");
  for (let misses = 0; ; misses++) {
    try {
      const outcome = await checkOnce(prover, t, paying, signal);
      withholdIfFenced(prover, outcome);
      await prover.final.keep([outcome], signal);
      return outcome;
    } catch (error) {
      if (!isUnavailable(error)) throw error;
      await prover.gateways.pause(misses, signal); // its nonce was used in blocks that cannot be read now
      if (signal.aborted) throw unanswered(error);
    }
  }
}

export async function checkOnce(prover: Prover, t: Transfer, paying: boolean, signal: AbortSignal): Promise<Outcome> {
  const outcome = prover.newOutcome(t);
  try {
    confirm(
      outcome,
      await prover.receipt(outcome.id, { tokenless: paying, goal: "search", ...prover.about(t) }, signal),
    );
  } catch (error) {
    if (!isRefusal(error) && !isUnavailable(error)) throw error;
    await proveRejected(prover, t.from, [outcome], signal);
    // If another transfer paid it, that one's receipt was fetched with no token.
    const isAtHand = outcome.transfer.id(prover.genesis.chainId) === outcome.id;
    if (reached(outcome.status) && isAtHand && !paying)
      confirm(outcome, await prover.receipt(outcome.id, prover.about(t), signal));
  }
  return outcome;
}

/** Keeps the end of a transfer that was signed below rule version 4 from passing for the end of its payment. */
export function withholdIfFenced(prover: Prover, outcome: Outcome): void {
  if (outcome.status !== "rejected" || outcome.reason !== "fenced" || !predatesRefs(prover)) return;
  outcome.status = "pending";
  outcome.reason =
    "this transfer can no longer be confirmed, but its ref may be paid by another; order or cancel the ref to find out";
}

/**
 * Looks for proof that a sender's transfers can never be confirmed. There are two kinds: a balance
 * proof that shows the nonce still unused when the transfer had expired, and proof that another
 * transfer with that nonce is confirmed. A used nonce alone proves nothing, since this very transfer
 * may have used it. A transfer with a ref may need others: see `proveRefs`.
 */
export async function proveRejected(prover: Prover, sender: string, claimed: Outcome[], signal: AbortSignal) {
  const account = await proveSender(
    prover,
    sender,
    claimed.map(({ transfer }) => transfer),
    signal,
  );
  if (!account) return; // which decides nothing
  const withRefs = claimed.filter(({ transfer }) => transfer.ref);
  await proveRefs(prover, sender, account, withRefs, signal);
  const used = new Map<number, Outcome[]>();
  for (const outcome of pendingOf(claimed)) {
    const [t, end] = [outcome.transfer, endOf(outcome.transfer, account)];
    if (isNamed(t.ref) && end === "keys_changed") outcome.reason = KEYS_CHANGED;
    if (!t.isExact || isNamed(t.ref)) continue;
    if (t.nonce < account.nonce) addTo(used, t.nonce, outcome);
    else if ((account.fenced || account.rekeyed) && isFencedOff(t)) reject(outcome, "fenced");
    else if (end) reject(outcome, end);
  }
  if (account.fenced && used.size > 0)
    await proveByCount(prover, sender, account, used, signal).catch(unlessUnreadable);
  const blocks = new Map<number | undefined, Outcome[]>();
  const unfinished = await prover
    .findUsers(sender, new Set(used.keys()), blocks, signal)
    .catch((error) => (isUnavailable(error) ? error : Promise.reject(error)));
  for (const users of blocks.values()) {
    await prover.proveConfirmed(users, signal);
    for (const user of users.filter((u) => reached(u.status)))
      for (const outcome of used.get(user.transfer.nonce) ?? []) yieldTo(outcome, user);
  }
  if (unfinished) throw unfinished;
}

export const paidBy = ({ ref: _, ...entry }: BookEntry): Outcome => ({ ...entry, status: "confirmed" });

/** Decides an outcome by the confirmed transfer that has used its nonce. */
export function yieldTo(outcome: Outcome, user: Outcome): void {
  // Calling it rejected because another fee won would have it paid again.
  if (outcome.id === user.id || outcome.transfer.isSamePayment(user.transfer))
    Object.assign(outcome, { reason: undefined }, user);
  else if (user.transfer.ref) loseToRef(outcome);
  else if (outcome.transfer.equalButForFee(user.transfer))
    outcome.reason = `its nonce was used by ${user.id}, which differs only in its fee; neither has a tag, so only the sender knows whether they are one payment`;
  else reject(outcome, "nonce_used");
}

const loseToRef = (outcome: Outcome) => reject(outcome, isFencedOff(outcome.transfer) ? "fenced" : "nonce_used");

async function yieldToUse(prover: Prover, outcome: Outcome, use: Use, signal: AbortSignal): Promise<void> {
  const mine = outcome.transfer;
  if (use.id === outcome.id) confirmBy(outcome, use);
  else if (mine.isClose) Object.assign(outcome, { status: "rejected", reason: "ref_used", rival: use.id });
  else settleBy(outcome, await behindClose(prover, use, signal), (t) => t.hasTermsOf(mine));
}

/** Drops the failure of a span that no waiting would mend. What it would have decided stays pending. */
function unlessUnreadable(error: unknown): void {
  if (![HoleError, OmissionError, FalseCheckpointError].some((kind) => error instanceof kind)) throw error;
}

/**
 * A named ref is decided only by the transfer that has used it, since any machine may order it again. An unnamed one is
 * also rejected if it is in no block up to its expiry, or to a change of its keys.
 */
async function proveRefs(
  prover: Prover,
  sender: string,
  account: SenderProof,
  claimed: Outcome[],
  signal: AbortSignal,
) {
  const mayBeUsed = claimed.filter(({ transfer: t }) => t.nonce < account.nonce || isNamed(t.ref));
  await inWaves(mayBeUsed, signal, async (outcome, signal) => {
    const receipt = await winnerOf(prover, sender, outcome.transfer.ref!, "search", signal);
    if (receipt) await yieldToUse(prover, outcome, useOf(receipt), signal);
  });
  const expired = pendingOf(claimed).filter(
    ({ transfer: t }) => !isNamed(t.ref) && t.since > 0 && t.since <= account.height && endOf(t, account),
  );
  if (expired.length === 0) return;
  const oldest = expired.reduce((a, b) => (b.transfer.since < a.transfer.since ? b : a));
  const span = new Span(prover, sender, claimOf(oldest.transfer), checkpointOf(account));
  if (!(await span.complete(signal).catch(unlessUnreadable))) return;
  const found = span.byRef();
  for (const outcome of expired) {
    const use = found.get(outcome.transfer.ref);
    if (use) await yieldToUse(prover, outcome, use, signal);
    else reject(outcome, endOf(outcome.transfer, account)!);
  }
}

/**
 * Decides transfers with exact nonces that an account with refs has used. A ref transfer does not say which nonce it used,
 * so that takes a whole span. It leaves in `used` the nonces below that span.
 */
async function proveByCount(
  prover: Prover,
  sender: string,
  account: Account,
  used: Map<number, Outcome[]>,
  signal: AbortSignal,
): Promise<void> {
  const lowest = [...used.keys()].reduce((a, b) => Math.min(a, b));
  const from = await claimBelow(prover, sender, lowest, signal);
  if (!from || from.height > account.height) return;
  const span = new Span(prover, sender, from, checkpointOf(account));
  await span.complete(signal);
  const exact = [...span.entries.values()].filter(({ transfer }) => transfer.isExact);
  const [users, byRef] = [new Map(exact.map((e) => [e.transfer.nonce, e])), span.byRef()];
  for (const [nonce, outcomes] of used) {
    if (nonce < from.nonce) continue;
    for (const outcome of outcomes) {
      const [use, user] = [byRef.get(outcome.transfer.ref), users.get(nonce)];
      if (use) await yieldToUse(prover, outcome, use, signal);
      else if (user) yieldTo(outcome, paidBy(user));
      else loseToRef(outcome);
    }
    used.delete(nonce);
  }
}

/**
 * Looks in a sender's history for a claim from which a span takes in a nonce. A transfer that has used the nonce without
 * naming it has such a claim. Otherwise it returns the lowest that it has come across.
 */
async function claimBelow(prover: Prover, sender: string, nonce: number, signal: AbortSignal) {
  const key = parseAddress(sender);
  let lowest = undefined as Checkpoint | undefined;
  await searchHistory(prover.gateways, { path: accountPath(sender), tokenless: true }, signal, (entries) => {
    const sent = entries.map(([, t]) => t).filter((t) => equal(t.fromKey, key) && !(t.isRow && t.ref)); // only its bulk's signature shows its claim
    const end = sent.findIndex((t) => t.nonce <= nonce) + 1;
    const lower = sent.slice(0, end || undefined).filter((t) => t.since > 0 && t.nonce < (lowest?.nonce ?? Infinity));
    const signed = lower.sort((a, b) => a.nonce - b.nonce).find((t) => t.verify(prover.genesis.chainId));
    if (signed) lowest = claimOf(signed);
    return end > 0;
  });
  return lowest;
}
