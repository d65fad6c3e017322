// Proving what became of transfers that have no receipts of their own.

import type { BookEntry } from "./book.js";
import { demand, equal } from "./codec.js";
import { inWaves } from "./deadline.js";
import { isRefusal, isUnavailable, unanswered } from "./errors.js";
import { HoleError, OmissionError } from "./incoming.js";
import { type Inquiry, inquiryInto, settle } from "./inquiry.js";
import { parseAddress } from "./keys.js";
import { addTo, confirm, isOpen, mayHideRef, type Outcome, reached } from "./outcome.js";
import { proveSender } from "./presentkeys.js";
import { accountPath, type Prover } from "./prover.js";
import { hasRefs, isNamed } from "./ref.js";
import { searchHistory } from "./search.js";
import { checkpointOf, claimOf, entryOf, FalseCheckpointError, predatesRefs, Span } from "./span.js";
import type { Transfer } from "./transfer.js";
import { behindClose, type Use, useOf, winnerOf } from "./use.js";
import type { Account } from "./verifier.js";

/** Goes without the read token if a payment depends on it. It may then say confirmed of what was shown as anchored. */
export async function check(prover: Prover, t: Transfer, paying: boolean, signal: AbortSignal): Promise<Outcome> {
  demand(t.isSignedFor(prover.genesis.chainId), "the transfer's sender did not sign it for this chain");
  for (let misses = 0; ; misses++) {
    try {
      const outcome = await checkOnce(prover, t, paying, signal, predatesRefs(prover));
      await prover.final.keep([outcome], signal);
      return outcome;
    } catch (error) {
      if (!isUnavailable(error)) throw error;
      await prover.gateways.pause(misses, signal); // its nonce was used in blocks that cannot be read now
      if (signal.aborted) throw unanswered(error);
    }
  }
}

