// Carrying the read token, and getting past one that is false.

import type * as api from "./api.js";
import { within } from "./deadline.js";
import { isBehind } from "./errors.js";
import { NETWORK_ACCOUNT } from "./keys.js";

const NO_TOKEN = "0000000000000000-";
/** A saved token may have a zero before its work, which means nothing. */
const TOKEN_FORM = /^[0-9a-f]{16}-(0?|0[1-9a-f][0-9a-f]{0,30}|[1-9a-f][0-9a-f]{0,31})$/;

/** A read token, and when the client got it. */
interface HeldToken {
  text: string;
  since: number;
  /** The highest blocks that the client has been shown as anchored and as final. */
  anchored: number;
  final: number;
  /** The first work that the gateway still lacks, and its height when that came into doubt. Every later block is younger. */
  doubt?: { work: string; at: number };
  /** Such work has turned out to be false, so one of the client's gateways lies. */
  misled?: boolean;
}

const heightIn = (token: string) => (TOKEN_FORM.test(token) ? parseInt(token, 16) : 0);
const workIn = (token: string) => token.slice(17).replace(/^0/, "");
/** Compares two numbers in hex that have the same width, or no leading zeros. */
const isMore = (a: string, b: string) => a.length > b.length || (a.length === b.length && a > b);

/** The token is well formed, and of a lower height. */
export const isBelow = (token: string, height: number) => TOKEN_FORM.test(token) && heightIn(token) < height;

/** The read tokens of one client. */
export class Tokens {
  /**
   * The read token to send to each gateway. They differ only once one has shown that a token was from the future.
   * Its word counts for itself alone, so a liar cannot have the others answer from an older state.
   */
  held: HeldToken[];
  /** The first token that each gateway has said `behind` to, since one was last replaced. */
  readonly refused: (HeldToken | undefined)[] = [];

  constructor(gateways: number, saved: string) {
    this.held = Array.from({ length: gateways }, () => ({ text: "", since: performance.now(), anchored: 0, final: 0 }));
    this.restore(saved);
  }

  get newest(): string {
    return this.held.map(({ text }) => text).reduce(newerToken);
  }

  keep(token: string): void {
    this.held = this.held.map((held) => {
      const text = newerToken(held.text, token);
      return text === held.text ? held : { ...held, text, since: performance.now() };
    });
  }

  /** Records that the caller is given a status for a block, after the token of that reply has been kept. */
  noteShown(status: string | undefined, height = 0): void {
    if (status !== "anchored" && status !== "final") return;
    for (const held of this.held) {
      const shown = Math.min(height, heightIn(held.text));
      if (shown > held.anchored) held.anchored = shown;
      if (shown > held.final && status === "final") held.final = shown;
    }
  }

  /** Keeps a token from an earlier run, in which any of its blocks may have been shown as final. */
  restore(token: string): void {
    this.keep(token);
    this.noteShown("final", heightIn(token));
  }

  /**
   * Takes a current gateway's token for one that it has refused, and says whether it did.
   *
   * The gateway's base node may have lost its peers, so a token whose height exists may well be true. Its work is given
   * up only once a block that is younger than the token is final there: those base blocks were mined after any that a
   * true token names. A client that has caught a lie does not wait so long again. It still takes back no status of a
   * block that exists.
   *
   * The height and the work are judged apart. One that is false goes with all that has been added to it since, or a liar
   * could keep it by raising it.
   */
  replace(gateway: number, doubted: string, own: string, status: api.Status): boolean {
    const held = this.held[gateway]!;
    let { text, anchored, final } = held;
    const [hasAnchored, hasFinal] = [Number(status.anchored_height) || 0, Number(status.final_height) || 0];
    // Another call may have given either up already.
    const lacksHeight = heightIn(doubted) > heightIn(own) && heightIn(text) >= heightIn(doubted);
    const lacksWork = isMore(workIn(doubted), workIn(own)) && !isMore(workIn(doubted), workIn(text));
    if (lacksWork && !lacksHeight && !held.misled) {
      const { work, at } =
        held.doubt && isMore(held.doubt.work, workIn(own)) ? held.doubt : { work: workIn(doubted), at: Infinity };
      // The lowest height counts, so that a liar behind the same load balancer cannot put it out of reach.
      held.doubt = { work, at: Math.min(at, heightIn(own)) };
      held.misled = hasFinal > held.doubt.at;
      if (!held.misled) return false;
    }
    const lacks = (shown: number, has: number) => has < shown && shown <= heightIn(own);
    if (lacks(anchored, hasAnchored) || lacks(final, hasFinal)) return false;
    let height = text.slice(0, 17);
    if (lacksHeight) [height, anchored, final] = [NO_TOKEN, Math.min(anchored, hasAnchored), Math.min(final, hasFinal)];
    text = newerToken(height + (lacksWork ? "" : workIn(text)), own);
    this.held[gateway] = { ...held, text, since: performance.now(), anchored, final };
    this.refused[gateway] = undefined;
    this.keep(own);
    return true;
  }
}

