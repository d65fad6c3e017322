// A pocket's first hold pays for the pocket's records, and the ledger takes whatever fee a hold has. So of a wallet's holds for
// one new pocket only one is priced as the first. The others wait for it.

import { inWaves } from "../deadline.js";
import { addTo } from "../outcome.js";
import type { Payer } from "../payer.js";
import type { Payment } from "../payment.js";
import { leastFee, type Priced } from "../terms.js";
import type { OrderState } from "../once/order.js";
import type { Use } from "../use.js";

/** An open order. */
interface Order {
  state: OrderState;
  payment?: Payment & Priced;
  use?: Use;
  calls: number;
}

/** Bounds the decided holds that are remembered. Only a read of the pocket that overlaps such a hold needs it. */
const MAX_REMEMBERED = 1024;

export class FirstHolds {
  readonly #payer: Payer;
  readonly #byPocket = new Map<string, Order>();
  /** What a hold would have paid, had another not been its pocket's first. */
  readonly #feeIfFirst = new WeakMap<Order, bigint>();

  constructor(payer: Payer) {
    this.#payer = payer;
  }

  /** Takes the mark off a new hold whose pocket has a first one in another call. */
  defer(order: Order, hold: Payment & Priced): void {
    if (!hold.isFirstHold || this.#claim(order, hold.pocket!.address)) return;
    if (!hold.fee) this.#feeIfFirst.set(order, leastFee(hold, this.#payer.currency));
    hold.isFirstHold = false;
  }

  /** Learns which of some holds would now be their pockets' first, and so cost more, and which no longer would. */
  async find(orders: Order[], signal: AbortSignal): Promise<void> {
    const byPocket = new Map<string, Order[]>();
    for (const o of orders)
      if (o.payment?.kind === "hold" && !o.state.closing && !o.use) addTo(byPocket, o.payment.pocket!.address, o);
    await inWaves([...byPocket], signal, async ([pocket, holds], signal) => {
      const isNew = !(await this.#payer.prover.accountIfKnown(pocket, signal, true))?.deadline;
      for (const order of holds) {
        const fee = this.#feeIfFirst.get(order) ?? 0n;
        order.payment!.isFirstHold = isNew && this.#claim(order, pocket);
        if (order.payment!.isFirstHold && fee > order.state.fee) order.state.fee = fee;
        const least = leastFee(order.payment!, this.#payer.currency);
        if (!isNew && !order.payment!.fee && least < order.state.fee) order.state.fee = least;
      }
    }).catch(() => undefined); // they are read again after the next pass
  }

  /** Whether an order's hold is to be priced as its pocket's first, given that no proof shows an earlier one. */
  #claim(order: Order, pocket: string): boolean {
    const first = this.#byPocket.get(pocket) ?? order;
    const stands = first.use ? first.use.transfer?.kind === "hold" : first.calls > 0 && !first.state.closing;
    if (first !== order && stands) return false;
    if (this.#byPocket.size >= MAX_REMEMBERED)
      for (const [address, { calls }] of this.#byPocket) if (calls === 0) this.#byPocket.delete(address);
    this.#byPocket.set(pocket, order);
    return true;
  }
}
