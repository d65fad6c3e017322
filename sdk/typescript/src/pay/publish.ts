// Putting on the chain what became of the refs that were decided below rule version 4, or before a refounding.

import { transfersFrom } from "../booknotes.js";
import { demand, fromHex } from "../codec.js";
import { roundEnd } from "../legacy/rounds.js";
import { type Checkpoint, ORIGIN } from "../once/book.js";
import { settledMemo, unexplained, within } from "../once/explain.js";
import { PAID_EARLIER } from "../once/order.js";
import { INSTEAD_OF } from "../payer.js";
import { isNamed, namedRef, NO_REF } from "../ref.js";
import { closeMemo, predatesRefs } from "../span.js";
import { mayHaveRef, type Transfer } from "../transfer.js";
import { paidEarlier } from "../use.js";
import { Admission } from "./admit.js";
import { closeUnnamed } from "./cancel.js";
import type { Engine } from "./engine.js";
import { noncesOf } from "./explain.js";
import { isOnThisChain } from "./follow.js";
import { afterLastMark } from "./marks.js";
import { MAX_MISSING, readMissing } from "./missing.js";
import { OpenOrder } from "./orders.js";
import { checkBook, newestOf } from "./reconcile.js";
import { carryOut } from "./send.js";

const paidMemo = (id: string) => PAID_EARLIER + String.fromCharCode(...fromHex(id));

export async function publish(engine: Engine, hadNoRef: string[], signal: AbortSignal): Promise<number> {
  const { payer } = engine;
  demand(payer.store.byRef, "the store cannot list its refs");
  demand(!payer.sharesKey, "a wallet that shares its key cannot know that its store has every ref");
  const checkStore = () => payer.refresh(0, signal).then(() => checkBook(engine, signal));
  await checkStore();
  if (!payer.account.fenced && payer.account.nonce > 0) {
    await closeUnnamed(engine, "cancelled", signal); // so that no old transfer is confirmed afterwards
    await checkStore();
  }
  const [book, memos] = [await newestOf(engine, signal), await oldVerdicts(engine, signal)];
  const doubt = await doubtOf(engine, book, hadNoRef, signal);
  // A payment that nobody has named may have paid a ref whose transfer in this store was rejected.
  if (doubt) for (const [ref, memo] of memos) if (!memo.startsWith(PAID_EARLIER)) memos.delete(ref);
  const newOrders = () =>
    Array.from(memos, ([ref, memo]) => {
      const order = Object.assign(new OpenOrder(ref, "named"), { publishes: true });
      order.state.cancel(memo);
      return order;
    });
  const pending = (await carryOut(engine, newOrders, signal)).find(({ status }) => status === "pending");
  if (pending) throw new Error(`not every close is confirmed yet (${pending.reason})`);
  demand(!doubt, `this store's paid refs are published, but other wallets still stop, since ${doubt}`);
  if (book.nonce === 0) return memos.size;
  await closeUnnamed(engine, settledMemo(book.nonce, await engine.explainer.inherits(signal)), signal);
  await checkStore().catch(() => undefined); // so that a copy of the book needs no store either; the next call would do the same
  return memos.size;
}

/**
 * Says why some nonce is not explained for every wallet, if one is not. An accept is not enough: that was said of this wallet's
 * orders, and another may be asked for a ref that one of those payments paid.
 */
async function doubtOf(
  engine: Engine,
  book: Checkpoint,
  hadNoRef: string[],
  signal: AbortSignal,
): Promise<string | undefined> {
  const { payer, explainer } = engine;
  const [own, strangers] = [await explainer.sourcesAt(book, signal), await explainer.strangers(0, signal)];
  const notes = own.notes.filter(({ ground }) => ground !== "accepted" && ground !== "beside");
  // Only the part of the store's checkpoint above its last mark is proof, since an accept below rule version 4 left a mark
  // whether or not it named the payments.
  const stored = { ...own.stored, first: afterLastMark(await payer.storedSince(0)) };
  notes.push(...(await explainer.noteCloses(book, signal)));
  const doubted = unexplained({ ...own, notes, stored, strangers: noncesOf(strangers) });
  let missing: { id: string; transfer: Transfer }[] = [];
  for (const range of within(doubted, { first: 0, end: book.unread }))
    for (let { first } = range; first < range.end; first += MAX_MISSING) {
      const end = Math.min(first + MAX_MISSING, range.end);
      const read = predatesRefs(payer.prover) && (await readMissing(payer, { first, end }, signal));
      if (!read || read.unread > 0)
        return `it may lack transfers among nonces ${first} to ${end - 1}, which could not be read`;
      missing = missing.concat(read.missing);
    }
  const isDoubted = (nonce: number) => doubted.some(({ first, end }) => first <= nonce && nonce < end);
  missing = missing.concat(strangers.filter(({ transfer: { nonce } }) => nonce >= book.unread && isDoubted(nonce)));
  const entries = await transfersFrom(payer.book, 0, signal);
  const named = entries.flatMap(({ ref, id, transfer }) => (ref === NO_REF ? [] : [id, paidEarlier(transfer)]));
  const known = new Set(named.concat(hadNoRef));
  const unnamed = missing.filter(({ id, transfer }) => !known.has(id) && mayHaveDecidedRef(transfer));
  if (unnamed.length === 0) return undefined;
  return `it was reconciled without naming the refs of ${unnamed.length} transfers, such as ${unnamed[0]!.id}; publish with the store that made them, or give their ids as hadNoRef, and then publish here again`;
}

/** Is false for the head of a round. Any other filler may have cancelled a ref, which must then stay rejected. */
const mayHaveDecidedRef = (t: Transfer) => mayHaveRef(t.kind) && roundEnd(t) === 0;

/** By ref, the memo of the close for each that an earlier release or network decided, and that this chain does not show. */
async function oldVerdicts(engine: Engine, signal: AbortSignal): Promise<Map<string, string>> {
  const { payer, orders, keeper } = engine;
  const stored = [...(await payer.inTurn(() => payer.store.byRef!()))];
  const olds = stored
    .filter(([text, t]) => !t.ref && !text.startsWith(INSTEAD_OF))
    .map(([text]) => orders.create(text));
  await new Admission(engine, olds).recall();
  await keeper.consult(olds, signal);
  const [memos, view] = [new Map<string, string>(), { ...orders.view(true), account: ORIGIN }];
  for (const { ref, text, use, state } of olds) {
    state.next(view);
    if (use?.transfer && !use.transfer.ref) memos.set(ref, paidMemo(use.id));
    else if (!use && state.old?.fate === "unknown")
      throw new Error(`no gateway shows what became of the ref "${text}"`);
    else if (!use && state.closing) memos.set(ref, state.closing);
  }
  const entries = await transfersFrom(payer.book, 0, signal);
  for (const { ref, id, transfer } of entries.filter((e) => isNamed(e.ref) && !isOnThisChain(e)))
    memos.set(ref, transfer.isClose ? memos.get(ref) || closeMemo(transfer) || "cancelled" : paidMemo(id));
  for (const text of (await payer.inTurn(async () => payer.store.rejectedRefs?.())) ?? []) {
    const ref = namedRef(payer.address, text);
    if (!memos.has(ref)) memos.set(ref, "refused");
  }
  for (const { ref } of entries.filter(isOnThisChain)) memos.delete(ref);
  return memos;
}
