// A gateway can die, or lose its producer, while a payment waits there. So a payment that is late goes to a second gateway too,
// and the first proof wins. Under overload every payment is late, so such hedges are rationed, and the second gateway is asked first.

import type { Choice } from "./choice.js";
import { sleep, within } from "./deadline.js";

/**
 * A posting of more transfers than the first is dear to send twice, and may be late only for its size. So it is hedged only where
 * blocks are quicker than the second, and only if its gateway is lost.
 */
export const [MAX_HEDGED, QUICK_INTERVAL_MS] = [16, 500];
/** How long a gateway that is well may take to give its status, beyond the round trip. */
const SILENT_AFTER_MS = 250;
/** A client may hedge so many requests in a row, and after that one for each so many answers that are on time. */
const [BURST, ANSWERS_PER_HEDGE] = [8, 10];
/** Bounds the other gateways that a late request turns to, while each is silent. */
const MAX_ASKED = 3;
/** How long after its block is sealed a payment may be unconfirmed, in calm, with signers in five regions. */
const WORLDWIDE_VOTES_MS = 650;
/** Bounds how long before a payment is late the second gateway is asked about it. */
const MAX_LEAD_MS = 100;
/** A stall will probably last as long again. So a late payment asks after it again only then, or else after this. */
const LONGEST_STALL_PAUSE_MS = 4000;
/**
 * A read of a balance is late after these. A gateway gives an answer that may be old at once, and any other after a round of
 * questions to the signers.
 */
export const [LATE_OLD_READ_MS, LATE_READ_MS] = [350, WORLDWIDE_VOTES_MS];

const expectedWaitMs = (intervalMs: number): number => 1.25 * intervalMs + WORLDWIDE_VOTES_MS;

/** What a gateway says of itself. */
export interface Condition {
  /** Its height, if no quorum vouches for it. */
  staleAt?: number;
  staleForMs?: number;
  /** How long its oldest transfer has waited. */
  backlogMs: number;
}

/** Gives nothing for a gateway that does not answer. */
type Asker<T> = (gateway: number, signal: AbortSignal) => Promise<T | undefined>;

/**
 * Gets a gateway's condition. It first asks the signers, so it shows a stall from its beginning, and across the world that takes about
 * `SILENT_AFTER_MS`. If it is asked `atOnce`, one that is well answers with no wait.
 */
type ConditionAsker = (gateway: number, signal: AbortSignal, atOnce?: boolean) => Promise<Condition | undefined>;

/** A read that has become late at a gateway. */
interface LateRead<T> {
  /** The last is that one. */
  tried: number[];
  /** After which it did. */
  lateMs: number;
  /** Only a balance is cheap enough to be read twice while that gateway is well. */
  isBalance: boolean;
  ask: Asker<T>;
  /** Whether an answer is stale, or a refusal that may pass. */
  isPutOff(reply: T): boolean;
}

/** Some transfers in their first wait. */
interface Waiting {
  gateway: number;
  isLarge: boolean;
  intervalMs: number;
  sentAt: number;
  /** The gateways that would not take them as a hedge. They go to another only if the first is lost. */
  refused: number[];
  /** The wallet's own reason to send no hedge just now. It is given the wait that counts as late. */
  isHeldBack(lateMs: number): boolean;
  /** Whether a gateway has lately had no room for the wallet, and is to be left alone. */
  isCongested(gateway: number): boolean;
  /** Is told once that another gateway has no quorum, and of its height. */
  onStall(height: number): void;
}

/** What a client has measured of its waits, and how many hedges it may send. */
export class Hedging {
  readonly #choice: Choice;
  readonly #ask: ConditionAsker;
  /** A moving average of the waits that ended in a confirmation. */
  #usualMs?: number;
  /** In answers that were on time. */
  #debt = 0;
  /** When each gateway was last asked to show that it is well. */
  readonly #probedAt: number[] = [];

  constructor(choice: Choice, ask: ConditionAsker) {
    this.#choice = choice;
    this.#ask = ask;
  }

