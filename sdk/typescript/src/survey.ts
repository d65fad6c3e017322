import type * as api from "./api.js";
import { leewayMs } from "./choice.js";
import { fromHex, Reader, toHex } from "./codec.js";
import { unlessAborted, within } from "./deadline.js";
import { isTimeout, SlowReplyError, TooLargeError } from "./errors.js";
import { allowingStale, type Gateways, type Request, type Stamp, withParameter } from "./gateways.js";
import { encodeLineage, mustStop } from "./lineage.js";
import { type HeaderProof, readBalanceProof, readHeaderProof, readLineage } from "./proofs.js";
import type { Verifier } from "./verifier.js";

/** A survey is repeated after the first of these, or after the second if some gateway did not answer it. */
const INTERVAL_MS = 600_000;
const SHORT_INTERVAL_MS = 60_000;
/** How many changes of signers a page has, unless it is the last. */
const LINEAGE_PAGE = 32;

const LINEAGE = allowingStale({ path: "/v1/lineage", tokenless: true });

/** A survey's question, unless a wallet needs its account. A change of signers is true however old a gateway's state is. */
const NEWEST_BLOCK = allowingStale({ path: "/v1/settings?proof=true", tokenless: true });

/** What one gateway has said in time, unchecked. Either part may be missing. */
interface Answer {
  /** The proof of its newest block. It has every change of signers that the client lacks, so it can be of any length. */
  newest?: { proof: HeaderProof; reply: Stamp & { body: unknown }; question: Request; tookMs: number };
  /** The failure of the question. */
  error?: unknown;
  /** Only the first of those changes, so an honest gateway can always give it in time. */
  next?: { switches: string; generation: number };
}

/** One survey. */
interface Flight {
  question: Request;
  /** For each gateway's answer. */
  limitMs: number;
  /** It began beside a call's first request, and so before anything was known of the link's speed. */
  isEarly?: boolean;
  answers?: Answer[];
  /** By `performance.now()`. */
  endedAt?: number;
}

const isWhole = ({ answers }: Flight) => answers!.every(({ newest }) => newest);
/** True of an early flight that some gateway did not answer. It counts only once a reply shows that its limit was enough. */
const isPartial = (flight: Flight) => flight.isEarly && !isWhole(flight);
const ifVouched = ({ newest }: Answer) => (newest?.reply.stale ? undefined : newest);

/**
 * Asks every gateway for its newest block, before the client believes its first proof and now and then after that. So
 * one honest gateway is enough to show the client that a liar's block is old, or that the keys which signed it have retired.
 */
export class Survey {
  /** The highest block that it has found. */
  newest = 0;
  /** It is waiting for some gateway. */
  isGathering = false;
  readonly #gateways: Gateways;
  readonly #verifier: Verifier;
  /** By the wall clock, since the other stands still while a phone sleeps. */
  #takenAtMs = -Infinity;
  #intervalMs = 0;
  #running?: Promise<Flight>;
  /** The last, if it was partial and no call has judged it yet. */
  #partial?: Flight;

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

  /** Whether every proof must wait for a survey. */
  get isOverdue(): boolean {
    return this.#gateways.urls.length > 1 && this.#latenessMs >= SHORT_INTERVAL_MS;
  }

