// From a call's orders to its outcomes.

import { type Instant, instant } from "../clock.js";
import { inWaves, within, yieldIfDue } from "../deadline.js";
import { HOLE_PATIENCES } from "../incoming.js";
import { settle } from "../inquiry.js";
import { REUSED } from "../once/verdict.js";
import { confirm, type Outcome, reached, type SendOptions } from "../outcome.js";
import { type Payment, RefReusedError, wasSignedAs } from "../payment.js";
import { KEYS_CHANGED } from "../presentkeys.js";
import { refundedId } from "../refundmemo.js";
import { proveRejected } from "../rejection.js";
import { beginCall, MAX_KEPT_RECEIPTS, mayBeAnchored } from "../submit.js";
import { takesTurn } from "../turns.js";
import { Admission, AGAIN } from "./admit.js";
import { Carrier } from "./carry.js";
import type { Engine } from "./engine.js";
import { payInTurns } from "./freezes.js";
import type { OpenOrder } from "./orders.js";
import { bodyOfStandIn, signStandIns } from "./standin.js";

/** What has become of a ref. It names a transfer only if one has paid the ref, or the wallet has signed one to pay it. */
export type RefOutcome = Omit<Outcome, "transfer" | "id"> & Partial<Pick<Outcome, "transfer" | "id">>;

/** `sendAll` where the ledger has refs. */
export async function payAll(
  engine: Engine,
  payments: Payment[],
  options: SendOptions,
  began: Instant,
  signal: AbortSignal,
  /** Gives the order of a payment whose ref has been chosen already. */
  orderFor?: (place: number) => OpenOrder | undefined,
) {
  if (!orderFor && payments.some(takesTurn))
    return payInTurns(
      engine,
      payments,
      options,
      signal,
      (newOrders, options) => carryOut(engine, newOrders, signal, options, began) as Promise<Outcome[]>,
    );
  let orders: OpenOrder[] = [];
  const newOrders = () =>
    (orders = payments.map((payment, i) =>
      Object.assign(orderFor?.(i) ?? engine.orders.create(payment.ref), { payment, goesAlone: !!options.singly }),
    ));
  const outcomes = (await carryOut(engine, newOrders, signal, options, began)) as Outcome[];
  // It is an error if the ref was used before the call, and always for a refund, which has lost only its number.
  const isRefused = ({ paying, use }: OpenOrder) =>
    !paying || refundedId(paying.memo) || use!.timeMs <= engine.payer.clock.chainMs(began);
  if (outcomes.length > 0 && outcomes.every(({ reason }) => reason === REUSED) && orders.every(isRefused))
    throw new RefReusedError(`the ref "${payments[0]!.ref}" was paid by ${outcomes[0]!.rival}, with other terms`);
  return outcomes;
}

/** Admits some orders, and returns what became of them. If it throws, it has sent nothing. */
export function carryOut(
  engine: Engine,
  newOrders: () => OpenOrder[],
  signal: AbortSignal,
  { wait, onProgress, onSigned, claims, repeats }: SendOptions = {},
  began = instant(),
): Promise<RefOutcome[]> {
  const conclude = beginCall(engine.payer.prover);
  const decide = async (): Promise<RefOutcome[]> => {
    const admission = new Admission(engine, newOrders(), began, claims);
    await admission.recall();
    try {
      await admission.admit(signal);
    } catch (error) {
      if (error === AGAIN && !signal.aborted) return yieldIfDue().then(decide);
      if (!admission.endsPending(error, signal)) throw error;
      return outcomesOf(engine, admission, String(error));
    }
    if (repeats) for (const order of admission.orders) order.isRepeated = true;
    onSigned?.();
    await new Carrier(engine, admission.orders, began.monotonicMs, onProgress).deliver(signal);
    const outcomes = await outcomesOf(engine, admission);
    const isEnded = (o: RefOutcome, i: number) =>
      admission.orders[i]!.isEndedByKeys && o.status === "pending" && o.transfer;
    await proveEndedByKeys(engine, outcomes.filter(isEnded) as Outcome[], signal);
    return outcomes;
  };
  return engine.keeper.keepCurrentDuring(decide).then(async (outcomes) => {
    const paid = outcomes.filter(({ status }) => reached(status));
    // One with no height is in the opening balances, or else only the caller of `reconcile` knows where it is.
    if (engine.payer.prover.genesis.settings.earlierChain) for (const o of paid) if (!o.height) o.status = "final";
    const placed = paid.filter((o): o is Outcome => o.height! > 0 && o.transfer !== undefined);
    if (outcomes.length <= MAX_KEPT_RECEIPTS)
      await fetchReceipts(
        engine,
        placed.filter((o) => !o.receipt),
        signal,
      );
    await conclude(placed, wait, signal);
    engine.payer.doubtPricesAfter(outcomes);
    return outcomes;
  });
}

/** Looks for the proofs that decide orders which a change of keys has ended. Without one they stay pending. */
async function proveEndedByKeys({ payer: { prover, address } }: Engine, ended: Outcome[], signal: AbortSignal) {
  if (ended.length === 0) return;
  for (const outcome of ended) outcome.reason = KEYS_CHANGED;
  const timeoutMs = HOLE_PATIENCES * prover.gateways.patienceMs;
  await within({ signal, timeoutMs }, (brief) => proveRejected(prover, address, ended, brief)).catch(() => undefined);
}

/** A book keeps no receipts. An outcome stands without one. */
async function fetchReceipts({ payer: { prover } }: Engine, outcomes: Outcome[], signal: AbortSignal): Promise<void> {
  if (outcomes.length === 0) return;
  await within({ signal, timeoutMs: 2 * prover.gateways.patienceMs }, (brief) =>
    inWaves(outcomes, brief, (outcome, signal) =>
      prover.receipt(outcome.id, { tokenless: true, goal: "search", ...prover.about(outcome.transfer) }, signal).then(
        (receipt) => confirm(outcome, receipt),
        () => undefined,
      ),
    ),
  );
}

/** It never throws, since the call may have paid. */
async function outcomesOf(engine: Engine, { orders, wanted }: Admission, unadmitted?: string): Promise<RefOutcome[]> {
  const [view, { chainId }] = [engine.orders.view(true), engine.payer.prover.genesis];
  const outcomes = orders.map((order, i) => {
    const outcome: RefOutcome = {
      transfer: order.paying ?? order.old,
      status: "pending",
      reason: unadmitted ?? order.reason,
    };
    const [payment, { state }] = [wanted[i], order];
    settle({
      outcome,
      subject: { naming: state.naming, isUnsigned: payment && !order.paying },
      memo: payment?.memo,
      hasTerms: payment && ((t) => wasSignedAs(payment, t)),
      evidence: state.evidence(view),
      refUser: order.use,
    });
    if (outcome.status === "rejected") engine.orders.drop(order);
    if (order.mayBeAnchored) mayBeAnchored.add(outcome as Outcome);
    return outcome;
  });
  const bare = [...outcomes.keys()].filter((i) => wanted[i] && !outcomes[i]!.transfer);
  const bodies = bare.map((i) => bodyOfStandIn(engine, orders[i]!.ref, wanted[i]!));
  for (const [n, standIn] of (await signStandIns(engine.payer, bodies)).entries())
    outcomes[bare[n]!]!.transfer = standIn;
  for (const outcome of outcomes) outcome.id ??= outcome.transfer?.id(chainId);
  return outcomes;
}
