// The folder `pay` sees payments through under rule version 4. The folder `once` decides; this one reads, signs and sends.
//
// This file has a wallet's undecided orders.

import type { Currency } from "../currency.js";
import { sleep, yieldIfDue } from "../deadline.js";
import type { Checkpoint } from "../once/book.js";
import { type Draft, OrderState, type Step, type View } from "../once/order.js";
import type { Naming } from "../once/verdict.js";
import type { FundsClaim } from "../outcome.js";
import { SIGNATURES_PER_TASK, signAll } from "../owner.js";
import type { Payer } from "../payer.js";
import type { Payment } from "../payment.js";
import { namedRef, newUnnamedRef } from "../ref.js";
import { joinClose, refundNameIn } from "../refundmemo.js";
import { checkpointOf, predatesRefs } from "../span.js";
import { FundsInUseError, isSpender, leastFee, type Priced } from "../terms.js";
import { bodyOf, needsAmount, type Transfer } from "../transfer.js";
import { judgedBy, type Use } from "../use.js";
import { highestRank } from "../turns.js";
import { bodyOfBulk, type Group, inBulks, type Tie } from "./bulks.js";
import { FirstHolds } from "./firstholds.js";

/** How long a wallet goes on counting an order that no call waits for against its funds. */
const ABANDONED_FOR_MS = 600_000;

/** A signed bulk transfer, and the order of each row. */
export interface Bulk {
  readonly transfer: Transfer;
  readonly orders: OpenOrder[];
  readonly tie: Tie;
}

/** A payment with a ref, from when a call is given it until it is decided. Calls for one ref share it. */
export class OpenOrder {
  readonly ref: string;
  readonly state: OrderState;
  /** Absent if the ref is unnamed, or its text is not known. */
  text?: string;
  /** Absent if the order is only to close its ref. */
  payment?: Payment & Priced;
  /** What an earlier release's store has for the ref. */
  old?: Transfer;
  /** A ref transfer whose text is not known, so that the store cannot be asked for it. */
  likeOld?: Transfer;
  /** What `cancel` was given. */
  unwanted?: Transfer;
  /** The others that it was given for this ref. */
  readonly alsoUnwanted: Transfer[] = [];
  /** Its close is to put on the chain what the old store or the book already says. */
  publishes = false;

  /** The last that was signed, and the last of those that is no close. */
  out?: Transfer;
  paying?: Transfer;
  /** The bulk transfer of which `out` is a row. */
  bulk?: Bulk;
  /** Of the last bulk transfer that it was signed in. */
  tie?: Tie;
  /** It is signed by itself. */
  goesAlone = false;
  /** A call for it had the option `repeats`. */
  isRepeated = false;
  /** Of the keys under which its draft is signed. */
  generation = 0;
  use?: Use;
  /** Why it is still pending, for people. */
  reason?: string;
  /** The use is not known to be new. */
  mayBeAnchored = true;
  /** The wallet cannot sign for it under the account's present keys. */
  isEndedByKeys = false;
  /** `state.clear` is proven. For a named ref that takes the book. */
  isClear = false;
  /** What it adds to the amount owed. */
  cost = 0n;
  calls = 0;
  /** When the last of them ended. */
  leftAt = 0;

  /** Takes a checkpoint up to which no transfer has the ref, if one is known. */
  constructor(ref: string, naming: Naming, clear?: Checkpoint) {
    [this.ref, this.state] = [ref, new OrderState(naming)];
    if (clear) [this.state.clear, this.isClear] = [clear, true];
  }

  /**
   * False if the account no longer covers it, as when another wallet has spent its funds, or if no call will sign it again and its
   * transfer has lapsed.
   */
  holdsFunds(view: View, spare: bigint): boolean {
    if (this.isRepeated && !this.state.evidence(view).ends) return this.cost <= spare;
    return this.cost <= spare && (this.calls > 0 || !this.state.hasLapsed(view));
  }

  /** Has its next step be a signature, whatever its draft then is. */
  signAnew(): void {
    this.state.forget();
    this.bulk = undefined;
  }

  /** Takes the checkpoint in the order's own text. */
  noteMinted(at: Checkpoint): void {
    [this.state.naming, this.state.clear, this.isClear] = ["minted", at, true];
  }

  /** Takes a checkpoint up to which the book, or a span, lacks the ref. */
  noteClear(to: Checkpoint): void {
    if (this.state.naming !== "named" && !(this.isClear && to.unread <= this.state.clear.nonce)) return;
    this.state.cleared(to);
    this.isClear = true;
  }
}

