// Two kinds of order do harm if a transfer from another machine overtakes them: a hold that is priced as its pocket's first, and
// an unfreeze that takes no turn. Signed for the account's exact nonce, such a transfer is ended by any that overtakes it, and its
// wallet looks again. Only one transfer in a block can have that nonce, so an order among others goes with the usual claim.

import type { Instant } from "../clock.js";
import { leastFee } from "../terms.js";
import type { Engine } from "./engine.js";
import type { OpenOrder } from "./orders.js";

/** Keeps an account that is busy elsewhere from starving the order. */
const EXACT_TRIES = 3;
/** How long an order must last to afford those tries. */
const LEAST_TIME_MS = 60_000;

/** The one of a call's orders that may have the exact nonce. Later holds for its pocket do not count against it, since they wait for it. */
export function soleExact({ orders }: Engine, call: OpenOrder[]): OpenOrder | undefined {
  const [first] = call;
  const { kind, ref, pocket } = first?.payment ?? {};
  if (kind !== "hold" && !(kind === "unfreeze" && ref)) return undefined;
  const isRival = (o: OpenOrder) =>
    o !== first && (kind !== "hold" || o.payment?.kind !== "hold" || o.payment.pocket?.address !== pocket?.address);
  for (const o of orders.byRef.values()) if (o.calls > 0 && isRival(o)) return undefined;
  return call.some(isRival) ? undefined : first;
}

/** For the order that `soleExact` gives, once it has been priced. */
export function tryExact({ payer }: Engine, { payment, state }: OpenOrder, began: Instant): void {
  const paysReserves = !payment!.fee && state.fee > leastFee({ ...payment!, isFirstHold: false }, payer.currency);
  const hasTime = state.closeAtMs >= payer.clock.ownMs(began) + LEAST_TIME_MS;
  if ((paysReserves || payment!.kind !== "hold") && hasTime) state.exactTries = EXACT_TRIES;
}
