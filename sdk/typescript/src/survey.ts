import type * as api from "./api.js";
import { fromHex, Reader, toHex } from "./codec.js";
import { unlessAborted, within } from "./deadline.js";
import { SlowReplyError, TooLargeError } from "./errors.js";
import { allowingStale, type Gateways, type Request, withParameter } from "./gateways.js";
import { encodeLineage, mustStop } from "./lineage.js";
import { readHeaderProof, readLineage } from "./proofs.js";
import type { Verifier } from "./verifier.js";

/** A survey is repeated after the first of these, or after the second if some gateway did not answer it. */
const INTERVAL_MS = 600_000;
const SHORT_INTERVAL_MS = 60_000;
/** How many changes of signers a page has, unless it is the last. */
const LINEAGE_PAGE = 32;

const LINEAGE = allowingStale({ path: "/v1/lineage", tokenless: true });

/** What one gateway has said in time, unchecked. Either part may be missing. */
interface Answer {
  /** The proof of its newest block. It has every change of signers that the client lacks, so it can be of any length. */
  newest?: { proof: Uint8Array; height: number; switches: string };
  /** Only the first of those changes, so an honest gateway can always give it in time. */
  next?: { switches: string; generation: number };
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
    const request = await this.withKnownSigners({ ...LINEAGE, doublings: 2 });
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

  /**
   * Takes a survey if one is due. It is told how long a request has just taken, to allow for a slow link. A survey outlives
   * the call that began it. Otherwise a liar could answer just before each call's deadline, and no honest gateway would
   * ever have the time to.
   */
  async whenTaken(tookMs: number, signal: AbortSignal): Promise<void> {
    const { urls, patienceMs } = this.#gateways;
    if (urls.length === 1 || this.#latenessMs < 0) return;
    if (this.#running && this.#latenessMs < SHORT_INTERVAL_MS) return; // so a busy client's calls do not all wait
    // A new connection takes three round trips. A gateway that needs longer than that, and than a second, is left out.
    const limitMs = Math.min(Math.max(3 * tookMs, patienceMs / 4), patienceMs);
    const running = (this.#running ??= this.#take(limitMs).finally(() => (this.#running = undefined)));
    await unlessAborted(running, signal);
    signal.throwIfAborted();
    await running;
  }

  async #take(limitMs: number): Promise<void> {
    const { signal } = new AbortController(); // each request has a limit of its own
    let answers: Answer[];
    for (;;) {
      const known = this.#verifier.generation;
      answers = await Promise.all(this.#gateways.urls.map((_, gateway) => this.#ask(gateway, limitMs, signal)));
      if (!(await this.#catchUp(answers, known, signal))) break;
    }
    await this.#findNewest(answers);
    const isWhole = answers.every(({ newest }) => newest);
    [this.#takenAtMs, this.#intervalMs] = [Date.now(), isWhole ? INTERVAL_MS : SHORT_INTERVAL_MS];
  }

  /**
   * Takes one request of a gateway whose proof comes promptly. Any other is asked for the next change of signers too. That
   * may outlast the limit only if the proof has begun to come, so a gateway that hangs costs no more for it.
   */
  async #ask(gateway: number, timeoutMs: number, signal: AbortSignal): Promise<Answer> {
    const stop = new AbortController();
    const get = (request: Request, signal: AbortSignal) =>
      within(
        { signal, timeoutMs },
        async (s) => (await this.#gateways.exchange(gateway, await this.withKnownSigners(request), s)).body,
      );
    let next: Promise<Answer["next"]> | undefined;
    const getNext = () =>
      (next ??= get(withParameter(LINEAGE, "limit", "1"), AbortSignal.any([signal, stop.signal]))
        .then((body) => {
          const { switches } = body as api.Lineage;
          return { switches, generation: Reader.whole(fromHex(switches), readLineage).at(-1)?.next.generation ?? 0 };
        })
        .catch(() => undefined));
    const overdue = setTimeout(getNext, timeoutMs / 4);
    try {
      // A change of signers is true however old the gateway's state is.
      const body = await get(allowingStale({ path: "/v1/settings?proof=true", tokenless: true }), signal);
      const proof = fromHex((body as api.Settings).proof ?? "");
      const { header, switches } = Reader.whole(proof, readHeaderProof);
      return { newest: { proof, height: header.height, switches: toHex(encodeLineage(switches)) } };
    } catch (error) {
      if (error instanceof TooLargeError || error instanceof SlowReplyError) await getNext();
      stop.abort();
      return { next: await next };
    } finally {
      clearTimeout(overdue);
      stop.abort();
    }
  }

  /**
   * Learns the changes of signers that the answers show, after those that were known. A gateway that has shown one, and
   * has not proven its newest block, may have had too many to tell. So this fetches the rest, and reports that all must be
   * asked again. Only a change that is true and new earns a gateway more time, so a liar cannot keep the client waiting.
   */
  async #catchUp(answers: Answer[], known: number, signal: AbortSignal): Promise<boolean> {
    for (const { newest } of answers) if (newest) await holds(this.#verifier.learn(newest.switches));
    const shown = this.#verifier.generation;
    const hadMore = await Promise.all(
      answers.map(async ({ newest, next }, gateway) => {
        if (newest || !next || !(await holds(this.#verifier.learn(next.switches)))) return false;
        // The next round goes on from where this fails.
        if (next.generation > shown) await holds(this.fetchLineage(gateway, signal));
        return next.generation > known;
      }),
    );
    return hadMore.includes(true);
  }

  /** It follows `#catchUp`, so that a block from retired keys is refused, and not believed and then contradicted. */
  async #findNewest(answers: Answer[]): Promise<void> {
    for (const { newest } of answers) {
      if (newest && newest.height > this.newest && (await holds(this.#verifier.header(newest.proof))))
        this.newest = newest.height;
    }
  }
}

/** Whether a step succeeds. It throws only what no other gateway could mend. */
async function holds(step: Promise<unknown>): Promise<boolean> {
  try {
    await step;
    return true;
  } catch (error) {
    if (mustStop(error)) throw error;
    return false;
  }
}
