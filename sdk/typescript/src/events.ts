import { createParser, type EventSourceMessage } from "eventsource-parser";

import type * as api from "./api.js";
import { toHex } from "./codec.js";
import { Watchdog } from "./deadline.js";
import { isBehind, isNotFound, isRefusal, NeedsPassError, ProblemError, refusedStatus, retryAt } from "./errors.js";
import { type Gateways, readText, SEEN_HEADER } from "./gateways.js";
import { TokenDoubt } from "./tokens.js";
import { parseAddress } from "./keys.js";
import { mendValidUntil } from "./transfer.js";

/** A switch block of the largest signer set, in hex, with room to spare. */
const MAX_EVENT_BYTES = 4 << 20;
/** Keeps a query under the 2 kB that the strictest of the usual proxies takes. */
const MAX_ACCOUNTS_IN_URL = 24;
/** No other gateway could be asked to resume from a longer id. */
const MAX_ID_BYTES = 256;

export interface Subscription {
  /** Whose transfers to include; up to 1,000. */
  accounts?: string[];
  /** The height to start at; the newest block by default. */
  from?: number;
  /** The id of the last event handled. It overrides `from`. */
  after?: string;
  /** Ends the stream. */
  signal?: AbortSignal;
}

/** News from a gateway. Nothing in it is proven. */
export type Event = { id: string } & (
  | { name: "block"; data: api.Block }
  | { name: "transfer"; data: api.Transfer }
  | { name: "tenure"; data: api.Tenure }
  | { name: "anchor" | "final"; data: api.Anchor }
  | { name: "reorg"; data: api.Reorg }
);

/** The last block that a stream had come to. After an id's token comes its next place: a height, and 24 bits of position. */
const heightOf = (id = "") => Math.floor((parseInt(id.split(".")[1] ?? "", 16) - 1) / 2 ** 24);

/** Streams from one gateway after another. A stream with no event for silenceMs counts as broken. */
export async function* resume(
  gateways: Gateways,
  subscription: Subscription,
  silenceMs: number,
): AsyncGenerator<Event> {
  const { accounts = [], from, signal } = subscription;
  const [keys, query] = [accounts.map((address) => toHex(parseAddress(address))), new URLSearchParams()];
  if (from) query.set("from", String(from));
  gateways.tokens.restore(subscription.after?.split(".", 1)[0] ?? "");
  // `before` is where the last gateway that gave events began.
  let [after, before, doubt] = [subscription.after, subscription.after, new TokenDoubt(gateways)];
  const notBefore = gateways.urls.map(() => -Infinity);
  // Since the last other answer. A gateway that is resting is skipped, so another can refuse twice.
  const refusers = new Map<number, unknown>();
  for (let i = gateways.preferred, failures = 0; !signal?.aborted; i++) {
    if (performance.now() < notBefore[i % notBefore.length]!) {
      await gateways.pause(0, signal);
      continue;
    }
    const own = await doubt.test(i, signal);
    const token = doubt.tokenAfter(i, own);
    // The id's own token may be from the future too.
    const start = token ? after?.replace(/^[^.]*/, token) : after;
    if (start) query.set("last_event_id", start);
    else query.delete("last_event_id");
    let delivered = false;
    const watchdog = new Watchdog(signal, gateways.patienceMs);
    try {
      const response = await open(gateways, i, keys, query, token, watchdog.signal);
      gateways.tokens.keep(response.headers.get(SEEN_HEADER) ?? "");
      watchdog.reset(silenceMs);
      for await (const event of readEvents(response)) {
        [after, delivered] = [event.id, true];
        // An id begins with a token, so that no read after the event is answered from an older state.
        gateways.tokens.keep(event.id.split(".", 1)[0]!);
        const { status, height } = (event.data ?? {}) as Partial<api.Block>;
        gateways.tokens.noteShown(
          event.name === "final" ? "final" : event.name === "anchor" ? "anchored" : status,
          height,
        );
        if (event.name === "transfer") mendValidUntil(event.data);
        failures = 0;
        refusers.clear();
        watchdog.reset(Infinity);
        yield event;
        watchdog.reset(silenceMs);
      }
    } catch (error) {
      if (!signal?.aborted) gateways.report(i, error);
      // If a current gateway lacks the last event's block, that does not exist. The refusal alone would not show it:
      // behind a load balancer, it may be another gateway's.
      if (!delivered && parseInt(own, 16) < heightOf(after) && isBehind(error)) after = before;
      doubt.note(i, error);
      doubt.recall(i); // another false token may have taken the place of the one that the stream began with
      notBefore[i % notBefore.length] = retryAt(error);
      if (isRefusal(error) || error instanceof NeedsPassError || lostThrough(error) < Infinity)
        refusers.set(i % notBefore.length, error);
      else refusers.clear();
      // It names the hole that ends first, or the caller would skip blocks that a gateway has.
      if (refusers.size === gateways.urls.length)
        throw [...refusers.values()].reduce((a, b) => (lostThrough(b) < lostThrough(a) ? b : a), error);
    } finally {
      watchdog.close();
    }
    if (delivered) [before, doubt] = [start, new TokenDoubt(gateways)];
    await gateways.pause(Math.floor(failures++ / gateways.urls.length), signal);
  }
}

/**
 * Posts a long list of accounts, which no proxy would take in a URL. If that is refused too, as by a gateway of an
 * earlier release, the URL is all that is left.
 */
async function open(
  gateways: Gateways,
  gateway: number,
  accounts: string[],
  query: URLSearchParams,
  token: string | undefined,
  signal: AbortSignal,
): Promise<Response> {
  if (accounts.length > MAX_ACCOUNTS_IN_URL) {
    try {
      return await gateways.open(
        gateway,
        { path: `/v1/events?${query}`, body: JSON.stringify({ accounts }), token, reads: accounts },
        signal,
      );
    } catch (error) {
      if (Math.floor(refusedStatus(error) / 100) !== 4 && !isNotFound(error)) throw error;
    }
  }
  const whole = new URLSearchParams([...accounts.map((key) => ["account", key]), ...query]);
  return gateways.open(gateway, { path: `/v1/events?${whole}`, token, reads: accounts }, signal);
}

async function* readEvents(response: Response): AsyncGenerator<Event> {
  const messages: EventSourceMessage[] = [];
  const parser = createParser({ onEvent: (message) => messages.push(message) });
  let unfinished = 0;
  for await (const chunk of readText(response)) {
    parser.feed(chunk);
    unfinished = messages.length > 0 ? 0 : unfinished + chunk.length;
    if (unfinished > MAX_EVENT_BYTES) throw new Error("an event is too large");
    for (const { id, event, data } of messages.splice(0)) {
      if (id && id.length > MAX_ID_BYTES) throw new Error("an event's id is too long");
      if (id) yield { id, name: event, data: JSON.parse(data) } as Event;
    }
  }
}

/** The last height of a lost hole, and Infinity for any other error. */
function lostThrough(error: unknown): number {
  return error instanceof ProblemError && error.hole?.lost ? error.hole.last_height : Infinity;
}
