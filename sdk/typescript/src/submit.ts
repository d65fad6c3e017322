// Seeing signed transfers through: the same bytes again and again, until there is proof.

import { within } from "./deadline.js";
import { isTimeout, isUnavailable, UnreachableError } from "./errors.js";
import { mustStop } from "./lineage.js";
import { addTo, confirm, type Outcome, pendingOf, reached, type SendOptions } from "./outcome.js";
import { pass } from "./pass.js";
import { FINAL_DEPTH, SIGNED_STATUS_VERSION } from "./proofs.js";
import type { Prover } from "./prover.js";
import type { Answer } from "./queue.js";
import { checkOnce, proveRejected } from "./rejection.js";
import type { Route, Stop } from "./route.js";
import type { Transfer } from "./transfer.js";
import type { Paid, Receipt } from "./verifier.js";

/** A larger payout keeps no receipts, which would take a kilobyte each. */
export const MAX_KEPT_RECEIPTS = 100;
/**
 * How often the status of a payment that may be final is read, before it is left pending. A base node or a gateway
 * that is only slow must not end a call that has time left. One that fails does.
 */
const MAX_RECHECKS = 3;
/** With these a gateway says that a well-formed transfer can never be confirmed. */
const FINAL_CODES = ["expired", "nonce_used", "ref_used", "lapsed", "fenced", "keys_changed", "wrong_keys"];

/** What a wallet does about transfers that are not confirmed. Either function may turn outcomes to replacements. */
export interface Watch {
  /** Is called after each pass that decided nothing. */
  stuck?: (pending: Outcome[]) => Promise<void>;
  /** Takes the place of the search for proof that transfers are rejected. It gets the gateway's code for each. */
  disputed?: (codes: Map<Outcome, string>) => Promise<void>;
  /** As in a `Posting`. Only the first pass has it, so that a gateway cannot hold the transfers up with it. */
  prices?: string;
}

/** The outcomes that a gateway has called anchored or final, or that an earlier call may have sent. */
export const mayBeAnchored = new WeakSet<Outcome>();

/**
 * Has `send` decide the transfers, which it gets in the order for sending, and then waits for those confirmed to settle.
 * It never throws: what it could not prove stays pending.
 */
export async function pursue(
  prover: Prover,
  transfers: Transfer[],
  options: SendOptions,
  signal: AbortSignal,
  send = (all: Outcome[]) => {
    for (const outcome of all) mayBeAnchored.add(outcome); // only a wallet can know that a transfer is new
    if (prover.gateways.passes && all.length === 1 && all[0]!.transfer.kind === "return")
      return awaitReturn(prover, all[0]!, signal);
    return decideAll(prover, all, options, signal);
  },
): Promise<Outcome[]> {
  const outcomes = transfers.map((transfer) => prover.newOutcome(transfer));
  const conclude = beginCall(prover);
  // By nonce, so that no batch waits for a later one. The legs of an exchange keep their own order.
  await send(pendingOf(outcomes).sort((a, b) => (a.transfer.link ? 0 : a.transfer.nonce - b.transfer.nonce)));
  await conclude(outcomes, options.wait, signal);
  return outcomes;
}

/**
 * Nobody signs a return, so a stranger could learn a pocket's balance by submitting guesses. The gateways of a private
 * network take none, and send it themselves.
 */
async function awaitReturn(prover: Prover, outcome: Outcome, signal: AbortSignal): Promise<void> {
  const how = { wait: "confirmed", tokenless: true, goal: "try", ...prover.about(outcome.transfer) } as const;
  for (let misses = 0; outcome.status === "pending" && !signal.aborted; misses++) {
    const began = performance.now();
    await prover.receipt(outcome.id, how, signal).catch(() => {}); // only for its wait
    Object.assign(outcome, await checkOnce(prover, outcome.transfer, true, signal).catch(() => outcome));
    if (outcome.status === "pending") await prover.gateways.pauseIfQuick(began, misses, signal);
  }
}

