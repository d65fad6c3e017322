// Putting on the chain what became of the refs that were decided below rule version 4.

import { demand, fromHex } from "../codec.js";
import { roundEnd } from "../legacy/rounds.js";
import { ORIGIN, settledBy, settledMemo } from "../once/book.js";
import { PAID_EARLIER } from "../once/order.js";
import { INSTEAD_OF } from "../payer.js";
import { StoreBehindError } from "../payment.js";
import { NO_REF } from "../ref.js";
import { closeMemo } from "../span.js";
import { mayHaveRef, type Transfer } from "../transfer.js";
import { paidEarlier } from "../use.js";
import { Admission } from "./admit.js";
import { closeUnnamed } from "./cancel.js";
import type { Engine } from "./engine.js";
import { afterLastMark } from "./marks.js";
import { MAX_MISSING } from "./missing.js";
import { OpenOrder } from "./orders.js";
import { checkBook, missingFromBook, newestOf } from "./reconcile.js";
import { carryOut } from "./send.js";

const paidMemo = (id: string) => PAID_EARLIER + String.fromCharCode(...fromHex(id));

export async function publish(engine: Engine, signal: AbortSignal): Promise<number> {
  const { payer } = engine;
  demand(payer.store.byRef, "the store cannot list its refs");
  demand(!payer.sharesKey, "a wallet that shares its key cannot know that its store has every ref");
  const checkStore = () => payer.refresh(0, signal).then(() => checkBook(engine, signal));
  await checkStore();
  if (!payer.account.fenced && payer.account.nonce > 0) {
    await closeUnnamed(engine, "cancelled", signal); // so that no old transfer is confirmed afterwards
    await checkStore();
  }
  const [{ nonce }, memos] = [await newestOf(engine, signal), await oldVerdicts(engine, signal)];
  const newOrders = () =>
    Array.from(memos, ([ref, memo]) => {
      const order = Object.assign(new OpenOrder(ref, "named"), { publishes: true });
      order.state.cancel(memo);
      return order;
    });
  const pending = (await carryOut(engine, newOrders, signal)).find(({ status }) => status === "pending");
  if (pending) throw new Error(`not every close is confirmed yet (${pending.reason})`);
  await checkNoneWaived(engine, nonce, signal);
  if (nonce > 0) await closeUnnamed(engine, settledMemo(nonce), signal);
  return memos.size;
}

/** The caller of `reconcile` waives unnamed transfers for one wallet. To publish would waive them for every other. */
async function checkNoneWaived(engine: Engine, end: number, signal: AbortSignal): Promise<void> {
  const entries = await engine.payer.book.from(0, signal);
  const settled = entries.reduce((most, { transfer }) => Math.max(most, settledBy(closeMemo(transfer))), 0);
  const named = new Set(
    entries.flatMap(({ ref, id, transfer }) => (ref === NO_REF ? [] : [id, paidEarlier(transfer)])),
  );
  const stillStop = "this store's refs are published, but other wallets still stop, since";
  for (const span of await unvouchedNonces(engine, settled, end)) {
    const { missing, unread } = await missingFromBook(engine, span, signal);
    const waived = missing.find(({ id, transfer }) => !named.has(id) && mayHaveDecidedRef(transfer));
    demand(
      !waived,
      `${stillStop} it was reconciled without naming the refs of some transfers, such as ${waived?.id}; publish with the store that made them`,
    );
    demand(
      unread === 0,
      `${stillStop} it may lack ${unread} transfers from nonce ${span.first} on, which could not be read`,
    );
  }
}

/**
 * Those of some nonces that the store is not proven to have the transfers of, in spans that `missing` can read. Only the part
 * of a checkpoint above the last mark is proof. Below rule version 4, `reconcile` left a mark whether or not it named the
 * transfers, and the checkpoint then went on from there.
 */
async function unvouchedNonces({ payer, old }: Engine, first: number, end: number): Promise<StoreBehindError[]> {
  const [marked, checked] = [afterLastMark(await payer.storedSince(first)), await old.end(end)];
  const split = (from: number, to: number): StoreBehindError[] =>
    from < to ? [new StoreBehindError(from, Math.min(from + MAX_MISSING, to)), ...split(from + MAX_MISSING, to)] : [];
  return [...split(first, marked), ...split(Math.max(first, checked), end)];
}

/** Is false for the head of a round. Any other filler may have cancelled a ref, which must then stay rejected. */
const mayHaveDecidedRef = (t: Transfer) => mayHaveRef(t.kind) && roundEnd(t) === 0;

/** By ref, the memo of the close for each that an earlier release decided, and that no ref transfer has. */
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
  const entries = await payer.book.from(0, signal);
  for (const { ref, id, transfer } of entries) if (ref !== NO_REF && !transfer.ref) memos.set(ref, paidMemo(id));
  for (const { ref, transfer } of entries) if (transfer.ref) memos.delete(ref);
  return memos;
}
