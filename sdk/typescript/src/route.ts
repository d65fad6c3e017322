// Keeping each sender at one gateway.

import { forwardTo } from "./choice.js";
import { equal, InvalidError, toHex } from "./codec.js";
import { within } from "./deadline.js";
import { next, type Reply } from "./decision.js";
import { asksToWait, overloaded, unanswered } from "./errors.js";
import { classify, type Gateways } from "./gateways.js";
import { MAX_HEDGED, QUICK_INTERVAL_MS } from "./hedging.js";
import { SMALLER_NEXT } from "./pieces.js";
import { leading } from "./portion.js";
import { type Answer, holdMs, isOverloaded, type Posting, Queue, type ReceiptChecker, type Ticket } from "./queue.js";
import type { Transfer } from "./transfer.js";

/** A sender's stay at one gateway. */
export interface Stop {
  /** Modulo their number. */
  gateway: number;
  began: number;
  /** When a transfer was last proven confirmed here. */
  servedAt: number;
  /** When that transfer's call began. */
  orderedAt: number;
  /** Of the oldest posting that was lately seen in an open request here: when its call began, and when it was seen. */
  oldest: number;
  seenAt: number;
  /** How many other gateways have been asked whether the chain has stopped, when the last was, and when one said so. */
  stall: { asked: number; askedAt: number; confirmedAt: number; height?: number };
  /** Of the posting here that may be hedged. */
  hedging?: AbortSignal;
  /** Each ends one caller's wait here. */
  waits: Set<(error: unknown) => void>;
}

const stopAt = (gateway: number): Stop => ({
  gateway,
  began: performance.now(),
  servedAt: -Infinity,
  orderedAt: -Infinity,
  oldest: Infinity,
  seenAt: -Infinity,
  stall: { asked: 0, askedAt: -Infinity, confirmedAt: -Infinity },
  waits: new Set(),
});
const MOVED = new Error("the sender has moved to another gateway");
const CUT_OFF = new InvalidError("it holds the transfer, but is cut off from the chain");
const BEHIND = new InvalidError("it lacks blocks that may bear on the transfer");

/** Why a gateway will confirm none of a posting, if its answer says so. */
function refusalIn({ results }: Answer, { wait }: Posting): unknown {
  if (results.every(isOverloaded)) return overloaded(0);
  if (wait && results.every(({ reason }) => reason === "cut_off")) return CUT_OFF;
  return results.every(({ code }) => code === "catching_up" || code === "behind") ? BEHIND : undefined;
}

/** A client's queues, and the routes of its senders that have transfers open. */
export class Routes {
  readonly #prover: ReceiptChecker;
  readonly #queues: Queue[];
  readonly #bySender = new Map<string, Route>();

  constructor(prover: ReceiptChecker) {
    this.#prover = prover;
    this.#queues = prover.gateways.urls.map((_, i) => new Queue(prover, i));
  }

  get lowestCeiling(): number {
    return Math.min(...this.#queues.map(({ ceiling }) => ceiling));
  }

  /** Lends out the route of some transfers' sender. Calls with many senders share one. */
  async using<T>(transfers: Transfer[], work: (route: Route) => Promise<T>): Promise<T> {
    const { fromKey } = transfers[0]!;
    const sender = transfers.every((t) => equal(t.fromKey, fromKey)) ? toHex(fromKey) : "";
    const route = this.#bySender.get(sender) ?? new Route(this.#prover, this.#queues);
    this.#bySender.set(sender, route);
    route.transfers += transfers.length;
    try {
      return await work(route);
    } finally {
      if ((route.transfers -= transfers.length) === 0) this.#bySender.delete(sender);
    }
  }
}

/** In patiences. */
const LONGEST_STAY = 15;

/**
 * Keeps all of one sender's open transfers at one gateway. In full blocks a gateway is owed only a sender's next
 * nonces, so a sender that is spread over gateways gets about one run of them in each block.
 */
export class Route {
  /** Of the calls that use the route. */
  transfers = 0;
  readonly #gateways: Gateways;
  readonly #queues: Queue[];
  #stop: Stop;
  /** Stops in a row that were left because nothing was confirmed there. */
  #misses = 0;
  /** The gateways that the sender has lately left. */
  #lap: number[] = [];