/** Returns what ends a call that begins now: it gives the paid their present status, and waits for them to reach a goal. */
export function beginCall(prover: Prover) {
  const [{ proven }, finalHeight, beganMs] = [prover.gateways, prover.final.height(), Date.now()];
  return async (outcomes: Outcome[], wait: Paid | undefined, signal: AbortSignal): Promise<void> => {
    // A new payment never waits for these two: its block is above all that had been proven when the call began, and has
    // no anchor. After a restart, `send` must mark a payment that may be old, since a saved token is unproven.
    const highest = Math.max(proven, await finalHeight);
    const repeated = outcomes.filter((o) => reached(o.status) && (o.height! <= highest || mayBeAnchored.has(o)));
    await restoreStatuses(prover, repeated, await finalHeight, beganMs, signal);
    joinLegs(outcomes);
    await settle(prover, outcomes, wait ?? "confirmed", signal);
  };
}

/** Sends transfers until each is decided. It never throws. */
export async function decideAll(
  prover: Prover,
  outcomes: Outcome[],
  options: SendOptions,
  signal: AbortSignal,
  { stuck, disputed, prices }: Watch = {},
  since = performance.now(), // when they were ordered: calls that an outage kept from signing are not equally old
): Promise<void> {
  const transfers = outcomes.map((o) => o.transfer);
  if (transfers.length > 0) await prover.routes.using(transfers, decideOn).catch(explain(outcomes));

  async function decideOn(route: Route): Promise<void> {
    let pending = pendingOf(outcomes);
    for (
      let misses = 0, stayed = false, hasHurried = false;
      pending.length > 0 && !signal.aborted;
      pending = pendingOf(pending)
    ) {
      const began = performance.now();
      let [left, at] = [pending.length, undefined as Stop | undefined];
      let [unvouched, inLine] = [false, false];
      for await (const { batch, unsent, answer } of pass(
        route,
        pending,
        { since, misses, prices },
        prover.gateways.patienceMs,
        signal,
      )) {
        await decide(prover, batch, unsent, answer, outcomes.length <= MAX_KEPT_RECEIPTS, disputed, signal).catch(
          (error) => {
            if (mustStop(error)) throw error;
            explain(batch)(error);
          },
        );
        joinLegs(batch);
        [left, at] = [pendingOf(pending).length, answer.at];
        if (batch.some((o) => reached(o.status))) route.noteServed(at, since);
        [unvouched, inLine] = [answer.unvouched === true, answer.results.every((r) => r.waiting_for === "block")];
        // In a task of its own, so that a callback that throws cannot hide what has been sent.
        const decided = outcomes.length - left;
        queueMicrotask(() => options.onProgress?.(decided, outcomes.length));
      }
      prices = undefined;
      if (left < pending.length) {
        [misses, hasHurried] = [0, false];
        // A liar could have a bulk transfer signed anew for ever.
        if (pending.some(({ status, transfer }) => status === "rejected" && transfer.listing)) route.noteMiss(at!);
        continue;
      }
      // Nothing is wrong with the transfers if a gateway that is stopping ends their wait, so they go on at once.
      const endedEarly = inLine && !unvouched && performance.now() - began < prover.gateways.patienceMs / 2;
      if (endedEarly && misses === 0 && !hasHurried && prover.gateways.urls.length > 1) {
        route.noteMiss(at!);
        hasHurried = true;
        continue;
      }
      const stays = unvouched && (await route.sitsOutStall(at!, signal));
      if (!stays) route.noteMiss(at!);
      await prover.gateways.pauseIfQuick(began, misses++, signal);
      // When a stall ends, every sender would read its account at once, with no wait open to hear of its block.
      if ((!stays && !stayed) || !inLine) await stuck?.(pending);
      stayed = stays;
    }
  }
}

/**
 * Gives each leg of an exchange what is proven of the other, since a block has both or neither. So no gateway can have
 * half an exchange reported, or one leg sent again alone.
 */