/** The most that a claim can cost: with a new pocket, or the amount that opens its receiver. It is 0 if the account does not cover the least. */
function heldFor({ kind, approval, amount }: FundsClaim, spare: bigint, currency: Currency): bigint {
  if (amount + leastFee({ kind, approval }, currency) > spare) return 0n;
  const opening = needsAmount(kind) ? 0n : currency.reserve || 1n;
  const most = (amount > opening ? amount : opening) + leastFee({ kind, approval, isFirstHold: true }, currency);
  return most < spare ? most : spare;
}

export const unused = (orders: OpenOrder[]) => orders.filter((o) => !o.use);

export class Orders {
  /** The names that `newRefund` has lately given refs to, as a close has them. */
  readonly refunds = new Map<string, string | undefined>();
  readonly byRef = new Map<string, OpenOrder>();
  /** Settles when the payment that is out for the account's exact nonce has had its turn. */
  exactTurn?: Promise<void>;
  readonly firstHolds: FirstHolds;
  readonly #payer: Payer;
  /** What the open orders may take, and what those have taken that were paid after the last proof. */
  #owed = 0n;
  /** By the height of its block, while that is above the proof. */
  readonly #spent = new Map<number, bigint>();
  prunedAt = 0;

  constructor(payer: Payer) {
    [this.#payer, this.firstHolds] = [payer, new FirstHolds(payer)];
  }

  /** An order that knows nothing of its ref's past. It is not open yet. */
  create(text?: string): OpenOrder {
    if (!text) return new OpenOrder(newUnnamedRef(), "unnamed");
    const order = new OpenOrder(namedRef(this.#payer.sender.account, text), "named");
    order.text = text;
    return order;
  }

  /** Refuses new payments that a proven balance does not cover beside the open orders and the claims. */
  checkFreeFunds(cost: bigint, claims: FundsClaim[], balance: bigint, mayUseReserve = false): void {
    const { account, currency } = this.#payer;
    const spare = balance - currency.reserve;
    let free = spare - this.#owed;
    for (const claim of claims) free -= heldFor(claim, spare, currency);
    // A newer proof may have admitted an order.
    const [view, most] = [this.view(true), (balance > account.balance ? balance : account.balance) - currency.reserve];
    if (cost > free) for (const o of this.byRef.values()) if (!o.holdsFunds(view, most)) free += o.cost;
    this.#payer.checkFunds(cost, free, cost <= spare || mayUseReserve ? FundsInUseError : undefined);
  }

  /** Whether any payment or claim holds funds. */
  expectsPayments(claims: FundsClaim[]): boolean {
    const { account, currency } = this.#payer;
    const [spare, view] = [account.balance - currency.reserve, this.view(true)];
    for (const o of this.byRef.values()) if (o.payment && o.holdsFunds(view, spare)) return true;
    return claims.some((claim) => heldFor(claim, spare, currency) > 0n);
  }

  open(order: OpenOrder): void {
    order.cost = order.paying?.cost ?? this.#payer.currency.minFee;
    this.byRef.set(order.ref, order);
    this.#owed += order.cost;
  }

  /** Ends an order. If it was paid in a block, that counts until a proof of the account has the block. */
  drop(order: OpenOrder, use?: Use): void {
    if (this.byRef.get(order.ref) !== order) return;
    this.byRef.delete(order.ref);
    this.#owed -= order.cost;
    if (!use || use.height <= this.prunedAt) return;
    const cost = use.transfer?.cost ?? 0n;
    this.#spent.set(use.height, (this.#spent.get(use.height) ?? 0n) + cost);
    this.#owed += cost;
  }

  /** Takes the height of a proof of the account. */
  prune(height: number): void {
    if (height <= this.prunedAt) return;
    this.prunedAt = height;
    for (const [at, cost] of this.#spent) if (at <= height && this.#spent.delete(at)) this.#owed -= cost;
    const longAgo = performance.now() - ABANDONED_FOR_MS;
    for (const order of this.byRef.values()) if (order.calls === 0 && order.leftAt < longAgo) this.drop(order);
  }

  /** Each call judges the terms for itself. */
  noteUse(order: OpenOrder, use: Use): void {
    if (order.use) return;
    order.use = { ...use, transfer: use.transfer ?? order.old }; // the store knows the terms that no gateway shows
    order.state.used(judgedBy(order.use));
    this.drop(order, use);
    const { account, prover } = this.#payer;
    if (account.proof && use.height > account.height) this.#payer.clock.noteDate(use.timeMs, false);
    // The next order must see the fence, or it would go alone.
    if (!account.fenced && predatesRefs(prover) && use.height > account.height) this.#payer.distrust();
    if (use.transfer?.approval && use.transfer.to === this.#payer.address && use.height > account.height) {
      this.#payer.doubtKeys();
      this.#payer.distrust();
    }
  }

  /** Follows a read of the account, for an order that a gateway has refused for its keys. It is signed again, or else ended. */
  followKeys(order: OpenOrder): void {
    const [{ out, use, state }, { keys, standing }] = [order, this.#payer];
    if (use || !out || (out.generation >= keys.generation && (isSpender(standing) || out.approval))) return;
    if (state.naming !== "unnamed" && isSpender(standing)) return state.forget();
    order.isEndedByKeys = true;
    this.drop(order);
  }

  /** The order's own part is left to `next`. */
  view(followed: boolean): View {
    const { account, prover, currency, maxFee: feeLimit, pricesProven } = this.#payer;
    const fees = { leastFee: 0n, closeFee: currency.minFee, feeLimit, pricesProven };
    return {
      nowMs: this.#payer.clock.ownMs(),
      account: checkpointOf(account),
      earlier: predatesRefs(prover),
      nonceTaken: false,
      followed,
      ...fees,
    };
  }

  /** After the step `sign`, the caller must give the order to `sign` within the same turn. */
  next(order: OpenOrder, view: View): Step {
    const step = order.state.next(this.#priced(order, view));
    if (step.do === "rejected") this.drop(order);
    return step;
  }

  /** The step that `next` would give. */
  peek(order: OpenOrder, view: View): Step {
    return order.state.peek(this.#priced(order, view));
  }

  #priced({ payment }: OpenOrder, view: View): View {
    // An order that was signed early knows better than the genesis.
    if (payment && this.#payer.account.proof) view.leastFee = leastFee(payment, this.#payer.currency);
    return view;
  }

  /** All of an unnamed ref's transfers name one generation. So a proof that the keys have changed ends the payment itself. */
  #generationOf({ state, paying }: OpenOrder): number {
    return ((state.naming === "unnamed" && paying) || this.#payer.keys).generation;
  }

  #refundOf({ payment, unwanted, text }: OpenOrder): string | undefined {
    const named = payment ?? unwanted;
    return named ? refundNameIn(named.memo) : this.refunds.get(text ?? "");
  }

  bodyOf(order: OpenOrder, { since, nonce, fee, close }: Draft): Uint8Array {
    const [{ ref, payment, state }, { address, sender }, generation] = [order, this.#payer, this.#generationOf(order)];
    const terms = close
      ? {
          to: address,
          amount: 0n,
          memo: joinClose(
            close,
            this.#refundOf(order) ?? highestRank([order.paying, order.unwanted, ...order.alsoUnwanted]),
          ),
        }
      : { ...payment!, ...state.expiry };
    return bodyOf(sender.account, { ...terms, fee, nonce, generation, claim: { ref, since } });
  }

  /** Signs the drafts that orders have just taken for signed. It signs all or none. The caller has the turn. */
  async sign(orders: OpenOrder[]): Promise<void> {
    for (const o of orders) o.generation = this.#generationOf(o);
    const signed: Transfer[] = [];
    let groups: Group<OpenOrder>[];
    try {
      groups = await inBulks(this.#payer, orders);
      while (signed.length < groups.length) {
        if (signed.length > 0) await sleep(0);
        const bodies: Uint8Array[] = [];
        for (let count = 0; count < SIGNATURES_PER_TASK && signed.length + bodies.length < groups.length;) {
          const { orders, tie } = groups[signed.length + bodies.length]!;
          bodies.push(tie ? bodyOfBulk(this.#payer, orders, tie) : this.bodyOf(orders[0]!, orders[0]!.state.signed!));
          count += orders.length;
        }
        signed.push(...(await signAll(this.#payer.sender, bodies)));
      }
    } catch (error) {
      for (const o of orders) {
        o.signAnew();
        o.out = undefined;
      }
      throw error;
    }
    for (const [i, transfer] of signed.entries()) {
      const { orders, tie } = groups[i]!;
      const bulk = tie && { transfer, orders, tie };
      const outs = bulk ? transfer.rows() : [transfer];
      for (const [j, o] of orders.entries()) {
        [o.out, o.bulk, o.tie] = [outs[j]!, bulk, tie ?? o.tie];
        if (!o.out.isClose) o.paying = o.out;
      }
      if (bulk) await yieldIfDue();
    }
  }
}