  /** A third more than the usual wait. A gateway can stretch that, so it stays near what the interval implies. */
  #lateAfterMs(intervalMs: number): number {
    const expectedMs = expectedWaitMs(intervalMs);
    if (this.#usualMs === undefined) return expectedMs;
    return Math.min(Math.max((4 * this.#usualMs) / 3, expectedMs - WORLDWIDE_VOTES_MS / 2), 2 * expectedMs);
  }

  noteOnTime(): void {
    this.#debt = Math.max(this.#debt - 1, 0);
  }

  noteConfirmed(tookMs: number): void {
    this.noteOnTime();
    this.#usualMs = (7 * (this.#usualMs ?? tookMs) + tookMs) / 8;
  }

  /** Bounds the gateways that a late request has been to, if it had tried so many before. */
  #longestLap(tried: number): number {
    return Math.min(tried + MAX_ASKED, this.#choice.count);
  }

  #spend(): boolean {
    if (this.#debt + ANSWERS_PER_HEDGE > BURST * ANSWERS_PER_HEDGE) return false;
    this.#debt += ANSWERS_PER_HEDGE;
    return true;
  }

  /**
   * Waits until a posting should go to another gateway too, and returns that one. It returns nothing if the signal aborts first.
   *
   * In a surge a hedge would double the load, and in a stall it would only add to a backlog. So a gateway with no quorum gets none.
   * Nor does one whose own payments are late, unless the first gateway is lost, and the posting has waited longer than any of those.
   */
  async second(p: Waiting, signal: AbortSignal): Promise<number | undefined> {
    const [choice, lateMs, waitedMs] = [
      this.#choice,
      this.#lateAfterMs(p.intervalMs),
      () => performance.now() - p.sentAt,
    ];
    const leadMs = p.isLarge ? SILENT_AFTER_MS : Math.min(choice.tripMs(choice.after([p.gateway], true)), MAX_LEAD_MS);
    if (1 + p.refused.length >= this.#longestLap(1)) return;
    let isRationed = false;
    for (let pauseMs = p.refused.length > 0 ? 0 : lateMs - leadMs; ; pauseMs = waitedMs()) {
      await sleep(pauseMs, signal);
      if (signal.aborted) return;
      if (p.isHeldBack(lateMs)) continue;
      isRationed = p.refused.length === 0 && !p.isLarge && this.#spend();
      if (isRationed || (await this.#findsLost(p.gateway, signal))) break;
    }
    const ask: Asker<Condition> = async (gateway, s) => (p.isCongested(gateway) ? undefined : this.#ask(gateway, s));
    for (let again: number | undefined, hasStalled = false, wasStale = false; !signal.aborted;) {
      const [gateway, said]: [number?, Condition?] =
        again === undefined ? ((await this.#seek(p, ask, !wasStale, signal)) ?? []) : [again, await ask(again, signal)];
      let pauseMs = waitedMs();
      [again, wasStale] = [undefined, said?.staleAt !== undefined];
      if (said?.staleAt !== undefined) {
        choice.noteLost(gateway!); // it may be alone in that
        if (!hasStalled) p.onStall(said.staleAt);
        [isRationed, hasStalled] = [false, true];
        pauseMs = Math.max(pauseMs, Math.min(said.staleForMs ?? 0, LONGEST_STALL_PAUSE_MS));
      } else if (said) {
        const isPrompt = said.backlogMs <= expectedWaitMs(p.intervalMs) && (isRationed || choice.isLost(p.gateway));
        const isFarBehind = said.backlogMs > pauseMs + SILENT_AFTER_MS;
        if (isPrompt || (!isFarBehind && (await this.#findsLost(p.gateway, signal)))) {
          const leftMs = (isPrompt ? lateMs : said.backlogMs) - waitedMs();
          if (leftMs > 0) await sleep(leftMs, signal);
          return signal.aborted ? undefined : gateway;
        }
        pauseMs = isFarBehind ? Math.min(said.backlogMs - pauseMs, 2 * pauseMs) : waitedMs();
        again = gateway;
      }
      await sleep(pauseMs, signal);
    }
    return;
  }

  /**
   * Races for a second gateway's condition. It may ask a neighbour of the first too, which wins only by showing that it is well. So the
   * loss of one gateway costs no trip to another region.
   */
  #seek(
    p: Waiting,
    ask: Asker<Condition>,
    withNeighbour: boolean,
    whole: AbortSignal,
  ): Promise<[number, Condition] | undefined> {
    return within({ signal: whole }, (signal) => {
      const [near, lap] = [withNeighbour ? this.#choice.neighbour(p.gateway) : undefined, [...p.refused, p.gateway]];
      const ifWell = async (): Promise<[number, Condition]> => {
        const said =
          near === undefined || lap.includes(near) || near === this.#choice.after(lap, true)
            ? undefined
            : await ask(near, signal);
        const isWell = said && said.staleAt === undefined && said.backlogMs <= expectedWaitMs(p.intervalMs);
        return isWell ? [near!, said] : new Promise(() => {});
      };
      return Promise.race([ifWell(), this.#race(lap, SILENT_AFTER_MS, ask, signal)]);
    });
  }

  /**
   * Gives another gateway's answer to a late read, unless the signal aborts first. If that one puts it off, others are asked only
   * while the late one is lost: a few in a row, and again after pauses that are no shorter than a Retry-After.
   */
  async elsewhere<T>(r: LateRead<T>, signal: AbortSignal): Promise<T | undefined> {
    if (r.tried.length === this.#choice.count) return;
    const late = r.tried.at(-1)!;
    let isRationed = r.isBalance && this.#spend();
    if (!isRationed && !(await this.#findsLost(late, signal))) return;
    for (let lap = [...r.tried], pauseMs = 1000; ; isRationed = false) {
      const answer = await this.#race(lap, r.lateMs, r.ask, signal);
      if (!answer || !r.isPutOff(answer[1])) return answer?.[1];
      if (isRationed && !(await this.#findsLost(late, signal))) return;
      if (lap.push(answer[0]) === this.#longestLap(r.tried.length)) {
        await sleep(pauseMs, signal);
        [lap, pauseMs] = [[...r.tried], 2 * pauseMs];
      }
      if (!this.#choice.isLost(late)) return;
    }
  }

  /** Whether a gateway fails to show soon that it is well. Requests that are late together share one question. */
  async #findsLost(gateway: number, signal: AbortSignal): Promise<boolean> {
    const [choice, limitMs] = [this.#choice, SILENT_AFTER_MS + this.#choice.tripMs(gateway)];
    if (performance.now() - (this.#probedAt[gateway] ?? -Infinity) >= limitMs) {
      this.#probedAt[gateway] = performance.now();
      choice.noteLost(gateway);
      // It outlasts the limit, so that a gateway which is only slow is not lost for long. Any answer ends the loss.
      void this.#ask(gateway, signal, true).then((said) => said?.staleAt === undefined || choice.noteLost(gateway));
    }
    await sleep(this.#probedAt[gateway]! + limitMs - performance.now(), signal);
    return !signal.aborted && choice.isLost(gateway);
  }

  /**
   * Asks the gateway that is least likely to share the fate of those tried. If that fails, or is silent for its round trip and
   * so much more, it asks another too. The first answer wins.
   */
  #race<T>(tried: number[], moreMs: number, ask: Asker<T>, whole: AbortSignal): Promise<[number, T] | undefined> {
    return within({ signal: whole }, async (signal) => {
      const [choice, lap, open] = [this.#choice, [...tried], new Map<number, Promise<[number, T | undefined]>>()];
      while (!signal.aborted) {
        let overdue = new Promise<undefined>(() => {});
        if (lap.length < this.#longestLap(tried.length)) {
          const next = choice.after(lap, true);
          lap.push(next);
          open.set(
            next,
            ask(next, signal).then((reply) => [next, reply]),
          );
          overdue = sleep(choice.tripMs(next) + moreMs, signal).then(() => undefined);
        } else if (open.size === 0) break;
        const answer = await Promise.race([...open.values(), overdue]);
        if (answer?.[1] !== undefined) return [answer[0], answer[1]];
        if (answer) open.delete(answer[0]);
        else if (!signal.aborted) choice.noteLost(lap.at(-1)!);
      }
      return undefined;
    });
  }
}