function joinLegs(batch: Outcome[]): void {
  const decided = batch[0]?.transfer.link && batch.find(({ status }) => status !== "pending");
  if (!decided) return;
  const { status, reason, height, blockHash, timeMs } = decided;
  for (const outcome of pendingOf(batch)) Object.assign(outcome, { status, reason, height, blockHash, timeMs });
}

/** Gives an error as the reason for those still pending, unless they have a better one. */
const explain = (outcomes: Outcome[]) => (error: unknown) => {
  for (const outcome of pendingOf(outcomes)) if (mustStop(error) || !outcome.reason) outcome.reason = String(error);
};

/** Takes the proofs in an answer. The gateway's results decide nothing: they only say which other proofs to ask for. */
async function decide(
  prover: Prover,
  batch: Outcome[],
  unsent: Outcome[],
  { results, receipts }: Answer,
  keepReceipts: boolean,
  disputed: Watch["disputed"],
  signal: AbortSignal,
): Promise<void> {
  const [blocks, codes] = [new Map<number | undefined, Outcome[]>(), new Map<Outcome, string>()];
  for (const [i, { status, height, code, reason, detail, waiting_for }] of results.entries()) {
    const outcome = batch[i]!;
    if (reached(status, "anchored")) mayBeAnchored.add(outcome);
    const receipt = receipts.get(outcome.id);
    if (receipt) {
      confirm(outcome, receipt);
      if (!keepReceipts) outcome.receipt = undefined;
    } else if (reached(status) && outcome.transfer.listing) {
      await prover.proveConfirmed([outcome], signal); // only its own receipt says which rows were paid
    } else if (reached(status)) {
      outcome.reason = undefined;
      addTo(blocks, height, outcome);
    } else if (status === "rejected" || FINAL_CODES.includes(code!)) {
      outcome.reason = `a gateway says ${reason ?? code}, which is not proven`;
      codes.set(outcome, String(reason ?? code));
    } else {
      outcome.reason = status === "pending" ? `waiting for ${waiting_for}` : `refused for now: ${detail ?? code}`;
      // A gateway with a hole says so of every used nonce and old claim that it cannot explain.
      if (code === "unavailable") codes.set(outcome, "lapsed");
    }
  }
  for (const claimed of blocks.values()) await prover.proveConfirmed(claimed, signal, unsent);
  if (disputed && codes.size > 0) return disputed(codes);
  const senders = new Map<string, Outcome[]>();
  for (const outcome of codes.keys()) addTo(senders, outcome.transfer.from, outcome);
  for (const [sender, claimed] of senders)
    await proveRejected(prover, sender, claimed, signal).catch(
      (error) => isUnavailable(error) || Promise.reject(error),
    );
}

/** Waits for the confirmed transfers to reach a status. One receipt speaks for a whole block. */
async function settle(prover: Prover, outcomes: Outcome[], wait: Paid, signal: AbortSignal): Promise<void> {
  const blocks = new Map<string | undefined, Outcome[]>();
  for (const o of outcomes) if (reached(o.status) && !reached(o.status, wait)) addTo(blocks, o.blockHash, o);
  const groups = [...blocks.values()];
  for (const block of groups) {
    for (let misses = 0; !signal.aborted; misses++) {
      const began = performance.now();
      try {
        const receipt = await prover.receipt(
          block[0]!.id,
          { wait, tokenless: true, ...prover.about(block[0]!.transfer) },
          signal,
        );
        // If signers have signed two chains, this block may lack the rest.
        if (receipt.blockHash !== block[0]!.blockHash && block.length > 1) groups.push(block.splice(1));
        for (const outcome of block) confirm(outcome, receipt);
        if (reached(receipt.status, wait)) break;
      } catch (error) {
        if (mustStop(error)) return;
      }
      await prover.gateways.moveOn(began, misses, signal);
    }
  }
}

/**
 * Reads the status of transfers that were sent again after they may have been shown as anchored, since the reply to a
 * post proves no anchor. It waits no longer than the patience for a node that is down. It returns those that no
 * gateway has shown to be less than final.
 */
