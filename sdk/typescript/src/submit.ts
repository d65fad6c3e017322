// Seeing signed transfers through: the same bytes again and again, until there is proof.

import * as api from "./api.js";
import { demand } from "./codec.js";
import { addTo, confirm, type Outcome, pendingOf, reached, type SendOptions } from "./outcome.js";
import type { Prover } from "./prover.js";
import type { Transfer } from "./transfer.js";
import type { Paid } from "./verifier.js";

/**
 * Decides each transfer, and then waits for those confirmed to settle. It calls `stuck` after each pass
 * that decided nothing. It never throws: what it could not prove stays pending.
 */
export async function pursue(
  prover: Prover,
  transfers: Transfer[],
  options: SendOptions,
  signal: AbortSignal,
  stuck?: (pending: Outcome[]) => Promise<void>,
): Promise<Outcome[]> {
  const outcomes = transfers.map((transfer) => prover.newOutcome(transfer));
  // By nonce, so that no batch waits for a later one.
  let pending = pendingOf(outcomes).sort((a, b) => a.transfer.nonce - b.transfer.nonce);
  for (let misses = 0; pending.length > 0 && !signal.aborted; pending = pendingOf(pending)) {
    const began = performance.now();
    let left = pending.length;
    for (let i = 0; i < pending.length; i += api.MAX_BATCH) {
      const batch = pending.slice(i, i + api.MAX_BATCH);
      await decide(prover, batch, misses, signal).catch(explain(batch));
      left -= batch.length - pendingOf(batch).length;
      // In a task of its own, so that a callback that throws cannot hide what has been sent.
      const decided = outcomes.length - left;
      queueMicrotask(() => options.onProgress?.(decided, outcomes.length));
    }
    if (left < pending.length) {
      misses = 0;
      continue;
    }
    await prover.gateways.moveOn(began, misses++, signal);
    await stuck?.(pending);
  }
  await settle(prover, outcomes, options.wait ?? "confirmed", signal);
  return outcomes;
}

/** Gives an error as the reason for those still pending, unless they have a better one. */
const explain = (outcomes: Outcome[]) => (error: unknown) => {
  for (const outcome of pendingOf(outcomes)) outcome.reason ??= String(error);
};

/** Sends a batch once. The gateway's results decide nothing: they only say which proofs to ask for. */
async function decide(prover: Prover, batch: Outcome[], misses: number, signal: AbortSignal): Promise<void> {
  const results = await post(
    prover,
    batch.map((o) => o.transfer),
    "confirmed",
    signal,
    misses,
  );
  const [blocks, senders] = [new Map<number | undefined, Outcome[]>(), new Map<string, Outcome[]>()];
  for (const [i, { status, height, code, reason, detail, waiting_for }] of results.entries()) {
    const outcome = batch[i]!;
    if (reached(status)) {
      outcome.reason = undefined;
      addTo(blocks, height, outcome);
    } else if (status === "rejected" || code === "expired" || code === "nonce_used") {
      outcome.reason = `a gateway says ${reason ?? code}, which is not proven`;
      addTo(senders, outcome.transfer.from, outcome);
    } else {
      outcome.reason = status === "pending" ? `waiting for ${waiting_for}` : `refused for now: ${detail ?? code}`;
    }
  }
  for (const claimed of blocks.values()) await prover.proveConfirmed(claimed, signal);
  for (const [sender, claimed] of senders) await prover.proveRejected(sender, claimed, signal);
}

/**
 * Waits longer after every second wait that came to nothing. A gateway answers as soon as there is news,
 * so in an outage that costs no time, and spares the gateways most of the asking.
 */
export function post(
  prover: Prover,
  transfers: Transfer[],
  wait: Paid | undefined,
  signal: AbortSignal,
  misses = 0,
): Promise<api.Result[]> {
  const body = JSON.stringify({ transfers: transfers.map((t) => t.hex) } satisfies api.BatchRequest);
  const waitMs = prover.gateways.patienceMs * 2 ** Math.min(Math.floor(misses / 2), 2);
  const request = { path: "/v1/transfers/batch", body, wait, waitMs, transfers: transfers.length, paying: true };
  return prover.gateways.call(request, signal, ({ results }: api.BatchReply) => {
    demand(results.length === transfers.length, `it gave ${results.length} results for ${transfers.length} transfers`);
    // So the same bytes go to the next gateway at once, and after the last there is a pause.
    const cutOff = wait && results.every((result) => result.reason === "cut_off");
    demand(!cutOff, "it holds the transfer, but is cut off from the chain");
    return results;
  });
}

/** Waits for the confirmed transfers to reach a status. One receipt speaks for a whole block. */
async function settle(prover: Prover, outcomes: Outcome[], wait: Paid, signal: AbortSignal): Promise<void> {
  const blocks = new Map<number | undefined, Outcome[]>();
  for (const o of outcomes) if (reached(o.status) && !reached(o.status, wait)) addTo(blocks, o.height, o);
  for (const block of blocks.values()) {
    for (let misses = 0; !signal.aborted; misses++) {
      const began = performance.now();
      const receipt = await prover.receipt(block[0]!.id, { wait, paying: true }, signal).catch(() => undefined);
      if (receipt) for (const outcome of block) confirm(outcome, receipt);
      if (reached(receipt?.status, wait)) break;
      await prover.gateways.moveOn(began, misses, signal);
    }
  }
}
