// A book keeps its notes as entries, so that every `Book` can hold them, and a backup or a refounding takes them along with the
// transfers that they speak of. A note's transfer is a close by a key that is no secret, for no network, and its memo is the note.

import type { Book, BookEntry } from "./book.js";
import { toHex, utf8 } from "./codec.js";
import { PrivateKey } from "./keys.js";
import type { Checkpoint } from "./once/book.js";
import { type Note, parseNote, textOfNote } from "./once/explain.js";
import { closeMemo } from "./span.js";
import { Transfer } from "./transfer.js";

export const NO_HASH = "0".repeat(64);

/** The ref of those entries. No name gives it. It is not their transfers' own, so no span counts them. */
export const NOTES_REF = toHex(utf8("the book's notes"));

/** For notes that hold from a height on. A refounding that gives up that block drops them. */
export function noteEntries(height: number, notes: Note[]): BookEntry[] {
  return notes.map((note) => {
    const [key, claim] = [new PrivateKey(new Uint8Array(32)), { ref: "01".padEnd(NOTES_REF.length, "0"), since: 0 }];
    const terms = { to: key.address, amount: 0n, fee: 0n, nonce: 0, memo: textOfNote(note), claim };
    const transfer = Transfer.sign(NO_HASH, key, terms);
    return { ref: NOTES_REF, id: transfer.id(NO_HASH), transfer, height, blockHash: NO_HASH, timeMs: 0 };
  });
}

/** Leaves out those above a checkpoint, since the book may lack what they rest on. */
export const notesIn = (entries: BookEntry[], book: Checkpoint): Note[] =>
  entries.filter(({ height }) => height <= book.height).map(({ transfer }) => parseNote(closeMemo(transfer)));

/** `Book.from` without the notes. */
export const transfersFrom = async (book: Book, height: number, signal: AbortSignal): Promise<BookEntry[]> =>
  (await book.from(height, signal)).filter(({ ref }) => ref !== NOTES_REF);
