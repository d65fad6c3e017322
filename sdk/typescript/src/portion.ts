import { ProblemError } from "./errors.js";

/** Passes a link of 200 kbit/s in time. */
export const LEAST_PORTION = 256;
const MAX_HALVINGS = 5;

/**
 * How many transfers one request to a gateway may carry. A request that is too large for a slow link would otherwise
 * run out of time, and be repeated for ever.
 */
export class Portion {
  #halvings = 0;

  /** How many transfers to send or ask for, where a request may have at most a limit. */
  of(limit: number): number {
    return Math.min(limit, Math.max(limit >> this.#halvings, LEAST_PORTION));
  }

  /** Quarters the portion after a large request that fails slowly or is cut, and doubles it after a quick answer. */
  async note<T>(count: number, patienceMs: number, signal: AbortSignal, request: Promise<T>): Promise<T> {
    const began = performance.now();
    const isSlow = () => performance.now() - began >= patienceMs;
    try {
      const reply = await request;
      if (!isSlow()) this.#halvings = Math.max(this.#halvings - 1, 0);
      return reply;
    } catch (error) {
      const isOverloaded = error instanceof ProblemError && error.code === "overloaded";
      if ((isSlow() || wasCut(error)) && count > LEAST_PORTION && !signal.aborted && !isOverloaded)
        this.#halvings = Math.min(this.#halvings + 2, MAX_HALVINGS);
      throw error;
    }
  }
}

/**
 * Whether a request may have been cut. A proxy may hang up on a body that is too large, and a browser tells a page
 * nothing of a 413 that comes with no CORS header.
 */
function wasCut(error: unknown): boolean {
  const { code = "" } = (((error as Error)?.cause ?? error) as { code?: string } | undefined) ?? {};
  return (
    /^(ECONNRESET|EPIPE|UND_ERR_SOCKET|ERR_HTTP2_STREAM_ERROR)$/.test(code) || (error instanceof TypeError && !code)
  );
}

export const totalWeight = (transfers: { weight: number }[]) => transfers.reduce((sum, t) => sum + t.weight, 0);

/** The first transfers, up to a total weight. A full batch of long ones would be more than a gateway takes. */
export function leading<T extends { weight: number }>(transfers: T[], weight: number): T[] {
  const end = transfers.findIndex((t, i) => (weight -= t.weight) < 0 && i > 0);
  return end < 0 ? transfers : transfers.slice(0, end);
}
