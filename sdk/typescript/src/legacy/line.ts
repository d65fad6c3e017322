// The end of an outage wakes all the calls that were waiting to sign, in no order. Nonces are confirmed in order, and a busy
// sender's backlog takes many blocks. So a call that waited a minute would wait for all those blocks too, if it happened to sign last.

import { unlessAborted, within } from "../deadline.js";

/** The calls that have yet to sign. */
export class Line {
  /** Settles when every call that has joined so far has left. */
  #emptied: Promise<unknown> = Promise.resolve();

  /**
   * Runs a call's signing. If the call has been held up, its `awaitTurn` lets the earlier ones sign first. One of those may be
   * stuck for a reason of its own, so that waits only a little over one patience: the other may be pausing before it asks again.
   */
  join<T>(patienceMs: number, signal: AbortSignal, sign: (awaitTurn: () => Promise<void>) => Promise<T>): Promise<T> {
    const [earlier, joinedAt] = [this.#emptied, performance.now()];
    const signing = sign(async () => {
      if (performance.now() - joinedAt > patienceMs)
        await within({ signal, timeoutMs: Math.ceil(1.2 * patienceMs) }, (s) => unlessAborted(earlier, s));
    });
    this.#emptied = Promise.allSettled([earlier, signing]).then(() => {});
    return signing;
  }
}