export async function checkOnce(
  prover: Prover,
  t: Transfer,
  paying: boolean,
  signal: AbortSignal,
  hidesRef = false,
): Promise<Outcome> {
  const outcome = prover.newOutcome(t);
  if (hidesRef) mayHideRef.add(outcome);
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

/**
 * Gathers evidence about a sender's transfers that have no receipts of their own, the cheapest first, until each is decided.
 * A used nonce alone proves nothing, since this very transfer may have used it.
 */
export async function proveRejected(prover: Prover, sender: string, claimed: Outcome[], signal: AbortSignal) {
  const transfers = claimed.map(({ transfer }) => transfer);
  const account = await proveSender(prover, sender, transfers, signal);
  if (!account) return; // which decides nothing
  const search = { prover, sender, account, all: claimed.map((outcome) => inquiryInto(outcome, account)), signal };
  await askForRefUsers(search);
  await readSinceClaims(search).catch(unlessUnreadable);
  await readSinceNonces(search).catch(unlessUnreadable);
  await askForNonceUsers(search);
}

export const paidBy = ({ ref: _, ...entry }: BookEntry): Outcome => ({ ...entry, status: "confirmed" });

/** One sender's inquiries, and the proof of its account. */
interface Search {
  prover: Prover;
  sender: string;
  account: Account;
  all: Inquiry[];
  signal: AbortSignal;
}

/** Those that more evidence could decide. */
const undecided = (all: Inquiry[]) => all.filter((q) => isOpen(q.outcome) && !q.refUser && !q.nonceUser);

/** Whether it would decide an inquiry to know what has used its nonce. */
const lacksNonceUser = ({ evidence, subject }: Inquiry) => evidence.nonceIsUsed && subject.naming !== "named";

async function takeRefUser(prover: Prover, inquiry: Inquiry, use: Use, signal: AbortSignal): Promise<void> {
  inquiry.refUser = inquiry.subject.isClose ? use : await behindClose(prover, use, signal);
  settle(inquiry);
}

/** Drops the failure of a span that no waiting would mend. What it would have decided stays pending. */
function unlessUnreadable(error: unknown): void {
  if (![HoleError, OmissionError, FalseCheckpointError].some((kind) => error instanceof kind)) throw error;
}

/** Settles each inquiry by the sender's proof, and by the user of its ref if a gateway gives one. */
async function askForRefUsers({ prover, sender, account, all, signal }: Search): Promise<void> {
  const mayBeUsed = ({ outcome: { transfer: t } }: Inquiry) => t.ref && (t.nonce < account.nonce || isNamed(t.ref));
  for (const inquiry of all) if (!mayBeUsed(inquiry)) settle(inquiry);
  await inWaves(all.filter(mayBeUsed), signal, async (inquiry, signal) => {
    const receipt = await winnerOf(prover, sender, inquiry.outcome.transfer.ref!, "search", signal);
    if (receipt) await takeRefUser(prover, inquiry, useOf(receipt), signal);
    else settle(inquiry);
  });
}

/** Reads all that the sender has sent since the claims of unnamed transfers that no later block can have. */
async function readSinceClaims({ prover, sender, account, all, signal }: Search): Promise<void> {
  const ended = undecided(all).filter(
    ({ subject, evidence, outcome: { transfer: t } }) =>
      subject.naming === "unnamed" && t.since > 0 && t.since <= account.height && evidence.ends,
  );
  if (ended.length === 0) return;
  const oldest = ended.map(({ outcome }) => outcome.transfer).reduce((a, b) => (b.since < a.since ? b : a));
  const span = new Span(prover, sender, claimOf(oldest), checkpointOf(account));
  await span.complete(signal);
  const [byRef, isWhole] = [span.byRef(), new Map<string, boolean>()]; // a false claim must vouch for no other transfer
  for (const inquiry of ended) {
    const t = inquiry.outcome.transfer;
    const [use, claim] = [byRef.get(t.ref), `${t.since} ${t.nonce}`];
    if (!isWhole.has(claim)) isWhole.set(claim, span.extend(claimOf(t)).missing === 0);
    inquiry.evidence.isWhole = isWhole.get(claim);
    if (use) await takeRefUser(prover, inquiry, use, signal);
    else settle(inquiry);
  }
}

/**
 * Is for transfers with exact nonces that an account with refs has used. A ref transfer does not say which nonce it used, so
 * that takes a whole span. The nonces below that span stay undecided.
 */
async function readSinceNonces({ prover, sender, account, all, signal }: Search): Promise<void> {
  const lost = undecided(all).filter(lacksNonceUser);
  if (!account.fenced || lost.length === 0) return;
  const lowest = lost.reduce((least, { outcome }) => Math.min(least, outcome.transfer.nonce), Infinity);
  const from = await claimBelow(prover, sender, lowest, signal);
  if (!from || from.height > account.height) return;
  const span = new Span(prover, sender, from, checkpointOf(account));
  await span.complete(signal);
  const exact = [...span.entries.values()].filter(({ transfer }) => transfer.isExact);
  const [byNonce, byRef] = [new Map(exact.map((e) => [e.transfer.nonce, e])), span.byRef()];
  for (const inquiry of lost) {
    const { ref, nonce } = inquiry.outcome.transfer;
    if (byRef.has(ref)) await takeRefUser(prover, inquiry, byRef.get(ref)!, signal);
    else if (nonce >= from.nonce) {
      [inquiry.nonceUser, inquiry.evidence.isWhole] = [byNonce.get(nonce), true];
      settle(inquiry);
    }
  }
}

/** Looks in the sender's history for the transfers that name the nonces of some inquiries, and proves those. */
async function askForNonceUsers({ prover, sender, all, signal }: Search): Promise<void> {
  const [waiting, blocks] = [new Map<number, Inquiry[]>(), new Map<number | undefined, Outcome[]>()];
  for (const inquiry of undecided(all).filter(lacksNonceUser)) addTo(waiting, inquiry.outcome.transfer.nonce, inquiry);
  const unfinished = await prover
    .findUsers(sender, new Set(waiting.keys()), blocks, signal)
    .catch((error) => (isUnavailable(error) ? error : Promise.reject(error)));
  for (const users of blocks.values()) {
    await prover.proveConfirmed(users, signal);
    const { header } = users[0]!.receipt!;
    for (const user of users.filter((u) => reached(u.status)))
      for (const inquiry of waiting.get(user.transfer.nonce) ?? []) {
        const precedesRefs = user.height === header.height && !hasRefs(header.epoch);
        inquiry.nonceUser = { ...entryOf(user as Required<Outcome>), receipt: user.receipt, precedesRefs };
        settle(inquiry);
      }
  }
  if (unfinished) throw unfinished;
}

/**
 * Looks in a sender's history for a claim from which a span takes in a nonce. A transfer that has used the nonce without
 * naming it has such a claim. Otherwise it returns the lowest that it has come across.
 *
 * Anyone can sign a transfer under a policy of their own, so only its receipt shows that a claim is the sender's.
 */
async function claimBelow(prover: Prover, sender: string, nonce: number, signal: AbortSignal) {
  const key = parseAddress(sender);
  let lowest = undefined as Transfer | undefined;
  await searchHistory(prover.gateways, { path: accountPath(sender), tokenless: true }, signal, (entries) =>
    entries.some(([, t]) => {
      if (!equal(t.fromKey, key)) return false;
      if (t.since > 0 && t.nonce < (lowest?.nonce ?? Infinity)) lowest = t;
      return t.nonce <= nonce;
    }),
  );
  if (!lowest) return undefined;
  return prover
    .receipt(lowest.id(prover.genesis.chainId), { tokenless: true, goal: "search", ...prover.about(lowest) }, signal)
    .then(
      ({ transfer }) => claimOf(transfer),
      (error) => (isRefusal(error) || isUnavailable(error) ? undefined : Promise.reject(error)),
    );
}