  /** Does beside a request what its proof would have to wait for: it warms the verifier up, and starts a survey if one is due. */
  begin(question = NEWEST_BLOCK): Promise<Flight> | undefined {
    this.#verifier.warmUp();
    const sincePartialMs = performance.now() - (this.#partial?.endedAt ?? -Infinity);
    if (!this.isOverdue || this.#running || sincePartialMs < SHORT_INTERVAL_MS) return;
    return this.#start({ question, limitMs: this.#limitAfter(0), isEarly: true });
  }

  /**
   * `begin`, for a call. If the survey can answer the request, this waits for it, and returns the replies that have the newest
   * block, nearest first. No other gateway can have overtaken those.
   */
  async beginFor(request: Request, signal: AbortSignal): Promise<(Stamp & { body: unknown })[]> {
    const [question, began] = [request.servesSurvey && request.balance ? request : NEWEST_BLOCK, performance.now()];
    const [first, running] = [this.#gateways.preferred % this.#gateways.urls.length, this.begin(question)];
    if (!running || !request.servesSurvey) return [];
    await unlessAborted(running, signal);
    if (signal.aborted) return [];
    const answers = (await running).answers!;
    const vouched = answers.flatMap((answer) => ifVouched(answer) ?? []).sort((a, b) => a.tookMs - b.tookMs);
    if (vouched.length === 0) return [];
    await this.whenTaken(began, vouched[0]!.tookMs, signal).catch((error) => signal.aborted || Promise.reject(error));
    if (signal.aborted) return [];
    if (answers[first]!.error) this.#gateways.report(first, answers[first]!.error); // the call would have met it
    return vouched.flatMap((a) => (a.question === question && a.proof.header.height === this.newest ? a.reply : []));
  }

  /** A new connection takes three round trips. A gateway that needs longer than that, and than a second, is left out. */
  #limitAfter(tookMs: number): number {
    const { patienceMs } = this.#gateways;
    return Math.min(Math.max(3 * tookMs, patienceMs / 4), patienceMs);
  }

  /** Takes a survey if one is due. It is told of the request that has just been answered, to allow for a slow link. */
  async whenTaken(askedAt: number, tookMs: number, signal: AbortSignal): Promise<void> {
    while (this.#gateways.urls.length > 1 && this.#latenessMs >= 0) {
      if (this.#running && this.#latenessMs < SHORT_INTERVAL_MS) return; // so a busy client's calls do not all wait
      const [partial, limitMs] = [this.#partial, this.#limitAfter(tookMs)];
      // The link was up, and quick enough, while those were gathered.
      const answers =
        partial && limitMs <= partial.limitMs && askedAt <= partial.endedAt! ? partial.answers : undefined;
      const running = this.#running ?? this.#start({ question: NEWEST_BLOCK, limitMs, answers });
      await unlessAborted(running, signal);
      signal.throwIfAborted();
      if (!isPartial(await running)) return;
    }
  }

  /**
   * A survey outlives the call that began it. Otherwise a liar could answer just before each call's deadline, and no honest
   * gateway would ever have the time to.
   */
  #start(flight: Flight): Promise<Flight> {
    this.#partial = undefined;
    this.#running = this.#take(flight).finally(() => (this.#running = undefined));
    this.#running.catch(() => undefined); // the verifier keeps what must stop a call
    return this.#running;
  }

  /** Gathers a flight's answers, unless it has them, and finds the highest block that they prove. */
  async #take(flight: Flight): Promise<Flight> {
    const { signal } = new AbortController(); // each request has a limit of its own
    for (let again = !flight.answers; again;) {
      const known = this.#verifier.generation;
      flight.answers = await this.#gather(flight, signal);
      again = await this.#catchUp(flight.answers, known, signal);
    }
    flight.endedAt = performance.now();
    if (isPartial(flight)) return (this.#partial = flight);
    await this.#findNewest(flight.answers!);
    [this.#takenAtMs, this.#intervalMs] = [Date.now(), isWhole(flight) ? INTERVAL_MS : SHORT_INTERVAL_MS];
    return flight;
  }

  /** Returns an answer for each gateway. It has the client prefer the nearest as soon as that is known. */
  async #gather({ question, limitMs }: Flight, signal: AbortSignal): Promise<Answer[]> {
    const { urls, preferred: before } = this.#gateways;
    let [quickest, isChosen] = [undefined as Answer["newest"], false];
    let leeway: ReturnType<typeof setTimeout> | undefined;
    const choose = (nearest = quickest) => {
      if (isChosen || !nearest) return;
      isChosen = true;
      this.#gateways.preferNearer(before, nearest.reply.gateway);
      nearest.question.onNearest?.(nearest.reply.body as api.Account);
    };
    this.isGathering = true;
    const answers = await Promise.all(
      urls.map(async (_, gateway) => {
        const answer = await this.#ask(gateway, question, limitMs, signal);
        const vouched = ifVouched(answer);
        this.#gateways.choice.noteDistance(gateway, vouched?.tookMs);
        if (vouched && gateway === before % urls.length) choose(vouched);
        else if (vouched && !quickest) leeway = setTimeout(choose, leewayMs((quickest = vouched).tookMs));
        return answer;
      }),
    );
    this.isGathering = false;
    clearTimeout(leeway);
    choose();
    const [{ choice }, first] = [this.#gateways, before % urls.length];
    if (!isChosen && choice.isLost(first)) this.#gateways.preferNearer(before, choice.after([first]));
    return answers;
  }

  /**
   * Takes one request of a gateway whose proof comes promptly. Any other is asked for the next change of signers too. That
   * may outlast the limit only if the proof has begun to come, so a gateway that hangs costs no more for it.
   */
  async #ask(gateway: number, question: Request, timeoutMs: number, signal: AbortSignal): Promise<Answer> {
    const stop = new AbortController();
    const get = (request: Request, signal: AbortSignal) =>
      within({ signal, timeoutMs }, async (s) =>
        this.#gateways.exchange(gateway, await this.withKnownSigners(request), s),
      );
    let next: Promise<Answer["next"]> | undefined;
    const getNext = () =>
      (next ??= get(withParameter(LINEAGE, "limit", "1"), AbortSignal.any([signal, stop.signal]))
        .then(({ body }) => {
          const { switches } = body as api.Lineage;
          return { switches, generation: Reader.whole(fromHex(switches), readLineage).at(-1)?.next.generation ?? 0 };
        })
        .catch(() => undefined));
    const overdue = setTimeout(getNext, timeoutMs / 4);
    try {
      const [began, reply] = [performance.now(), await get(question, signal)];
      const bytes = fromHex((reply.body as api.Settings | api.Account).proof ?? "");
      const proof = question.balance
        ? { ...Reader.whole(bytes, readBalanceProof), retirement: [] }
        : Reader.whole(bytes, readHeaderProof);
      return { newest: { proof, reply, question, tookMs: performance.now() - began } };
    } catch (error) {
      const isTooLong = error instanceof TooLargeError || error instanceof SlowReplyError;
      if (isTooLong) await getNext();
      stop.abort();
      // It may not know the account.
      if (question.balance && !isTooLong && !isTimeout(error))
        return this.#ask(gateway, NEWEST_BLOCK, timeoutMs, signal);
      return { next: await next, error };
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
    for (const { newest } of answers)
      if (newest) await holds(this.#verifier.learn(toHex(encodeLineage(newest.proof.switches))));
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
    const proofs = answers
      .flatMap(({ newest }) => newest?.proof ?? [])
      .sort((a, b) => b.header.height - a.header.height);
    // From the top, since each takes a pairing.
    for (const proof of proofs)
      if (proof.header.height > this.newest && (await holds(this.#verifier.checkHeader(proof))))
        this.newest = proof.header.height;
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
