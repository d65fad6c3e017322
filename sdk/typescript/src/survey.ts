import type * as api from "./api.js";
import { fromHex, Reader } from "./codec.js";
import { unlessAborted, within } from "./deadline.js";
import { allowingStale, type Gateways, type Request } from "./gateways.js";
import { mustStop } from "./lineage.js";
import { readHeaderProof } from "./proofs.js";
import type { Verifier } from "./verifier.js";

/** A survey is repeated after the first of these, or after the second if some gateway did not answer it. */
const INTERVAL_MS = 600_000;
const SHORT_INTERVAL_MS = 60_000;
/** How many changes of signers a page has, unless it is the last. */
const LINEAGE_PAGE = 32;

/** A gateway's newest block, unchecked. */
interface Claim {
  proof: Uint8Array;
  height: number;
  /** Of the signer set that its switch blocks lead to, or 0 if it has none. */
  generation: number;
}

/**
 * Asks every gateway for its newest block, before the client believes its first proof and now and then after that. So
 * one honest gateway is enough to show the client that a liar's block is old, or that the keys which signed it have retired.
 */
export class Survey {
  /** The highest block that it has found. */
  newest = 0;
  readonly #gateways: Gateways;
  readonly #verifier: Verifier;
  /** By the wall clock, since the other stands still while a phone sleeps. */
  #takenAtMs = -Infinity;
  #intervalMs = 0;
  #running?: Promise<void>;
  /**
   * How long the calls that ended during this survey have given the gateways. It counts, or a gateway that hangs would
   * fail every call with a short deadline.
   */
  #waitedMs = 0;

  constructor(gateways: Gateways, verifier: Verifier) {
    this.#gateways = gateways;
    this.#verifier = verifier;
  }

  /** Marks a request whose reply is a proof. */
  async proving(request: Request): Promise<Request> {
    return { ...(await this.withKnownSigners(request)), survey: this };
  }

  /** Has a request's proof leave out the changes of signers that the client knows. */
  async withKnownSigners(request: Request): Promise<Request> {
    await this.knownSigners(); // so the wait for the cache, or a conflict in it, is no gateway's failure
    return { ...request, lineage: this };
  }

  knownSigners(): Promise<string> {
    return this.#verifier.knownSigners();
  }

  /**
   * Learns a gateway's changes of signers page by page. It goes on only after a whole page that is new and true, so a
   * liar can keep it no longer than a slow link would. What it has learnt stays, even if it fails.
   */
  async fetchLineage(gateway: number, signal: AbortSignal): Promise<void> {
    // The doublings allow for a link of 1.5 Mbit/s.
    const request = await this.withKnownSigners(allowingStale({ path: "/v1/lineage", tokenless: true, doublings: 2 }));
    for (let before = -Infinity; this.#verifier.generation >= before + LINEAGE_PAGE;) {
      before = this.#verifier.generation;
      const { body } = await this.#gateways.exchange(gateway, request, signal);
      await this.#verifier.learn((body as api.Lineage).switches);
    }
  }

  /** Negative until a survey is due. */
  get #latenessMs(): number {
    return Math.abs(Date.now() - this.#takenAtMs) - this.#intervalMs;
  }

  /** Takes a survey if one is due. It is told how long a request has just taken, to allow for a slow link. */
  async whenTaken(tookMs: number, signal: AbortSignal): Promise<void> {
    const { urls, patienceMs } = this.#gateways;
    while (this.#running) {
      if (this.#latenessMs < SHORT_INTERVAL_MS) return; // so a busy client's calls do not all wait
      await unlessAborted(this.#running, signal);
      signal.throwIfAborted();
    }
    if (urls.length === 1 || this.#latenessMs < 0) return;
    // A new connection takes three round trips. A gateway that needs longer than that, and than a second, is left out.
    const limitMs = Math.min(Math.max(3 * tookMs, patienceMs / 4), patienceMs);
    await (this.#running = this.#take(limitMs, signal).finally(() => (this.#running = undefined)));
  }

  async #take(limitMs: number, signal: AbortSignal): Promise<void> {
    const began = performance.now();
    const claims = await within({ signal, timeoutMs: Math.max(limitMs - this.#waitedMs, 0) }, (s) => this.#gather(s));
    this.#waitedMs += performance.now() - began;
    await this.#learn(claims);
    const isWhole = claims.length === this.#gateways.urls.length;
    if (!isWhole) signal.throwIfAborted();
    [this.#takenAtMs, this.#intervalMs, this.#waitedMs] = [Date.now(), isWhole ? INTERVAL_MS : SHORT_INTERVAL_MS, 0];
  }

  /** Returns the claims of the gateways that answer in time. */
  async #gather(signal: AbortSignal): Promise<Claim[]> {
    // A change of signers is true however old the gateway's state is.
    const request = await this.proving(allowingStale({ path: "/v1/settings?proof=true", tokenless: true }));
    const claims = await Promise.allSettled(
      this.#gateways.urls.map(async (_, gateway) => {
        const { body } = await this.#gateways.exchange(gateway, request, signal);
        const proof = fromHex((body as api.Settings).proof ?? "");
        const { header, switches } = Reader.whole(proof, readHeaderProof);
        return { proof, height: header.height, generation: switches.at(-1)?.next?.generation ?? 0 };
      }),
    );
    return claims.flatMap((claim) => (claim.status === "fulfilled" ? [claim.value] : []));
  }

  /** The newest signers go first, so that a block from retired keys is refused, and not believed and then contradicted. */
  async #learn(claims: Claim[]): Promise<void> {
    for (const { proof, height, generation } of claims.sort(
      (a, b) => b.generation - a.generation || b.height - a.height,
    )) {
      if (height <= this.newest && generation === 0) continue; // it could add nothing
      try {
        await this.#verifier.header(proof);
        this.newest = Math.max(this.newest, height);
      } catch (error) {
        if (mustStop(error)) throw error;
      }
    }
  }
}
