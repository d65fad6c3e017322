// Reading an account's receipts in the chain's order, a bundle at a time.

import type * as api from "./api.js";
import { demand, equal } from "./codec.js";
import { sleep, within } from "./deadline.js";
import { isRefusal, ProblemError, retryAt, unanswered } from "./gateways.js";
import { parseAddress } from "./keys.js";
import { mustStop } from "./lineage.js";
import { reached } from "./outcome.js";
import { accountPath, BaseNodeError, type Prover } from "./prover.js";
import type { Paid, Receipt } from "./verifier.js";

const BUNDLE_TRANSFERS = 4096;
/** So many times `patienceMs` is how long gateways get to fill a hole that they have not given up. */
const HOLE_PATIENCES = 4;

/** A place in the chain: the block at `height`, from its transfer number `index` on. */
export interface Cursor {
  height: number;
  index: number;
}

const compare = (a: Cursor, b: Cursor) => a.height - b.height || a.index - b.index;
export const after = ({ height, index }: Receipt): Cursor => ({ height, index: index + 1 });

type Hole = NonNullable<api.Problem["hole"]>;

/**
 * Every gateway lacks the transfers of some blocks. Payments in them may exist, and count in balances.
 * That they are missing rests on the gateways' word.
 */
export class HoleError extends Error {
  override name = "HoleError";
  readonly firstHeight: number;
  readonly lastHeight: number;
  /** Every gateway's operator has given them up. Otherwise they may be there later. */
  readonly lost: boolean;
  /** The place just after the hole. */
  readonly next: Cursor;

  /** It is the hole that ends first, so a liar cannot make a caller skip what another gateway has. */
  constructor(holes: Hole[]) {
    const { first_height, last_height } = holes.reduce((a, b) => (b.last_height < a.last_height ? b : a));
    const lost = holes.every((hole) => hole.lost);
    super(`every gateway ${lost ? "has lost" : "lacks"} the transfers of blocks ${first_height} to ${last_height}`);
    [this.firstHeight, this.lastHeight, this.lost] = [first_height, last_height, lost];
    this.next = { height: last_height + 1, index: 0 };
  }
}

export interface Wanted {
  address: string;
  from: Cursor;
  wait: Paid;
  /** Only payments to the account from others. */
  incoming: boolean;
  /** Ends the feed once a gateway has given all that it has up to this height. */
  through?: number;
}

/**
 * Whichever gateway a feed reads from could leave a payment out, so it stays with one for as long as it
 * can: until that fails, or another proves a payment that it does not give.
 */
export class Feed {
  readonly #prover: Prover;
  readonly #wanted: Wanted;
  readonly #key: Uint8Array;
  /** Just after the last receipt. */
  #proven: Cursor;
  /**
   * How far each gateway says that there is nothing more. That has no proof, so it is held only against
   * the one that said it: a liar cannot make the others skip anything.
   */
  readonly #passed: Cursor[];
  /** Each gateway's last, which stands as its answer until its Retry-After has passed. */
  readonly #failures: unknown[] = [];
  #gateway: number;
  #quietSince = performance.now();
  /** The other gateway that was asked last, and whether it had a receipt. */
  #probed = 0;
  #probeAhead = false;

  constructor(prover: Prover, wanted: Wanted) {
    const { urls, preferred } = prover.gateways;
    this.#prover = prover;
    this.#wanted = wanted;
    this.#key = parseAddress(wanted.address);
    this.#proven = wanted.from;
    this.#passed = urls.map(() => wanted.from);
    this.#gateway = preferred % urls.length;
  }

