import { POLL_MS, sleep } from "../database.js";

/**
 * Says when a refusal may reject an order. A restore may have lost that order's transfer, which no proof shows while it is
 * pending. The wallet then sets funds aside for open transfers that the lost one can still beat. So a refusal counts only if none
 * was open, or once a transfer that this term has signed is confirmed, since that has taken the nonce of any lost one.
 */
export class SignedOrders {
  /** By ref, and true for those that this term has signed. */
  readonly #open = new Map<string, boolean>();
  #added = 0;
  #hasNonce = false;

  add(ref: string | undefined, inThisTerm: boolean): void {
    if (!ref || this.#open.has(ref)) return; // a higher fee takes no other nonce
    this.#open.set(ref, inThisTerm);
    this.#added++;
  }

  remove(ref: string, isPaid: boolean): void {
    this.#hasNonce ||= isPaid && this.#open.get(ref) === true;
    this.#open.delete(ref);
  }

  /** Comes before a call of the wallet. Its result comes after, and says whether that call's refusal counts. */
  watch(): () => boolean {
    const [hadNonce, wereOpen, added] = [this.#hasNonce, this.#open.size > 0, this.#added];
    return () => hadNonce || (!wereOpen && added === this.#added);
  }

  /** Resolves once a refusal could count. The refused order does not wait for itself. */
  async settled(refused: string, signal: AbortSignal): Promise<void> {
    this.remove(refused, false);
    while (!this.watch()() && (await sleep(POLL_MS, signal)));
    signal.throwIfAborted();
  }
}
