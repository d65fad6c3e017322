// Going on after a `StoreBehindError`, where the ledger has refs. It sends nothing, and writes only to the book.

import { BookBehindError, type BookEntry } from "../book.js";
import { noteEntries } from "../booknotes.js";
import { demand } from "../codec.js";
import { confirmByReceipts, lookUp } from "../lookup.js";
import type { Checkpoint } from "../once/book.js";
import { accept } from "../once/explain.js";
import { StoreBehindError } from "../payment.js";
import { namedRef } from "../ref.js";
import { paidBy } from "../rejection.js";
import { checkpointOf, predatesRefs } from "../span.js";
import type { Signed } from "../store.js";
import type { Engine } from "./engine.js";
import { checkNamed, checkWaitingOrders, type Missing, readMissing, withinReach } from "./missing.js";
import { entryFor } from "./oldstore.js";

export async function newestOf({ payer }: Engine, signal: AbortSignal): Promise<Checkpoint> {
  const { newest } = await payer.findInBook([], signal);
  if (!newest) throw new BookBehindError();
  return newest;
}

/** Brings the book up to the account's last proof, and checks that it or the store shows what each transfer has paid. */
export async function checkBook(engine: Engine, signal: AbortSignal): Promise<void> {
  await engine.keeper.advance(engine.payer.account, signal);
  await engine.explainer.checkAnswered(await newestOf(engine, signal), signal);
}

/** Only a transfer with a tag can have paid a ref that the chain does not show. */
export async function missingFromBook(engine: Engine, behind: StoreBehindError, signal: AbortSignal): Promise<Missing> {
  const [{ payer, explainer }, { first, end }, book] = [engine, behind, await newestOf(engine, signal)];
  const below = Math.max(Math.min(book.unread, end), first);
  const read =
    first < below && predatesRefs(payer.prover)
      ? await readMissing(payer, { first, end: below }, signal)
      : { missing: [], unread: below - first, isBeyondReach: true }; // they are on the earlier network
  const strangers = await explainer.strangers(below, signal);
  const missing = read.missing.concat(strangers.filter(({ transfer }) => transfer.nonce < end).map(paidBy));
  missing.sort((a, b) => a.transfer.nonce - b.transfer.nonce);
  const inHole = behind.inHole ? Math.max(end - Math.max(book.nonce, first), 0) : 0;
  return { missing, unread: read.unread + inHole, isBeyondReach: read.isBeyondReach || read.unread === 0 };
}

const ifBehind = (error: unknown) => (error instanceof StoreBehindError ? error : Promise.reject(error));

/** It brings the book up to date first, since another wallet may have given the caller its error. */
export async function listMissing(engine: Engine, behind: StoreBehindError, signal: AbortSignal): Promise<Missing> {
  await engine.payer.refresh(0, signal, true);
  await checkBook(engine, signal).catch(ifBehind);
  return missingFromBook(engine, behind, signal);
}

export async function reconcile(
  engine: Engine,
  behind: StoreBehindError,
  paid: Signed[],
  signal: AbortSignal,
): Promise<void> {
  const { payer } = engine;
  await payer.refresh(0, signal);
  const { account } = payer;
  const now = await checkBook(engine, signal).catch(ifBehind);
  await checkNamed(payer, behind, paid);
  await checkWaitingOrders(payer, paid, async () => withinReach(await missingFromBook(engine, behind, signal)));
  const names = await proveNamed(
    engine,
    paid.filter(({ ref }) => ref),
    signal,
  );
  const from = await newestOf(engine, signal);
  if (now?.inHole && !(behind.inHole && account.nonce === behind.end)) throw now; // the caller has not been told of all that would be given up
  const to = now?.inHole ? { ...checkpointOf(account), unread: account.nonce } : from;
  const ofHole = now?.inHole ? [{ ground: "read", first: from.unread, end: from.nonce }] : [];
  const sources = await engine.explainer.sourcesAt(to, signal);
  const notes = ofHole.concat(accept({ ...sources, notes: sources.notes.concat(ofHole) }, behind));
  await payer.book.advance(from.height, payer.forBook(to), names.concat(noteEntries(to.height, notes)), signal);
}

/** The book's entries for what the caller of `reconcile` has named. */
async function proveNamed({ payer }: Engine, paid: Signed[], signal: AbortSignal): Promise<BookEntry[]> {
  const [{ prover }, { chainId, settings }] = [payer, payer.prover.genesis];
  const outcomes = paid.map(({ transfer }) => prover.newOutcome(transfer));
  const ours = new Set(outcomes.filter(({ transfer }) => !settings.earlierChain || transfer.isSignedFor(chainId)));
  await confirmByReceipts(prover, [...ours], signal);
  await lookUp(prover, [...ours], signal);
  return outcomes.map((outcome, i) => {
    demand(outcome.status !== "rejected", `the transfer for "${paid[i]!.ref}" was never confirmed`);
    if (!ours.has(outcome)) outcome.id = outcome.transfer.id(settings.earlierChain!.chainId);
    return entryFor(namedRef(payer.address, paid[i]!.ref!), outcome);
  });
}