  /** Yields the receipts of one block at a time. It throws if the signal aborts, or all gateways refuse or have a hole. */
  async *blocks(signal: AbortSignal): AsyncGenerator<Receipt[]> {
    const [{ gateways, genesis }, count] = [this.#prover, this.#passed.length];
    const isOver = () => this.#position(this.#gateway).height > (this.#wanted.through ?? Infinity);
    let [failures, refusals, last]: [number, number, unknown] = [0, 0, "none"];
    let [holes, holesSince]: [Hole[], number] = [[], 0]; // of the last failures in a row, one for each gateway
    while (!isOver()) {
      if (signal.aborted) throw unanswered(last);
      try {
        const reading = this.#fetch(this.#gateway, BUNDLE_TRANSFERS, signal);
        let step = await reading.next();
        for (; !step.done; step = await reading.next()) {
          this.#proven = after(step.value.at(-1)!);
          yield step.value;
          this.#turnTo(this.#gateway);
        }
        [failures, refusals, holes] = [0, 0, []];
        if (isOver()) return;
        if (count > 1 && performance.now() - this.#quietSince > gateways.patienceMs)
          await this.#doubt(step.value, signal);
        else if (!step.value) await sleep(genesis.file.block_interval_ms / 4, signal);
      } catch (error) {
        if (mustStop(error)) throw error;
        if (!signal.aborted) gateways.report(this.#gateway, (last = error));
        const hole = error instanceof ProblemError ? error.hole : undefined;
        if (holes.length === 0) holesSince = performance.now();
        const isHere =
          Number.isSafeInteger(hole?.last_height) && hole!.last_height >= this.#position(this.#gateway).height;
        holes = isHere ? [...holes, hole!].slice(-count) : [];
        const waited = performance.now() - holesSince >= HOLE_PATIENCES * gateways.patienceMs;
        if (holes.length === count && (waited || holes.every(({ lost }) => lost))) throw new HoleError(holes);
        refusals = isRefusal(error) ? refusals + 1 : 0;
        if (refusals === count) throw error;
        if (!(error instanceof BaseNodeError)) this.#turnTo((this.#gateway + 1) % count);
        if (++failures % count === 0) await gateways.pause(failures / count, signal);
      }
    }
  }

  #turnTo(gateway: number): void {
    [this.#gateway, this.#quietSince, this.#probeAhead] = [gateway, performance.now(), false];
  }

  /**
   * Runs when the present gateway has given no receipt for a while. It probes another. If that one has a
   * receipt, and the present one has still given none by the next call, the feed fails over to it.
   */
  async #doubt(isScanning: boolean, signal: AbortSignal): Promise<void> {
    if (this.#probeAhead) return this.#turnTo(this.#probed);
    do this.#probed = (this.#probed + 1) % this.#passed.length;
    while (this.#probed === this.#gateway);
    const hasReceipt = await within({ signal, timeoutMs: this.#prover.gateways.patienceMs / 2 }, async (limit) => {
      for (;;) {
        const step = await this.#fetch(this.#probed, 1, limit).next();
        if (!step.done || !step.value) return !step.done;
      }
    }).catch(() => false);
    // A statement's feed has an end, which a gateway that is cut off would never reach.
    this.#probeAhead = hasReceipt || (this.#wanted.through !== undefined && !isScanning);
    this.#quietSince = performance.now();
  }

  #position(gateway: number): Cursor {
    return compare(this.#passed[gateway]!, this.#proven) > 0 ? this.#passed[gateway]! : this.#proven;
  }

  /** Yields a gateway's next receipts. If it is read to its end, it returns whether to ask again at once. */
  async *#fetch(gateway: number, limit: number, signal: AbortSignal): AsyncGenerator<Receipt[], boolean> {
    const [{ address, wait, incoming }, from] = [this.#wanted, this.#position(gateway)];
    const isWanted = ({ transfer }: Receipt) =>
      equal(transfer.fromKey, this.#key) ? !incoming : equal(transfer.toKey, this.#key);
    const query = `from_height=${from.height}&from_index=${from.index}&incoming=${incoming}&status=${wait}&limit=${limit}`;
    // It goes without the token, since the cursor keeps it from going back, and a token from the
    // future would leave it only the liar who gave that.
    const request = { path: `${accountPath(address)}/receipts?${query}`, transfers: 2 * limit, paying: true };
    if (performance.now() < retryAt(this.#failures[gateway])) throw this.#failures[gateway];
    const reply = (await this.#prover.gateways
      .ask(gateway, await this.#prover.proving(request), signal)
      .catch((error) => {
        throw (this.#failures[gateway] = error);
      })) as api.Bundle;
    for await (const receipts of this.#prover.bundle(reply.bundle, wait, signal)) {
      demand(compare(receipts[0]!, from) >= 0 && receipts.every(isWanted), "it gave a transfer that was not asked for");
      if (!reached(receipts[0]!.status, wait)) return false;
      yield receipts;
    }
    const next = { height: reply.next_height, index: reply.next_index };
    demand(Number.isSafeInteger(next.height) && Number.isSafeInteger(next.index), "it gave no place to go on from");
    this.#passed[gateway] = next;
    return reply.more && compare(next, from) > 0;
  }
}
