// Below rule version 4 only a wallet's store says which ref a transfer has paid. This file reads such stores, and never writes one.

import { openingOf } from "../audit.js";
import type { BookEntry } from "../book.js";
import { NO_HASH, transfersFrom } from "../booknotes.js";
import { equal, toHex } from "../codec.js";
import { inquiryInto, settle } from "../inquiry.js";
import { confirmByReceipts, lookUp } from "../lookup.js";
import type { Checkpoint } from "../once/book.js";
import { type Outcome, pendingOf, reached } from "../outcome.js";
import { INSTEAD_OF, type Payer } from "../payer.js";
import { isNamed, namedRef, NO_REF } from "../ref.js";
import { checkpointOf } from "../span.js";
import type { Transfer } from "../transfer.js";
import { afterLastMark, isReconciledMark, NONCES_PER_MARK } from "./marks.js";
import type { OpenOrder, Orders } from "./orders.js";

/** Leaves out the signatures, since other keys of a policy make the same transfer. */
export const hasTransfer = (stored: Map<number, Transfer[]>, t: Transfer) =>
  stored.get(t.nonce)?.some((held) => equal(held.unsigned, t.unsigned)) ?? false;

/** The entry which says that an old transfer paid a ref. One that no gateway has gets the height 0. */
export function entryFor(ref: string, outcome: Omit<Outcome, "status">): BookEntry {
  const { id, transfer, height = 0, blockHash = NO_HASH, timeMs = 0 } = outcome;
  return { ref, id, transfer, height, blockHash, timeMs };
}

export class OldStore {
  readonly #payer: Payer;
  readonly #orders: Orders;

