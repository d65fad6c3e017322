// Reading all that an account has sent between two proofs.

import type { BookEntry } from "./book.js";
import { equal, InvalidError } from "./codec.js";
import { Feed, HOLE_PATIENCES, HoleError, OmissionError, TURN_MS } from "./incoming.js";
import { parseAddress } from "./keys.js";
import { type Checkpoint, extend, ORIGIN, type Sent } from "./once/book.js";
import type { Prover } from "./prover.js";
import { hasRefs, NO_REF } from "./ref.js";
import type { Transfer } from "./transfer.js";
import type { Account, Receipt } from "./verifier.js";

export class FalseCheckpointError extends InvalidError {
  override message =
    "the account has sent more than its nonce allows, so the book or the ref is of a rival chain, or was altered";
}

export const checkpointOf = ({ height = 0, nonce = 0, fenced = false, header }: Partial<Account>): Checkpoint => ({
  ...ORIGIN,
  height,
  nonce,
  fenced,
  timeMs: header?.timeMs ?? 0,
});

export const claimOf = ({ since, nonce }: Transfer): Checkpoint => ({ ...ORIGIN, height: since, nonce });

/** Whether wallets that keep refs only in their stores may have signed for the network. */
export const predatesRefs = ({ genesis }: Prover) => !hasRefs(genesis.settings);

export const entryOf = ({ id, transfer, height, blockHash, timeMs }: Omit<BookEntry, "ref">): BookEntry => ({
  ref: transfer.ref ?? NO_REF,
  id,
  transfer,
  height,
  blockHash,
  timeMs,
});

/** A close's memo, with a character for each byte. It is empty for any other transfer. */
export const closeMemo = (t: Transfer) => (t.isClose ? String.fromCharCode(...t.memo) : "");

export const sentOf = ({ id, height, transfer: t }: BookEntry): Sent => ({
  id,
  height,
  nonce: t.nonce,
  hasRef: t.ref !== undefined,
  close: closeMemo(t),
});

/**
 * What an account has sent between a checkpoint and a later proof. It is whole once it has a receipt for each nonce that
 * was used meanwhile, and it then shows that no other ref was.
 */
export class Span {
  /** By id. */
  readonly entries = new Map<string, BookEntry>();
  /** A height at which reading may begin. It needs no proof, since the count shows whether it was too high. */
  first = 0;
  /** Is given the entries as they come, so that a read which runs out of time is not lost. */
  onRead?: (entries: BookEntry[]) => Promise<unknown>;
  readonly #prover: Prover;
  readonly #address: string;
  readonly #from: Checkpoint;
  readonly #to: Checkpoint;

  constructor(prover: Prover, address: string, from: Checkpoint, to: Checkpoint) {
    [this.#prover, this.#address, this.#from, this.#to] = [prover, address, from, to];
  }

  /** Passes over the entries that lie outside the span, and the second entries of old transfers. */
  add(entries: BookEntry[]): void {
    for (const e of entries)
      if (this.#from.height < e.height && e.height <= this.#to.height && e.ref === (e.transfer.ref ?? NO_REF))
        this.entries.set(e.id, e);
  }

  /** Counts from its beginning, or from a later checkpoint. */
  extend(from = this.#from) {
    return extend(from, this.#to, Array.from(this.entries.values(), sentOf), predatesRefs(this.#prover));
  }

  /** Its ref transfers. */
  byRef(): Map<string | undefined, BookEntry> {
    return new Map([...this.entries.values()].filter(({ ref }) => ref !== NO_REF).map((e) => [e.ref, e]));
  }

  /**
   * Reads until the span is whole, and returns the checkpoint at its end. If something is left out, each gateway gets its
   * turn. It throws a `HoleError` if they all lack blocks that may hold it.
   */
  async complete(signal: AbortSignal): Promise<Checkpoint> {
    const [{ gateways }, began, start] = [this.#prover, performance.now(), this.#from.height + 1];
    const feed = new Feed(this.#prover, { address: this.#address, wait: "confirmed", incoming: false, sent: true });
    const askedFirst = feed.gateway;
    let [first, hole] = [Math.max(this.first, start), undefined as HoleError | undefined];
    for (let tries = 0, count = gateways.urls.length; ; tries++) {
      const { to, missing } = this.extend();
      if (missing === 0) return to;
      if (missing < 0) throw new FalseCheckpointError();
      if (tries === 1 && first > start) [first, tries] = [this.#startBelow(first), 0];
      else if (hole && tries >= count) throw hole;
      else if (tries > 0) {
        const omission = new OmissionError(
          `${missing} of the account's transfers up to block ${to.height} are missing`,
        );
        gateways.report(feed.gateway, omission);
        if (tries >= count) await gateways.pause(tries, signal);
        const waited = performance.now() - began >= HOLE_PATIENCES * gateways.patienceMs;
        if (signal.aborted || (tries > count && waited)) throw omission;
        // Not the one after the last that answered, or a liar that hides and then fails would get every turn.
        feed.turnTo((gateways.preferred = (askedFirst + tries) % count));
        feed.keptUntil = performance.now() + TURN_MS; // or a liar could take over from a slow gateway every time
      }
      hole = await this.#read(feed, first, signal);
    }
  }

  /**
   * Says where to read from, once a read from `first` has left something out. Each transfer tells how many the account had
   * made by some height, so the highest such count that the span meets shows how far earlier reads have come.
   */
  #startBelow(first: number): number {
    const entries = [...this.entries.values()].sort((a, b) => a.height - b.height);
    let start = this.#from.height + 1;
    for (const { height, transfer: t } of entries) {
      const told = t.since > 0 ? claimOf(t) : { height, nonce: t.nonce + 1 };
      const last = entries[told.nonce - this.#from.nonce - 1];
      if (last && last.height <= told.height) start = Math.max(start, told.height);
    }
    return start < first ? start : this.#from.height + 1;
  }

  /** Takes what a feed gives from a height to the end of the span. It goes past holes, and returns the first. */
  async #read(feed: Feed, first: number, signal: AbortSignal): Promise<HoleError | undefined> {
    const key = parseAddress(this.#address);
    const isSent = ({ transfer }: Receipt) => equal(transfer.fromKey, key);
    let hole: HoleError | undefined;
    for (let at = { height: first, index: 0 }; ;) {
      feed.rewind(at, this.#to.height);
      try {
        for await (const receipts of feed.blocks(signal)) {
          const entries = receipts.filter(isSent).map(entryOf);
          this.add(entries);
          await this.onRead?.(entries);
          if (feed.proven.height > this.#to.height) break;
        }
        return hole;
      } catch (error) {
        if (!(error instanceof HoleError)) throw error;
        [hole, at] = [hole ?? error, error.next];
      }
    }
  }
}
