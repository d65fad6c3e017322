// A proof of the present: a quorum's answers to a nonce, which show a block to be the newest without any clock.

import type * as api from "./api.js";
import { toHex } from "./codec.js";
import type { Gateways, Request, Stamp } from "./gateways.js";
import type { Header } from "./proofs.js";
import type { Survey } from "./survey.js";
import type { Verifier } from "./verifier.js";

export class Present {
  readonly #gateways: Gateways;
  readonly #verifier: Verifier;
  readonly #survey: Survey;
  /** No block above this height had been confirmed at this time, by `Date.now()`. */
  #sighted = { height: 0, atMs: -Infinity };

  constructor(gateways: Gateways, verifier: Verifier, survey: Survey) {
    this.#gateways = gateways;
    this.#verifier = verifier;
    this.#survey = survey;
  }

  /** A header that is at least as high as every block that was confirmed before the call. */
  async header(signal: AbortSignal): Promise<Header> {
    const [request, check] = await this.#request();
    return this.#gateways.call(request, signal, check);
  }

  /**
   * If a header would be refused for its date, its gateway may prove the present instead, since this clock or the
   * producer's may be wrong. Should that show a later block, the caller reads again.
   */
  async proveIfOld(header: Header, stamp: Stamp, oldestMs: number, signal: AbortSignal): Promise<void> {
    const { askedAtMs, gateway, stale } = stamp;
    const looksOld =
      askedAtMs - header.timeMs > oldestMs && this.ageMs(header, askedAtMs) > this.#gateways.currentWithinMs;
    if (!looksOld || stale || header.height < this.#survey.newest) return;
    try {
      const [request, check] = await this.#request();
      await check((await this.#gateways.ask(gateway, request, signal)) as api.Present);
    } catch {
      // The header then stays too old.
    }
  }

  /** Bounds how long before some time a checked header stopped being the newest: by its date, or by the signers' word. */
  ageMs({ height, timeMs }: Header, atMs: number): number {
    // A clock that has been set back since must not make the sighting last.
    const isSighted = height >= this.#sighted.height && Date.now() >= this.#sighted.atMs;
    return atMs - Math.max(timeMs, isSighted ? this.#sighted.atMs : -Infinity);
  }

  /** A request with a new nonce, and the check of its reply. */
  async #request(): Promise<[Request, (reply: api.Present) => Promise<Header>]> {
    const [nonce, atMs] = [crypto.getRandomValues(new Uint8Array(32)), Date.now()];
    const path = `/v1/present?nonce=${toHex(nonce)}`;
    const check = async ({ proof }: api.Present) => {
      const header = await this.#verifier.present(proof, nonce);
      this.#survey.newest = Math.max(this.#survey.newest, header.height);
      if (header.height >= this.#sighted.height) this.#sighted = { height: header.height, atMs };
      return header;
    };
    return [await this.#survey.proving({ path, tokenless: true, goal: "fetch" }), check];
  }
}