  constructor({ gateways }: ReceiptChecker, queues: Queue[]) {
    this.#gateways = gateways;
    this.#queues = queues;
    this.#stop = stopAt(gateways.preferred);
  }

  /** How long a proven confirmation speaks for a gateway: one whole wait, and the next. */
  #lately(time: number): boolean {
    return performance.now() - time < 2 * this.#gateways.patienceMs;
  }

  /** Whether the sender's gateway has lately proven one of its transfers confirmed. */
  #isServed(): boolean {
    return this.#lately(this.#stop.servedAt);
  }

  /**
   * Whether a call has spent too long at one stop. A gateway that confirms one transfer in each wait seems to be
   * serving the sender, and could otherwise hold a payout until it expired.
   */
  #hasOutstayed({ since }: Posting): boolean {
    const { began, stall } = this.#stop;
    return performance.now() - Math.max(began, stall.confirmedAt, since) >= LONGEST_STAY * this.#gateways.patienceMs;
  }

  /** Whether to wait for a gateway that has no room. A lone transfer has nothing to keep together, so it goes at once. */
  #bearsOverload(): boolean {
    return this.transfers > 1 && (this.#lately(this.#stop.began) || this.#isServed());
  }

  /**
   * Asked of each posting once in a patience: whether it is unsent, and not for waiting behind an older one of its
   * sender's. In an outage a busy sender's calls fill a queue's requests. How those end says whether to move; if the
   * unsent ones decided, the whole backlog would be sent again twice as often.
   */
  #isHeldUp(at: Stop, { since, batch }: Ticket): boolean {
    const now = performance.now();
    if (batch && (since <= at.oldest || now - at.seenAt > this.#gateways.patienceMs))
      [at.oldest, at.seenAt] = [since, now];
    return !batch && (!this.#lately(at.seenAt) || since < at.oldest);
  }

  /** Takes note that a transfer was proven confirmed at a stop. */
  noteServed(at: Stop, orderedAt: number): void {
    [at.servedAt, at.orderedAt, this.#misses] = [performance.now(), orderedAt, 0];
  }

  /**
   * Takes note of a wait that decided nothing. Unless the gateway has lately served the sender, it may be withholding,
   * so the sender moves on. That sends all its open transfers again. So in an outage all its calls lengthen their waits
   * together, or each new one would move a busy sender's whole backlog after a single patience.
   */
  noteMiss(at: Stop, to?: number): void {
    if (this.#stop !== at || this.#isServed() || this.#queues.length === 1) return;
    this.#misses++;
    this.#move(at, to);
  }

  /**
   * Takes note of a wait that decided nothing, at a gateway that nobody vouches for, and says whether the sender stays.
   * Senders that kept moving in an outage would leave a copy of the whole backlog at each gateway. So a sender stays for
   * as long as the others say the same, at one height. They are asked in turn, one after each wait, so a gateway that
   * lies keeps a sender about as long as one that withholds in silence. All of a sender's calls share that question.
   */
  async sitsOutStall({ stall, gateway }: Stop, signal: AbortSignal): Promise<boolean> {
    const [others, { patienceMs }] = [this.#queues.length - 1, this.#gateways];
    if (performance.now() - stall.askedAt < holdMs(this.#misses, patienceMs)) return true;
    stall.askedAt = performance.now();
    for (let tries = 0; tries < others && !signal.aborted; tries++) {
      const other = (gateway + 1 + (stall.asked++ % others)) % (others + 1);
      const reply = await this.#gateways.askCondition(other, signal);
      if (!reply) continue;
      if (reply.staleAt === undefined || reply.staleAt !== (stall.height ??= reply.staleAt)) return false;
      stall.confirmedAt = performance.now();
      this.#misses++;
      return true;
    }
    return false;
  }

  /** Takes note of a post that its caller gave up. The sender's other calls stay until the gateway has had its time. */
  #noteCutShort(at: Stop, signal: AbortSignal): void {
    const isStalled = performance.now() - at.stall.confirmedAt < LONGEST_STAY * this.#gateways.patienceMs;
    if (this.#isServed()) return;
    if (this.#lately(at.began)) this.#gateways.noteDeadline(signal, at.gateway);
    else if (!isStalled) this.#move(at);
  }

  /** Takes the sender on from a stop, unless another of its calls has done so. A hedge names the gateway. */
  #move(from: Stop, to?: number): void {
    const { choice } = this.#gateways;
    if (this.#stop !== from || choice.count === 1) return;
    this.#lap = choice.leave(this.#lap, from.gateway % choice.count);
    this.#stop = stopAt(
      (this.#gateways.preferred = forwardTo(from.gateway, to ?? choice.after(this.#lap), choice.count)),
    );
    for (const end of from.waits) end(MOVED);
  }

  /**
   * Sends transfers until some gateway gives a good answer, and returns it with the stop that gave it. On a slow link
   * it sends only the first ones, and the answer has only their results.
   */
  async post(posting: Posting, signal: AbortSignal): Promise<Answer & { at: Stop }> {
    let last: unknown;
    const round = { gateways: this.#queues.length, replies: [] as Reply[], overdue: false };
    for (let laps = 0; !signal.aborted;) {
      if (this.#hasOutstayed(posting)) this.#move(this.#stop);
      let at = this.#stop;
      const { ceiling } = this.#queueOf(at.gateway);
      if (posting.transfers.some((t) => t.listing && t.weight > ceiling))
        throw new Error("the gateway takes no request as long as this bulk transfer");
      try {
        const mine = { ...posting, misses: Math.max(posting.misses, this.#misses) };
        const answer = await this.#postHedged(at, mine, (next) => (at = next), signal);
        const refusal = refusalIn(answer, posting);
        if (refusal === CUT_OFF) this.#gateways.choice.noteLost(at.gateway % this.#queues.length);
        if (refusal) throw refusal;
        return { ...answer, at };
      } catch (error) {
        if (error === SMALLER_NEXT) continue;
        // The queue waits as long as it was told to.
        round.replies.push(asksToWait(error) && this.#bearsOverload() ? { kind: "early" } : classify(error));
        const { action } = next("pay", round);
        if (action === "fail") throw error;
        if (signal.aborted) {
          this.#noteCutShort(at, signal);
          break;
        }
        if (error !== MOVED) this.#gateways.report(at.gateway, (last = error));
        if (action === "again") round.replies.pop();
        else this.#move(at);
        if (action === "pause") {
          await this.#gateways.pause(laps++, signal);
          round.replies = [];
        }
      }
    }
    throw unanswered(last);
  }

  #queueOf(gateway: number): Queue {
    return this.#queues[gateway % this.#queues.length]!;
  }

  /**
   * Sends transfers once, and hedges them if they are late in their first wait. After that the sender moves from gateway to
   * gateway, or sits out a stall. If the first gateway gives nothing, a hedge takes its place, and `onMove` is told its stop.
   */
  async #postHedged(at: Stop, posting: Posting, onMove: (to: Stop) => void, whole: AbortSignal): Promise<Answer> {
    const [{ choice, hedging, intervalMs }, { wait, misses, transfers }] = [this.#gateways, posting];
    const isLarge = transfers.length > MAX_HEDGED;
    const isTooDear = isLarge && (intervalMs >= QUICK_INTERVAL_MS || this.#queueOf(at.gateway).isLinkSlow);
    if (!wait || misses > 0 || isTooDear || this.#queues.length === 1) return this.#postAt(at, posting, whole);
    return within({ signal: whole }, async (signal) => {
      const [began, gateway, next] = [performance.now(), at.gateway % choice.count, stopAt(0)];
      let [ticket, hedge] = [] as [Ticket?, Promise<Answer>?];
      const first = this.#postAt(at, posting, signal, (t) => (ticket = t));
      const hedgeIfLate = async (): Promise<Answer> => {
        const isHeldBack = (lateMs: number) => !this.#claimHedge(at, ticket!, began, lateMs, signal);
        const isCongested = (other: number) => this.#queueOf(other).isCongested;
        const onStall = (height: number) => {
          const now = performance.now();
          Object.assign(at.stall, { asked: 1, askedAt: now, confirmedAt: now, height });
          this.#misses++;
        };
        const refused: number[] = [];
        const waiting = { gateway, isLarge, intervalMs, sentAt: began, refused, isHeldBack, isCongested, onStall };
        for (let second; (second = await hedging.second(waiting, signal)) !== undefined; refused.push(second)) {
          next.gateway = second;
          const answer = await (hedge = this.#postAt(next, posting, signal)).catch(() => undefined);
          const proven = [...(answer?.receipts.values() ?? [])];
          if (transfers.every((t) => proven.some(({ transfer }) => equal(transfer.bytes, t.bytes)))) return answer!;
          hedge = undefined;
          if (answer && !refusalIn(answer, posting)) break;
        }
        return new Promise(() => {});
      };
      const outrun = hedgeIfLate();
      const [answer, isHedge] = await Promise.race([
        first.then(
          (a) => [a, false] as const,
          () => [undefined, false] as const,
        ),
        outrun.then((a) => [a, true] as const),
      ]);
      if (isHedge) {
        choice.noteLost(gateway);
        this.#move(at, next.gateway);
        onMove(this.#stop);
        return answer!;
      }
      if (answer?.receipts.size) hedging.noteConfirmed(performance.now() - began);
      if (!hedge || signal.aborted || answer?.results.some(({ status }) => status !== "pending")) return first;
      this.noteMiss(at, next.gateway);
      if (this.#queueOf(this.#stop.gateway) !== this.#queueOf(next.gateway)) return first;
      for (const end of next.waits) this.#stop.waits.add(end);
      next.waits = this.#stop.waits;
      onMove(this.#stop);
      return hedge;
    });
  }

  /**
   * Lets one of a sender's postings at a time be hedged, until its signal aborts: a hedge that wins moves the sender whole. None is
   * while the sender is being served. Only a long backlog explains a wait behind an earlier transfer.
   */
  #claimHedge(at: Stop, ticket: Ticket, sentAt: number, lateMs: number, signal: AbortSignal): boolean {
    const hasOwnReason = this.transfers > MAX_HEDGED || at.orderedAt > sentAt;
    const isServed = hasOwnReason && at.servedAt > sentAt && performance.now() - at.servedAt < lateMs;
    if (!ticket.batch || this.#queueOf(at.gateway).isCongested || isServed || this.#misses > 0) return false;
    if (!at.hedging || at.hedging.aborted) at.hedging = signal;
    return at.hedging === signal;
  }

  /** Sends transfers once. A request's own timeout begins only when it leaves the queue. */
  #postAt(at: Stop, posting: Posting, signal: AbortSignal, onJoin?: (ticket: Ticket) => void): Promise<Answer> {
    const queue = this.#queueOf(at.gateway);
    return new Promise((resolve, reject) => {
      const leaving =
        <T>(settle: (value: T) => void) =>
        (value: T) => {
          queue.leave(ticket);
          clearInterval(patience);
          at.waits.delete(ticket.reject);
          signal.removeEventListener("abort", ticket.reject);
          settle(value);
        };
      const transfers = leading(posting.transfers, queue.mostWeight);
      const ticket: Ticket = { ...posting, transfers, resolve: leaving(resolve), reject: leaving(reject) };
      const patience = setInterval(() => {
        if (!this.#isHeldUp(at, ticket) || this.#bearsOverload() || this.#queues.length === 1) return;
        ticket.reject(new Error("it takes no more transfers from this client"));
      }, this.#gateways.patienceMs);
      at.waits.add(ticket.reject);
      signal.addEventListener("abort", ticket.reject);
      onJoin?.(ticket);
      queue.join(ticket);
    });
  }
}