/** What a `TokenDoubt` needs of a client's gateways. */
interface Probed {
  readonly tokens: Tokens;
  readonly proven: number;
  readonly currentWithinMs: number;
  exchange(
    gateway: number,
    request: { path: string; tokenless: true },
    signal: AbortSignal,
  ): Promise<{ body: unknown; token: string }>;
}

/**
 * Lets one call get past a token from the future. A token cannot be checked. But once it is older than
 * `currentWithinMs`, a gateway that answers a read with no token has all that a true one
 * could name of the blocks.
 */
export class TokenDoubt {
  readonly #gateways: Probed;
  /** By gateway, when the call began; so a liar cannot keep them young. */
  readonly #tokens: HeldToken[];
  /** The same, though `recall` may change those. */
  readonly #began: string[];
  readonly #start = performance.now();
  /** The gateways that have just said that they are behind. */
  readonly #refused: boolean[] = [];

  constructor(gateways: Probed) {
    this.#gateways = gateways;
    this.#began = gateways.tokens.held.map(({ text }) => text);
    // A call that begins with no token may be sent with a false one later.
    this.#tokens = gateways.tokens.held.map((held) =>
      held.text ? held : { ...held, text: NO_TOKEN, since: performance.now() },
    );
  }

  note(gateway: number, error: unknown): void {
    this.#refused[gateway % this.#tokens.length] = isBehind(error);
  }

  /**
   * Has the call go on doubting what an earlier one was refused for. A busy client's token is always young, so calls
   * with short deadlines would otherwise never get to test it.
   */
  recall(gateway: number): void {
    const i = gateway % this.#tokens.length;
    if (this.#refused[i]) this.#tokens[i] = this.#gateways.tokens.refused[i] ??= this.#gateways.tokens.held[i]!;
  }

  /**
   * Returns the token of a gateway that has refused an old one, if it turns out to be current. That takes the old one's
   * place. It asks for an account too, since a halted gateway gives its status though nobody vouches for it.
   */
  async test(gateway: number, signal?: AbortSignal): Promise<string> {
    const i = gateway % this.#tokens.length;
    const { text, since } = this.#tokens[i]!;
    if (!this.#refused[i] || performance.now() - since < this.#gateways.currentWithinMs) return "";
    const floor = this.#gateways.proven;
    const beganIsOld = performance.now() - this.#start >= this.#gateways.currentWithinMs;
    let own = "";
    const ask = async (path: string) => {
      const reply = await within({ signal }, (s) => this.#gateways.exchange(i, { path, tokenless: true }, s)).catch(
        () => undefined,
      );
      own = newerToken(own, reply?.token ?? "");
      return reply?.body;
    };
    if (!(await ask(`/v1/accounts/${NETWORK_ACCOUNT}`)) || (own && heightIn(own) < floor)) return "";
    const status = await ask("/v1/status"); // its token counts too: behind a load balancer, it may be another gateway's
    if (
      !status ||
      (status as api.Status).base_lags ||
      !this.#gateways.tokens.replace(i, text, own, status as api.Status)
    )
      return "";
    const began = this.#began[i] || NO_TOKEN;
    // Its height was false, whichever call gave it up first.
    if (beganIsOld && heightIn(began) > heightIn(own || NO_TOKEN)) this.#began[i] = NO_TOKEN + workIn(began);
    // And so was its work.
    if (beganIsOld && isMore(workIn(began), workIn(own || NO_TOKEN)) && this.#gateways.tokens.held[i]!.misled)
      this.#began[i] = this.#began[i]!.slice(0, NO_TOKEN.length);
    return own;
  }

  /**
   * Returns what to send a gateway that has passed the test with its own token. A call need be no newer than what had
   * been shown when it began. What has come since is left out, or a liar could keep the token a few blocks ahead for ever.
   */
  tokenAfter(gateway: number, own: string): string | undefined {
    if (!own) return undefined;
    const i = gateway % this.#tokens.length;
    const [began, held] = [this.#began[i] || NO_TOKEN, this.#gateways.tokens.held[i]!.text];
    const lesser = (x: string, y: string) => (isMore(x, y) ? y : x); // either part may have been given up
    const text = lesser(began.slice(0, 17), held.slice(0, 17)) + lesser(workIn(began), workIn(held));
    return newerToken(text, own);
  }
}

/**
 * The token to keep of two: the greater height, and the greater base work. One that is malformed is ignored.
 */
export function newerToken(a: string, b: string): string {
  if (!TOKEN_FORM.test(b)) return a;
  if (!TOKEN_FORM.test(a)) return b;
  const greater = (x: string, y: string) => (isMore(x, y) ? x : y);
  return greater(a.slice(0, 17), b.slice(0, 17)) + greater(workIn(a), workIn(b));
}
