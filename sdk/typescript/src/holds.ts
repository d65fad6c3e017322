// Money that is in pockets: what a hold must know of its pocket, and seeing that money home.

import { demand, equal } from "./codec.js";
import { sleep, timeoutOf } from "./deadline.js";
import { notFound, UnknownAccountError } from "./errors.js";
import { OmissionError } from "./incoming.js";
import { parseAddress, toAddress } from "./keys.js";
import { type Outcome, reached, type SendOptions } from "./outcome.js";
import type { Pocket } from "./pocket.js";
import { isPocket } from "./policy.js";
import { accountPath, type Prover } from "./prover.js";
import { READS_AT_ONCE } from "./receivers.js";
import { searchHistory } from "./search.js";
import { statementOf } from "./statement.js";
import { pursue } from "./submit.js";
import { FrozenError, PocketStateError, type Priced } from "./terms.js";
import { type Terms, Transfer } from "./transfer.js";
import type { Account } from "./verifier.js";

/**
 * A pocket's proven balance. Its takers may empty it at any moment, and the proof may be some seconds old. So hand over
 * cash only on the outcome of a take that you drafted, and never because a pocket is full.
 */
export interface PocketAccount extends Account {
  address: string;
  /** As the next block finds it. Only the takers can send from an `open` pocket, and a `due` one can only go home. */
  state: "frozen" | "open" | "due" | "idle";
  /** What its takers are sure of, from the proof's block. The deadline usually comes 15 s later. */
  leftMs: number;
}

/** Signers let heights run so far ahead of their clocks, counting a block as so much of an interval. */
const MAX_HEAD_START_MS = 15_000;
const LEAST_INTERVAL = 0.999;

const stateOf = ({ frozen, deadline, height, balance }: Account): PocketAccount["state"] =>
  frozen ? "frozen" : deadline > height ? "open" : balance > 0n ? "due" : "idle";

async function readEach<T, R>(items: T[], read: (item: T) => Promise<R>): Promise<R[]> {
  const results: R[] = [];
  for (let i = 0; i < items.length; i += READS_AT_ONCE)
    results.push(...(await Promise.all(items.slice(i, i + READS_AT_ONCE).map(read))));
  return results;
}

export async function readPocket(prover: Prover, address: string, signal: AbortSignal): Promise<PocketAccount> {
  return (await readWithDueTime(prover, address, signal)).pocket;
}

/** `dueInMs` is how far off the deadline is if blocks keep their interval. */
async function readWithDueTime(prover: Prover, address: string, signal: AbortSignal) {
  demand(isPocket(address), `${address} is not a pocket`);
  const account = await prover.account(address, false, signal);
  let dueInMs = 0;
  if (account.deadline > account.height) {
    const { pace } = await prover.settingsAt(account.height + 1, account.header.nextSettings, signal);
    dueInMs = (account.deadline - account.height) * (pace?.intervalMs || prover.genesis.file.block_interval_ms);
  }
  const leftMs = Math.max(Math.floor(dueInMs * LEAST_INTERVAL) - MAX_HEAD_START_MS, 0);
  const pocket = { ...account, address: toAddress(parseAddress(address)), state: stateOf(account), leftMs };
  return { pocket, dueInMs };
}

export async function pocketTerms({ gateways }: Prover, address: string, signal: AbortSignal): Promise<Pocket> {
  demand(isPocket(address), `${address} is not a pocket`);
  let [terms, failure] = [undefined as Pocket | undefined, undefined as unknown];
  const isIts = (pocket?: Pocket) => pocket && equal(parseAddress(pocket.address), parseAddress(address));
  // Each gateway leads a search of its own, since a liar's cursor can skip anything.
  for (let tries = 0; tries < gateways.urls.length; tries++) {
    try {
      const account = { path: accountPath(address), tokenless: false };
      const { skipped, gaveUp } = await searchHistory(gateways, account, signal, (entries) => {
        terms = entries.map(([, { pocket }]) => pocket).find(isIts);
        return terms !== undefined;
      });
      if (terms) return terms;
      failure ??= skipped;
      demand(!gaveUp, "the account's history is too long to search");
    } catch (error) {
      if (signal.aborted) throw error;
      failure ??= error;
    }
    gateways.preferred++;
  }
  throw failure ?? notFound(`no gateway that answered knows of a hold in the pocket ${address}`);
}

