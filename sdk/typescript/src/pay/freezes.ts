// Carrying out freezes and unfreezes, each in its account's first free turn.

import { instant } from "../clock.js";
import { inWaves } from "../deadline.js";
import { parseAddress, toAddress } from "../keys.js";
import { REUSED } from "../once/verdict.js";
import { type Outcome, reached, type SendOptions } from "../outcome.js";
import { InvalidPaymentError, type Payment, RefReusedError } from "../payment.js";
import { splitClose } from "../refundmemo.js";
import { checkpointOf } from "../span.js";
import { beginCall } from "../submit.js";
import { freeTurn, rankAt, takesTurn } from "../turns.js";
import type { Engine } from "./engine.js";
import { OpenOrder } from "./orders.js";

/** One of a call's payments. */
interface Taker {
  payment: Payment;
  turn: { number: number; ref?: string };
  order?: OpenOrder;
  outcome?: Outcome;
}

/** Admits some orders, and returns what became of them. If it throws, it has sent nothing. */
type CarryOut = (newOrders: () => OpenOrder[], options: SendOptions) => Promise<Outcome[]>;

/** `payAll` for payments of which some take turns. */
export async function payInTurns(
  { payer, orders }: Engine,
  payments: Payment[],
  options: SendOptions,
  signal: AbortSignal,
  carryOut: CarryOut,
): Promise<Outcome[]> {
  const [takers, conclude] = [takersOf(payments), beginCall(payer.prover)];
  const began = instant();
  if (payer.account.header) await payer.tryRefresh(0, signal, true);
  else await payer.refreshToSign(0, true, signal);
  // By the chain's dates, if nobody vouches that the proof is of the present.
  const orderedAtMs = payer.wasReadSince(began.wallMs) ? 0 : payer.clock.chainMs(began);
  // This is proven before any turn is found free, so it is a true claim.
  const since = checkpointOf(payer.account);
  const newOrder = (taker: Taker) => {
    const [{ payment, turn }, rival] = [taker, orders.byRef.get(taker.turn.ref ?? "")];
    if (rival) orders.drop(rival); // it is another order, and the ledger decides between the two
    const order = turn.ref ? new OpenOrder(turn.ref, "minted", since) : orders.create(payment.ref);
    return (taker.order = Object.assign(order, { payment, goesAlone: !!options.singly }));
  };
  const takeTurns = async (some: Taker[], options: SendOptions): Promise<void> => {
    await inWaves(some, signal, async (taker, signal) => {
      const { payment, turn } = taker;
      if (takesTurn(payment)) taker.turn = await freeTurn(payer.prover, payer.address, payment.to, turn.number, signal);
    });
    try {
      for (const [i, outcome] of (await carryOut(() => some.map(newOrder), options)).entries())
        some[i]!.outcome = outcome;
    } catch (error) {
      const taken = some.filter(({ turn, order }) => turn.ref && order?.use); // as the wallet's book may know
      if (!(error instanceof RefReusedError) || taken.length === 0) throw error;
      for (const { turn } of taken) turn.number++;
      return takeTurns(some, options);
    }
  };
  let left = [...new Set(takers)];
  await takeTurns(left, { ...options, wait: undefined }); // one that must take another turn waits for no anchor
  while ((left = left.filter((taker) => hasLostToEarlier(taker, since.height, orderedAtMs))).length > 0)
    await takeTurns(left, {}).catch(() => (left = [])); // they stay rejected
  const placed = [...new Set(takers)].map(({ outcome }) => outcome!).filter((o) => reached(o.status) && o.height! > 0);
  if (options.wait) await conclude(placed, options.wait, signal);
  return takers.map(({ outcome }) => outcome!);
}

/** Payments that do the same to one account share a taker. */
function takersOf(payments: Payment[]): Taker[] {
  const firstFor = new Map<string, Taker>();
  return payments.map((payment) => {
    const taker: Taker = { payment, turn: { number: 0 } };
    if (!takesTurn(payment)) return taker;
    const to = toAddress(parseAddress(payment.to));
    const first = firstFor.get(to) ?? firstFor.set(to, taker).get(to)!;
    if (first.payment.kind === payment.kind) return first;
    throw new InvalidPaymentError(
      `the call freezes and unfreezes ${to}, and its payments have no order; send one after the other`,
    );
  });
}

/**
 * Whether a payment must take the next turn, since its own went to one that was signed before its call began. It yields to a
 * later one. Between the same two blocks nothing shows which was later, and a freeze then goes on. If the proof at `since` may be
 * old, a block above it may still be from before the call, and its date shows that. A close counts as what it was meant for.
 */
function hasLostToEarlier(taker: Taker, since: number, orderedAtMs: number): boolean {
  const [{ payment, turn }, use, { transfer, id, status }] = [taker, taker.order!.use, taker.outcome!];
  if (!turn.ref || !use?.transfer) return false;
  const lead = use.transfer.since - since;
  const yields = lead > 0 || (lead === 0 && (payment.kind !== "freeze" || use.transfer.isClose));
  const predatesCall = use.timeMs < orderedAtMs && use.transfer.hex !== taker.order!.out?.hex;
  const closed = splitClose(use.transfer).refund;
  const closesEarlier = !!closed && closed < rankAt(since, payment.kind) && !taker.order!.state.closing;
  if (!predatesCall && !closesEarlier && (yields || (reached(status) && use.height > since))) return false;
  turn.number++;
  taker.outcome = { transfer, id, status: "rejected", reason: REUSED, rival: use.id };
  return true;
}
