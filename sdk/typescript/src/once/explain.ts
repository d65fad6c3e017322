// Which of an account's nonces are explained by a source that is at hand.

/** The nonces from `first` up to, and not including, `end`. */
export interface Range {
  first: number;
  end: number;
}

/**
 * Something that a book knows of some nonces, besides its transfers.
 * - `published`: the chain has a close for each ref that they decided.
 * - `accepted`: a person has said that they paid nothing that the wallet will be asked to pay, but for the refs that the book has.
 * - `beside`: the same, while the store had a transfer for each. The person counted on those, so the word lapses without them.
 * - `read`: the book has their entries, though a hole has since put them below `unread`.
 */
export interface Note extends Range {
  ground: string;
}

export const textOfNote = ({ ground, first, end }: Note) => `${ground} ${first} ${end}`;

/** Any other text than a note's gives one that explains nothing. */
export function parseNote(text: string): Note {
  const [, ground = "", first = 0, end = 0] = /^(\w+) (\d+) (\d+)$/.exec(text) ?? [];
  return { ground, first: Number(first), end: Number(end) };
}

/** All that is at hand to say which refs an account has paid. */
export interface Sources {
  book: { nonce: number; unread: number };
  notes: Note[];
  /** The nonces for which an earlier release has proven that its store answers. */
  stored: Range;
  /** The nonces for which that store has any transfer. */
  inStore: number[];
  /** The nonces of the book's tagged transfers that the store lacks. */
  strangers: number[];
  /** The caller's word for every tagged transfer. */
  sharesKey?: boolean;
  /** The account had a ref transfer before this network was founded, so an unread nonce may have no tag. */
  inherits?: boolean;
}

/** In order, the nonces that may have decided a ref which no source shows. If there are any, named refs must stop. */
export function unexplained(s: Sources): Range[] {
  const noted = (...grounds: string[]) => s.notes.filter(({ ground }) => grounds.includes(ground));
  const inStore = rangesOf(s.inStore);
  const beside = noted("beside").flatMap((note) => within(inStore, note));
  const unread = !s.sharesKey || s.inherits ? without([{ first: 0, end: s.book.unread }], noted("read")) : [];
  const doubted = unread.concat(s.sharesKey ? [] : rangesOf(s.strangers));
  const explained = [s.stored].concat(noted("published", "accepted"), beside);
  return within(without(doubted, explained), { first: 0, end: s.book.nonce });
}

/**
 * The notes for a person's word on the nonces that they were told of. It covers only those that nothing else explains, so it
 * never vouches for what a store knows.
 */
export function accept(s: Sources, told: Range): Note[] {
  const doubted = within(unexplained({ ...s, sharesKey: false }), told);
  const alone = without(doubted, rangesOf(s.inStore));
  const beside = without(doubted, alone).map((range) => ({ ground: "beside", ...range }));
  return alone.map((range) => ({ ground: "accepted", ...range })).concat(beside);
}

/** The parts of some ranges that lie inside another. */
export const within = (ranges: Range[], bounds: Range): Range[] =>
  ranges
    .map(({ first, end }) => ({ first: Math.max(first, bounds.first), end: Math.min(end, bounds.end) }))
    .filter(({ first, end }) => first < end);

const rangesOf = (nonces: number[]) => merged(nonces.map((first) => ({ first, end: first + 1 })));

/** The same nonces in order, in as few ranges as there can be. */
function merged(ranges: Range[]): Range[] {
  const all: Range[] = [];
  for (const { first, end } of [...ranges].sort((a, b) => a.first - b.first)) {
    const last = all.at(-1);
    if (last && first <= last.end) last.end = Math.max(last.end, end);
    else if (first < end) all.push({ first, end });
  }
  return all;
}

function without(ranges: Range[], others: Range[]): Range[] {
  const [cuts, rest] = [merged(others), [] as Range[]];
  let next = 0;
  for (const range of merged(ranges)) {
    for (let cut; (cut = cuts[next]) && cut.end <= range.end; next++) {
      rest.push({ first: range.first, end: cut.first });
      range.first = Math.max(range.first, cut.end);
    }
    rest.push({ first: range.first, end: Math.min(range.end, cuts[next]?.first ?? Infinity) });
  }
  return merged(rest);
}

/**
 * The memo of the close which says that each ref that was decided below a nonce has a close of its own. `inherits` is as in
 * `Sources`. It takes another word, since the last release sent the usual one without the earlier network's refs.
 */
export const settledMemo = (nonce: number, inherits: boolean) => `${inherits ? "carried" : "settled"} below ${nonce}`;

export function settledBy(memo: string, inherits: boolean): number {
  const [, word, digits] = /^(settled|carried) below (\d+)$/.exec(memo) ?? [];
  return Number.isSafeInteger(Number(digits)) && (word === "carried" || !inherits) ? Number(digits) : 0;
}
