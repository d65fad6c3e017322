// While there is no quorum, no gateway does better than another, and reads pile up. Whatever each of them asks again, the gateways
// must answer for all of them, in the time that payments need once blocks come.

/** How long a gateway waits for what a token has seen. A refusal that late is no sign of a stall, and was a rest itself. */
const HELD_REFUSAL_MS = 1000;

/** From half of a pause to all of it, so that clients do not all come back together. */
export const jitter = (longestMs: number) => (longestMs * (1 + Math.random())) / 2;

/** What one read has seen of gateways that no quorum vouches for. */
export class Outage {
  /** A whole round has found no other kind. */
  isEverywhere = false;
  #stalled = 0;
  #rests = 0;

  /**
   * Says how long to wait after such a refusal, before the next gateway is asked. One that is cut off says nothing of the others, but
   * two that are not have both found the chain at a halt. A read that no payment waits for rests longest.
   */
  restMs(refusal: { tookMs: number; isCutOff: boolean }, isForPayment: boolean, patienceMs: number): number {
    if (refusal.tookMs >= HELD_REFUSAL_MS) return 0;
    if (!refusal.isCutOff) this.#stalled++;
    if (this.#stalled < 2 && !this.isEverywhere) return 0;
    const rests = this.#rests++;
    if (isForPayment) return jitter((patienceMs / 8) * 2 ** Math.min(rests, 2));
    return jitter(patienceMs / 2) + (patienceMs / 4) * Math.min(rests, 1);
  }

  /** Whether the read has sat out an outage. The gateway that then answers is no better than the wallet's own. */
  get hasRested(): boolean {
    return this.#rests > 0;
  }
}