export async function pocketsOf(prover: Prover, home: string, signal: AbortSignal): Promise<PocketAccount[]> {
  const { movements, complete } = await statementOf(prover, home, {}, signal);
  if (!complete)
    throw new OmissionError("the account's first transfers may be missing, since its opening is not proven");
  const holds = movements.filter((m) => m.kind === "hold" && m.out > 0n);
  const pockets = await readEach([...new Set(holds.map((m) => m.counterparty!))], (address) =>
    readPocket(prover, address, signal).catch((error) => {
      if (!(error instanceof UnknownAccountError)) throw error;
      throw new OmissionError(`the pocket ${address} is denied, though a hold in it is proven`);
    }),
  );
  return pockets.filter(({ balance }) => balance > 0n);
}

export async function refund(prover: Prover, terms: Pocket, options: SendOptions, signal: AbortSignal) {
  const endMs = performance.now() + timeoutOf(options);
  prover.gateways.passes?.knowPocket(terms);
  for (;;) {
    const { pocket, dueInMs } = await readWithDueTime(prover, terms.address, signal);
    if (pocket.balance > 0n && pocket.frozen)
      throw new FrozenError("nothing leaves the pocket until the freezer releases it");
    if (pocket.balance > 0n && pocket.state === "open") {
      const isTooFar = performance.now() + dueInMs > endMs;
      if (!isTooFar) await sleep(Math.min(dueInMs, prover.gateways.patienceMs), signal);
      if (isTooFar || signal.aborted)
        throw new PocketStateError(`the pocket is not due: its takers have until block ${pocket.deadline}`);
      continue;
    }
    const transfer = pocket.balance > 0n ? Transfer.returnOf(terms, pocket) : await lastRefund(prover, pocket, signal);
    const [outcome] = await pursue(prover, [transfer], options, signal);
    if (outcome!.status !== "rejected") return outcome!; // or else the pocket has changed since its proof
  }
}

/** The transfer that is proven to have emptied a pocket, if that paid its home. */
async function lastRefund(prover: Prover, { address, nonce }: PocketAccount, signal: AbortSignal): Promise<Transfer> {
  const blocks = new Map<number | undefined, Outcome[]>();
  await prover.findUsers(address, new Set([nonce - 1]), blocks, signal);
  const [last] = [...blocks.values()].flat();
  if (last) await prover.proveConfirmed([last], signal);
  if (!last || !reached(last.status))
    throw new OmissionError("the pocket is empty, and the transfer that emptied it is missing");
  if (last.transfer.isRefund) return last.transfer;
  throw new PocketStateError("the pocket is empty, and the last of its money did not go home");
}

/**
 * Marks each new hold that is its pocket's first, and so costs more. If all gateways deny a used pocket, the network gets
 * that fee again. A hold in a due pocket would hold up every later nonce, so this has such a pocket refunded, and refuses
 * one that is frozen.
 */
export async function checkHolds<T extends Terms>(
  prover: Prover,
  payments: T[],
  isNew: (i: number) => boolean,
  signal: AbortSignal,
): Promise<(T & Priced)[]> {
  const seen = new Set<string>();
  const holds = payments.filter(
    (p, i) => p.kind === "hold" && p.pocket && isNew(i) && !seen.has(p.to) && seen.add(p.to),
  );
  if (holds.length === 0) return payments;
  const first = new Set<T>();
  await readEach(holds, async (hold) => {
    prover.gateways.passes?.knowPocket(hold.pocket);
    const pocket = await prover.accountIfKnown(hold.to, signal, true);
    if (!pocket?.deadline) first.add(hold);
    if (pocket?.frozen) throw new FrozenError(`the pocket ${hold.to} is frozen`);
    if (pocket && stateOf(pocket) === "due")
      await pursue(prover, [Transfer.returnOf(hold.pocket!, pocket)], {}, signal);
    signal.throwIfAborted();
  });
  return payments.map((p) => ({ ...p, isFirstHold: first.has(p) }));
}

/** Of some open holds, the nonces of those that are their pockets' first, and pay less than a fee. */
export async function firstHolds(prover: Prover, holds: Transfer[], fee: bigint, signal: AbortSignal) {
  const earliest = new Map([...holds].sort((a, b) => b.nonce - a.nonce).map((t) => [t.to, t]));
  const nonces = new Set<number>();
  await readEach([...earliest.values()], async (t) => {
    prover.gateways.passes?.knowPocket(t.pocket);
    if (t.fee < fee && !(await prover.accountIfKnown(t.to, signal, true))?.deadline) nonces.add(t.nonce);
  });
  return nonces;
}
