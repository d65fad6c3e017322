// A named ref is signed only if a source that is at hand explains each earlier nonce. This file gathers those sources.

import { isInGenesis, openingOf } from "../audit.js";
import type { BookEntry } from "../book.js";
import { noteEntries, NOTES_REF, notesIn, transfersFrom } from "../booknotes.js";
import { type Checkpoint, ORIGIN } from "../once/book.js";
import { type Note, settledBy, type Sources, unexplained } from "../once/explain.js";
import type { LastProven, Payer } from "../payer.js";
import { StoreBehindError } from "../payment.js";
import { NO_REF } from "../ref.js";
import { checkpointOf, closeMemo, predatesRefs } from "../span.js";
import { isFencedOff } from "../transfer.js";
import type { Account } from "../verifier.js";
import { hasTransfer, type OldStore } from "./oldstore.js";

export const noncesOf = (entries: BookEntry[]) => entries.map(({ transfer }) => transfer.nonce);

export class Explainer {
  readonly #payer: Payer;
  readonly #old: OldStore;
  /** The last at which `checkAnswered` passed without the word that the key is shared. */
  #answered?: Checkpoint;

  constructor(payer: Payer, old: OldStore) {
    [this.#payer, this.#old] = [payer, old];
  }

  /** The wallet's account at height 0, given a later proof. Its nonce is above 0 only on a refounded network. */
  async opening(account: LastProven, signal: AbortSignal): Promise<Checkpoint> {
    const { prover, address } = this.#payer;
    if (!prover.genesis.settings.earlierChain || !isInGenesis(prover, account as Account)) return ORIGIN;
    return checkpointOf(await openingOf(prover, address, true, signal));
  }

  /** Whether the account had made a ref transfer before this network was founded. Until it is proven, yes is the safer answer. */
  async inherits(signal: AbortSignal): Promise<boolean> {
    const { prover, account } = this.#payer;
    if (!prover.genesis.settings.earlierChain) return false;
    return !account.proof || (await this.opening(account, signal)).fenced;
  }

  /** The book's tagged transfers from a nonce on that the store lacks. Any of them may have paid a ref. */
  async strangers(first: number, signal: AbortSignal): Promise<BookEntry[]> {
    const { entries } = await this.#payer.findInBook([NO_REF], signal);
    const earlier = predatesRefs(this.#payer.prover);
    const tagged = entries.filter(
      ({ transfer: t, height }) => isFencedOff(t) && t.nonce >= first && (earlier || !height),
    );
    if (tagged.length === 0) return [];
    const stored = await this.#payer.storedSince(first);
    return tagged.filter(({ transfer }) => !hasTransfer(stored, transfer));
  }

  /** What the book, up to a checkpoint, and the store now have. */
  async sourcesAt(book: Checkpoint, signal: AbortSignal): Promise<Sources> {
    const notes = notesIn((await this.#payer.findInBook([NOTES_REF], signal)).entries, book);
    const end = await this.#old.vouchedEnd(book, signal);
    const strangers = noncesOf(await this.strangers(end, signal));
    const sources: Sources = { book, notes, stored: { first: 0, end }, strangers, inStore: [] };
    if (unexplained(sources).length > 0) sources.inStore = [...(await this.#payer.storedSince(end)).keys()];
    return sources;
  }

  /** A note for each of the last closes of `publish` among some entries. */
  async notesOfCloses(entries: BookEntry[], signal: AbortSignal): Promise<BookEntry[]> {
    const closes = entries.filter(({ transfer }) => settledBy(closeMemo(transfer), false) > 0);
    // That is true for every close of the earlier network, of which the same cannot be asked.
    const inherits = closes.length > 0 && (await this.inherits(signal));
    return closes.flatMap(({ height, transfer }) => {
      const end = settledBy(closeMemo(transfer), inherits);
      return noteEntries(height, end > 0 ? [{ ground: "published", first: 0, end }] : []);
    });
  }

  /** Adds the notes for closes that the last release has read into the book, and returns them. */
  async noteCloses(book: Checkpoint, signal: AbortSignal): Promise<Note[]> {
    const entries = (await transfersFrom(this.#payer.book, 0, signal)).filter(({ height }) => height <= book.height);
    const notes = await this.notesOfCloses(entries, signal);
    await this.#payer.addToBook(notes);
    return notesIn(notes, book);
  }

  /** Throws a `StoreBehindError` unless the book and the store show every ref that was paid up to a checkpoint. */
  async checkAnswered(book: Checkpoint, signal: AbortSignal): Promise<void> {
    const [last, { prover, sharesKey }] = [this.#answered, this.#payer];
    // No tagged transfer counts after a fence, or on a network that always had refs. The answer then stands for as long as
    // the book has not been put back.
    const isSame = last && book.height >= last.height && book.unread === last.unread;
    if (isSame && (last.fenced || last.nonce === book.nonce || !predatesRefs(prover))) return;
    // On a first network that always had refs, only a person's word for a hole leaves nonces unread, in any release's book.
    if (!prover.genesis.settings.earlierChain && (sharesKey || !predatesRefs(prover))) return;
    const sources = await this.sourcesAt(book, signal);
    if (unexplained(sources).length > 0) sources.notes.push(...(await this.noteCloses(book, signal)));
    if (unexplained(sources).length === 0) return void (this.#answered = book);
    const [doubted] = unexplained({ ...sources, sharesKey, inherits: sharesKey && (await this.inherits(signal)) });
    if (doubted) throw new StoreBehindError(doubted.first, book.nonce);
  }
}