  constructor(payer: Payer, orders: Orders) {
    [this.#payer, this.#orders] = [payer, orders];
  }

  /** The nonce below which the store accounts for every transfer, as an earlier release has proven. Those below `next` are used. */
  end(next: number): Promise<number> {
    const { store } = this.#payer;
    return this.#payer.inTurn(async () => {
      const end = (await store.checkpoint?.()) ?? 0;
      for (let back = 2 * NONCES_PER_MARK; ; back *= 2) {
        const first = Math.max(next - back, end - 1, 0);
        const stored = await store.since(first);
        this.#payer.checkOwn(stored);
        const marks = stored.filter(isReconciledMark);
        if (marks.length > 0 || first === 0 || first < end)
          return marks.reduce((a, t) => Math.max(a, t.nonce + 1), end);
      }
    });
  }

  /**
   * `end`, but 0 for a store from before the earlier network if the book lacks what that network's refs did. The store's own
   * network may have given up its last blocks, so those refs may have used nonces that the store accounts for.
   */
  async vouchedEnd(book: Checkpoint, signal: AbortSignal): Promise<number> {
    const [end, { prover, store, address }] = [await this.end(book.nonce), this.#payer];
    const { chainId, settings } = prover.genesis;
    if (end === 0 || book.unread === 0 || !settings.earlierChain) return end;
    const [first] = await this.#payer.inTurn(() => store.since(0));
    if (!first || first.isSignedFor(settings.earlierChain.chainId) || first.isSignedFor(chainId)) return end;
    const opening = checkpointOf(await openingOf(prover, address, true, signal));
    return opening.fenced && book.unread >= opening.nonce ? 0 : end;
  }

  /** The height of the stored transfer that used the nonce before this one, or else 0. */
  async heightBefore(nonce: number, signal: AbortSignal): Promise<number> {
    const { prover } = this.#payer;
    const rivals = nonce > 0 ? (await this.#payer.storedSince(nonce - 1)).get(nonce - 1) : [];
    for (const t of rivals?.reverse() ?? []) {
      const asking = prover.receipt(
        t.id(prover.genesis.chainId),
        { tokenless: true, goal: "try", ...prover.about(t) },
        signal,
      );
      const receipt = await asking.catch(() => undefined);
      if (receipt) return receipt.height;
    }
    return 0;
  }

  /** Finds out what had become, by a checkpoint of the book, of the transfers that an earlier release signed for some orders. */
  async judge(orders: OpenOrder[], book: Checkpoint, signal: AbortSignal): Promise<void> {
    if (orders.length === 0) return;
    const [{ prover }, { entries }] = [this.#payer, await this.#payer.findInBook([NO_REF], signal)];
    const { earlierChain } = prover.genesis.settings;
    // On a refounded network, the store's transfers were signed for the earlier one.
    const users = new Map(entries.filter((e) => !earlierChain || e.height === 0).map((e) => [e.transfer.nonce, e]));
    const unread: OpenOrder[] = [];
    let fencedAt: number | undefined;
    for (const order of orders) {
      const { old, likeOld, state } = order;
      const user = old && users.get(old.nonce);
      if (!old) {
        // Its text is not known, so any old transfer with its terms that was confirmed meanwhile may have paid it.
        const mayBeIt = ({ transfer: t }: BookEntry) => t.nonce >= likeOld!.nonce && t.hasTermsOf(likeOld!);
        state.old = { fate: [...users.values()].some(mayBeIt) ? "unknown" : "open" };
      } else if (user && equal(user.transfer.unsigned, old.unsigned)) this.#orders.noteUse(order, user);
      else if (user) {
        const outcome = prover.newOutcome(old);
        fencedAt ??= await this.#heightOfFence(signal);
        settle({ ...inquiryInto(outcome), nonceUser: { ...user, followsRef: user.height > fencedAt } });
        this.#noteFate(order, outcome);
      } else if (old.nonce < book.unread) unread.push(order);
      else if (!earlierChain) state.old = { fate: "open", validUntil: old.validUntil };
      else state.old = { fate: old.expiredAt(earlierChain.height + 1) ? "displaced" : "open" };
    }
    if (unread.length === 0) return;
    if (earlierChain) await this.#judgeByStore(unread, earlierChain.chainId, await this.vouchedEnd(book, signal));
    else await this.#judgeByChain(unread, signal);
  }

  /** That of the book's first ref transfer on this network, if it has one. */
  async #heightOfFence(signal: AbortSignal): Promise<number> {
    const entries = await transfersFrom(this.#payer.book, 1, signal);
    return entries.reduce((least, e) => (e.transfer.ref ? Math.min(least, e.height) : least), Infinity);
  }

  /** Looks up old transfers that are below the book's beginning, and notes those that paid. */
  async #judgeByChain(orders: OpenOrder[], signal: AbortSignal): Promise<void> {
    const { prover } = this.#payer;
    const outcomes = orders.sort((a, b) => a.old!.nonce - b.old!.nonce).map(({ old }) => prover.newOutcome(old!));
    try {
      await confirmByReceipts(prover, outcomes, signal);
      await lookUp(prover, outcomes, signal);
    } catch (error) {
      if (pendingOf(outcomes).length > 0) throw error;
    } finally {
      for (const [i, order] of orders.entries()) this.#noteFate(order, outcomes[i]!);
      await this.#payer.addToBook(outcomes.flatMap((o, i) => (reached(o.status) ? [entryFor(orders[i]!.ref, o)] : [])));
    }
  }

  /**
   * Is for old transfers whose nonces were used on the earlier network, which cannot be asked. The store's checkpoint says
   * that one of its own transfers, or a seizure, used each.
   */
  async #judgeByStore(orders: OpenOrder[], earlierId: string, end: number): Promise<void> {
    const stored = await this.#payer.storedSince(0);
    // Signers can give up a freezer, and a genesis does not say that there ever was one. A currency keeps its code.
    const { code, freezer } = this.#payer.currency;
    const first = code || freezer ? Infinity : afterLastMark(stored);
    for (const order of orders) {
      const transfer = order.old!;
      const hasRival = stored.get(transfer.nonce)?.some((t) => !t.isSamePayment(transfer));
      if (transfer.nonce < first || transfer.nonce >= end || hasRival) order.state.old = { fate: "unknown" };
      else this.#orders.noteUse(order, entryFor(order.ref, { id: transfer.id(earlierId), transfer }));
    }
  }

  /** Takes the outcome of an order's old transfer, whose nonce is used. */
  #noteFate(order: OpenOrder, outcome: Outcome): void {
    const { status, reason, receipt } = outcome;
    if (reached(status)) this.#orders.noteUse(order, { ...entryFor(order.ref, outcome), receipt });
    else if (status === "pending") order.state.old = { fate: "unknown" };
    else order.state.old = { fate: reason === "fenced" ? "open" : "displaced", validUntil: order.old!.validUntil };
  }

  /** The text of each transfer's ref, where the wallet or its store knows one. */
  async textsOf(transfers: Transfer[]): Promise<(string | undefined)[]> {
    const [{ store, sender }, byMark] = [this.#payer, new Map<string, string>()];
    // A claim with a height was made after the fence, when the store had no more to say of its ref.
    const needsRefs = transfers.some((t) => isNamed(t.ref) && t.since === 0);
    if (needsRefs || transfers.some(({ tag }) => tag.length > 0)) {
      for (const [text, { tag }] of (await this.#payer.inTurn(async () => store.byRef?.())) ?? []) {
        if (needsRefs) byMark.set(namedRef(sender.account, text), text);
        if (tag.length > 0 && !text.startsWith(INSTEAD_OF)) byMark.set(toHex(tag), text);
      }
    }
    return transfers.map(({ ref, tag }) => byMark.get(ref ?? toHex(tag)) ?? this.#orders.byRef.get(ref ?? "")?.text);
  }
}