async function recheck(
  prover: Prover,
  outcomes: Outcome[],
  finalHeight: number,
  signal: AbortSignal,
): Promise<{ doubted: Outcome[]; hasFailed: boolean }> {
  let hasFailed = false;
  const blocks = new Map<string | number | undefined, Outcome[]>();
  for (const o of outcomes)
    if (o.status !== "final" && prover.mayHaveShownAnchored(o.height!, mayBeAnchored.has(o) ? o.height : finalHeight))
      addTo(blocks, o.receipt ? o.id : o.height, o); // an outcome that has a receipt needs a new one of its own
  const read = new Map<string | undefined, Receipt>();
  const raise = (o: Outcome, receipt?: Receipt) => receipt && !reached(o.status, receipt.status) && confirm(o, receipt);
  for (const block of blocks.values()) {
    if (read.get(block[0]!.blockHash)?.status === "confirmed") continue;
    const brief = { signal, timeoutMs: prover.gateways.patienceMs };
    const receipt = await within(brief, (signal) =>
      prover.receipt(block[0]!.id, prover.about(block[0]!.transfer), signal),
    ).catch((error) => {
      const last: unknown = error instanceof UnreachableError ? error.cause : error;
      hasFailed = last !== undefined && !isTimeout(last);
    });
    if (!receipt) break;
    for (const outcome of block) raise(outcome, receipt);
    if (receipt.status === "final" && receipt.depth < FINAL_DEPTH) break; // the base node is of no help
    if (!reached(read.get(receipt.blockHash)?.status, receipt.status)) read.set(receipt.blockHash, receipt);
  }
  // A block's transfers have one status, even if only one receipt could be read.
  for (const outcome of outcomes) raise(outcome, read.get(outcome.blockHash));
  const doubted = [...blocks.values()].flat().filter((o) => (read.get(o.blockHash)?.claimed ?? "final") === "final");
  return { doubted, hasFailed };
}

/**
 * Gives repeated payments the status that an earlier run may have shown. Those that the signers have marked final, and that
 * the base chain does not bear out, are left pending, and never called merely confirmed. A new payment lies above the mark,
 * so it waits for no base node.
 */
async function restoreStatuses(
  prover: Prover,
  repeated: Outcome[],
  finalHeight: number,
  beganMs: number,
  signal: AbortSignal,
) {
  for (let tries = 1; repeated.length > 0; tries++) {
    const { doubted, hasFailed } = await recheck(prover, repeated, finalHeight, signal);
    await prover.final.keep(repeated, signal);
    repeated = await mayBeFinal(prover, doubted, beganMs, signal);
    if (tries === MAX_RECHECKS || hasFailed || signal.aborted) break;
  }
  for (const o of repeated) {
    o.status = "pending";
    o.reason = "it is paid, and may be final, but the base node has not borne that out; try again";
    o.height = o.blockHash = o.timeMs = o.receipt = undefined;
  }
}

/** Those of some paid outcomes that an earlier run may have shown as final. */
async function mayBeFinal(
  prover: Prover,
  doubted: Outcome[],
  beganMs: number,
  signal: AbortSignal,
): Promise<Outcome[]> {
  const unproven = doubted.filter((o) => reached(o.status) && o.status !== "final");
  if (unproven.length === 0) return [];
  const brief = { signal, timeoutMs: prover.gateways.patienceMs };
  const final = await within(brief, (signal) => prover.markedFinal(signal)).catch(() => undefined);
  if (final !== undefined) return unproven.filter((o) => o.height! <= final);
  // Where no head has a mark, only a block's date shows that it is too young: final takes six base blocks.
  const youngFromMs = beganMs - prover.genesis.file.base.interval_ms;
  const isOld = (o: Outcome) => prover.genesis.settings.ruleVersion < SIGNED_STATUS_VERSION && o.timeMs! < youngFromMs;
  return unproven.filter((o) => prover.gateways.tokens.held.some((token) => o.height! <= token.final) || isOld(o));
}
