// A read of an account that finds no good answer comes at last to the gateways that are lost, and each could take the whole
// patience. So once its first try has failed, it asks them all for their status, side by side. One that answers is then asked as
// any other. One that stays silent for the patience has had its chance.
//
// It takes every gateway's word to call an account unknown. So when one is late with that, all that are left are sounded.

import type { Choice } from "./choice.js";
import { sleep, within } from "./deadline.js";
import type { Goal, Reply } from "./decision.js";
import { isTimeout, SlowReplyError } from "./errors.js";

/** Stands for the answer of a gateway that a round has not waited for. */
export const STILL_SILENT = new Error("it has lately left a request unanswered");

interface Sounding {
  began: number;
  /** Gives nothing if the gateway has answered, or refused the connection. */
  silence: Promise<unknown>;
  isSpent?: boolean;
  /** The gateway was not known to be lost. */
  isWide: boolean;
}

/** Whether a round can do without the gateways that stay silent: another round will follow, or an old proof will do. */
export function mayLeaveLost({ goal, oldWillDo }: { goal?: Goal; oldWillDo?: boolean }, replies: Reply[]): boolean {
  const has = (kind: Reply["kind"]) => replies.some((reply) => reply.kind === kind);
  return has("old") ? !!oldWillDo : goal === "absent" && has("busy") && !has("absent");
}

/** The questions of one call, by gateway. */
export class Soundings {
  readonly #open = new Map<number, Sounding>();
  readonly #ended = new AbortController();

  constructor(
    readonly choice: Choice,
    readonly askStatus: (gateway: number, signal: AbortSignal) => Promise<unknown>,
    readonly signal: AbortSignal,
  ) {}

  /** Sounds the lost gateways that a round has not tried yet, or all of those. */
  begin(tried: number[], isWide = false): void {
    for (let gateway = 0; gateway < this.choice.count; gateway++) {
      const [last, isLost] = [this.#open.get(gateway), this.choice.isLost(gateway)];
      if (!isLost && (!last?.isWide || last.isSpent)) this.#open.delete(gateway);
      if (
        (isLost || isWide) &&
        (this.#open.get(gateway)?.isSpent ?? !this.#open.has(gateway)) &&
        !tried.includes(gateway)
      ) {
        const silence = this.askStatus(gateway, this.#ended.signal).then(
          () => undefined,
          (error: unknown) => (isTimeout(error) && !(error instanceof SlowReplyError) ? error : undefined),
        );
        this.#open.set(gateway, { began: performance.now(), silence, isWide: !isLost });
      }
    }
  }

  has(gateway: number): boolean {
    return this.#open.has(gateway);
  }

  /** Waits for a gateway's sounding, for at most so long after it began. It returns an error unless the gateway is to be asked. */
  async heed(gateway: number, mostMs: number): Promise<unknown> {
    const sounding = this.#open.get(gateway)!;
    const leftMs = Math.max(sounding.began + mostMs - performance.now(), 0);
    const silence = await within({ signal: this.signal }, (s) =>
      Promise.race([sounding.silence, sleep(leftMs, s).then(() => STILL_SILENT)]),
    );
    sounding.isSpent = silence !== STILL_SILENT;
    return silence;
  }

  end(): void {
    this.#ended.abort();
  }
}
