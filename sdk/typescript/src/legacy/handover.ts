// Calls that begin below rule version 4, and find that the network has switched.

import type { Instant } from "../clock.js";
import { lookUp } from "../lookup.js";
import { type Outcome, reached, type SendOptions } from "../outcome.js";
import { endRefless, heirRefOf } from "../pay/cancel.js";
import type { Engine } from "../pay/engine.js";
import { OpenOrder } from "../pay/orders.js";
import { payAll } from "../pay/send.js";
import type { Payment } from "../payment.js";
import { checkpointOf } from "../span.js";
import { type LegacyWallet, MayBeStoredError, SwitchedError } from "./wallet.js";

/** Gives what the old engine's work gives, unless the wallet sees the switch before or during it. Then the new one's counts. */
export async function unlessSwitched<T>({ payer }: Engine, old: () => Promise<T>, anew: () => Promise<T>): Promise<T> {
  if (!payer.hasSeenRefs) {
    try {
      const result = await old();
      if (!payer.hasSeenRefs) return result;
    } catch (error) {
      if (!payer.hasSeenRefs) throw error;
    }
  }
  return anew();
}

/**
 * Has the ledger decide the payments that the switch finds unpaid. The store has the transfer of each that has a ref. One
 * that has none is ordered anew only once the fence is proven to have ended its transfer.
 */
export async function sendAcross(
  legacy: LegacyWallet,
  engine: Engine,
  payments: Payment[],
  options: SendOptions,
  began: Instant,
  signal: AbortSignal,
) {
  const { payer } = engine;
  const outcomes = await legacy.sendAll(payments, options, signal).catch((error) => {
    if (!(error instanceof SwitchedError) && (error instanceof MayBeStoredError || !payer.hasSeenRefs)) throw error;
  });
  if (!outcomes) return payAll(engine, payments, options, began, signal);
  if (!payer.hasSeenRefs) return outcomes;
  const unpaid = [...outcomes.keys()].filter((i) => !reached(outcomes[i]!.status));
  const explain = (some: Outcome[]) => (error: unknown) => {
    for (const outcome of some) if (outcome.status === "pending") outcome.reason = String(error);
  };
  for (const i of unpaid) Object.assign(outcomes[i]!, { status: "pending", reason: new SwitchedError().message });
  const unnamed = unpaid.filter((i) => !payments[i]!.ref).map((i) => outcomes[i]!);
  await lookUp(payer.prover, unnamed, signal)
    .then((hole) => hole ?? endRefless(engine, unnamed, signal))
    .catch(explain(unnamed));
  const again = unpaid.filter((i) => payments[i]!.ref || outcomes[i]!.reason === "fenced");
  const heirOf = ({ transfer }: Outcome) => new OpenOrder(heirRefOf(transfer), "minted", checkpointOf(payer.unfenced));
  const anew = await payAll(
    engine,
    again.map((i) => payments[i]!),
    options,
    began,
    signal,
    (n) => (payments[again[n]!]!.ref ? undefined : heirOf(outcomes[again[n]!]!)),
  ).catch(explain(again.map((i) => outcomes[i]!)));
  for (const [n, outcome] of anew?.entries() ?? []) outcomes[again[n]!] = outcome;
  return outcomes;
}
