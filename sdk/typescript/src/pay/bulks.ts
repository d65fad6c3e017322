// A large call's payments go in bulk transfers. Each stays an order with a ref of its own, and only the sending is shared: the
// order's transfer is its row, and the carrier posts the bulk in its place. The bulk's receipt then proves every row. A row that
// was skipped is signed again by itself, and takes the path that tells why it waits.
//
// A skipped row costs its fee. So a bulk's ref is a hash of its rows' refs: of two runs that send the same rows, the ledger takes one.
// Rows go in the order of their refs, so that this holds however each run's file is sorted. A bulk that is given up stays valid, so
// whatever replaces it has its ref too, until that is proven used.

import { LISTED_ROW_BYTES, Listing, MAX_BULK_ROWS } from "../bulk.js";
import { concat, fromHex, toHex } from "../codec.js";
import { within, yieldIfDue } from "../deadline.js";
import { parseAddress } from "../keys.js";
import type { OrderState } from "../once/order.js";
import type { Payer } from "../payer.js";
import type { Payment } from "../payment.js";
import { LEAST_PORTION } from "../portion.js";
import { hashedRef, isNamed } from "../ref.js";
import { MAX_KEPT_RECEIPTS } from "../submit.js";
import { bodyOf, MAX_PLAIN_BYTES, MAX_SINGLE_BYTES, memoBytes } from "../transfer.js";

/** The fewest that are worth a bulk transfer. */
const LEAST_ROWS = 16;
/** The most by which a row in a block is longer than a listed one. */
const ROW_GROWTH_BYTES = 109;

/**
 * The ref that a bulk transfer shares with all that replace it. The ledger takes only one of them, so no row is both paid in
 * one and skipped in another.
 */
export interface Tie {
  readonly ref: string;
  isUsed: boolean;
}

/** Orders that share a signature: those of a bulk transfer with this ref, or else one. */
export interface Group<T> {
  orders: T[];
  tie?: Tie;
}

/** An order that has taken a draft for signed. */
interface Drafted {
  ref: string;
  state: OrderState;
  payment?: Payment;
  goesAlone: boolean;
  generation: number;
  tie?: Tie;
}

/** There is one while a bulk transfer with the order's row may still be confirmed. */
const openTie = ({ tie }: Drafted) => (tie?.isUsed ? undefined : tie);

/**
 * Keeps out of bulk transfers each payment that may need another of its call to open its receiver. As a row it could come
 * first, and be skipped. By itself it waits.
 */
export function setDependentsApart(payer: Payer, orders: (Drafted & { use?: unknown })[]): void {
  if (orders.length <= MAX_KEPT_RECEIPTS) return;
  const [{ receivers, currency }, unpaid] = [payer, orders.filter(({ payment, use }) => payment && !use)];
  const isSmall = ({ payment }: Drafted) =>
    (payment!.kind ?? "pay") === "pay" && !receivers.opensAnyone(payment!, currency);
  const small = new Set(unpaid.filter(isSmall));
  if (small.size === 0) return;
  const receiverOf = ({ payment }: Drafted) => toHex(parseAddress(payment!.to));
  const opened = new Set(unpaid.filter((o) => !small.has(o)).map(receiverOf));
  for (const order of opened.size > 0 ? small : []) order.goesAlone ||= opened.has(receiverOf(order));
}

/** What the rows of one bulk transfer have in common. It is empty for an order that must go alone. */
function sharedOf(order: Drafted): string {
  const [{ goesAlone, payment, generation, state }, tie] = [order, openTie(order)];
  const [{ close, since, nonce, fee }, { expiry }] = [state.signed!, state];
  const isRow = (!goesAlone || tie) && !close && since > 0 && (payment!.kind ?? "pay") === "pay";
  return isRow ? [since, nonce, fee, expiry.validUntil, expiry.deadlineMs, generation, tie?.ref].join() : "";
}

/** Puts together the orders that may share a signature, by their refs. Any with no name keep their own order. */
function sorted<T extends Drafted>(orders: T[]) {
  const keyed = orders.map((order) => {
    const shared = sharedOf(order);
    return { order, shared, key: `${shared} ${shared && isNamed(order.ref) ? order.ref : ""}` };
  });
  return keyed.sort((a, b) => (a.key < b.key ? -1 : a.key > b.key ? 1 : 0));
}

/** Says whether a bulk transfer may have so many rows, whose list has so many bytes. */
export function fitsInBulk({ prover, settings }: Payer, rows: number, listed: number): boolean {
  // A bulk transfer passes the slowest link that a portion of single transfers does.
  const mostListed = Math.min(LEAST_PORTION, prover.routes.lowestCeiling) * MAX_PLAIN_BYTES - 2 * MAX_SINGLE_BYTES;
  const mostInBlock = settings.maxBlockBytes / 4 - 2 * MAX_SINGLE_BYTES;
  return listed <= mostListed && 2 * listed + rows * ROW_GROWTH_BYTES <= mostInBlock;
}

/** Cuts orders that are to be signed into those that share a signature. A call that keeps its receipts begins no bulk transfer. */
export async function inBulks<T extends Drafted>(payer: Payer, orders: T[]): Promise<Group<T>[]> {
  const [isLarge, ties] = [orders.length > MAX_KEPT_RECEIPTS, new Set(orders.flatMap((o) => openTie(o) ?? []))];
  if (!isLarge && ties.size === 0) return orders.map((o) => ({ orders: [o] }));
  for (const tie of ties) if (await mayHaveUsed(payer, tie.ref)) tie.isUsed = true;
  const [keyed, groups] = [sorted(orders), [] as Group<T>[]];
  for (let first = 0, count = 0; first < orders.length; first += count) {
    const { order, shared } = keyed[first]!;
    let [tie, listed] = [shared ? openTie(order) : undefined, 0];
    for (
      count = 0;
      shared && (isLarge || tie) && count < MAX_BULK_ROWS && keyed[first + count]?.shared === shared;
      count++
    ) {
      listed += LISTED_ROW_BYTES + memoBytes(keyed[first + count]!.order.payment!).length;
      if (!fitsInBulk(payer, count + 1, listed)) break;
    }
    if (count < (tie ? 1 : LEAST_ROWS)) count = 1;
    const rows = keyed.slice(first, first + count).map(({ order }) => order);
    if (count > 1) await yieldIfDue();
    if (count > 1) tie ??= await newTie(payer, rows);
    groups.push(...(tie ? [{ orders: rows, tie }] : rows.map((o) => ({ orders: [o] }))));
  }
  return groups;
}

async function mayHaveUsed(payer: Payer, ref: string): Promise<boolean> {
  const timeoutMs = payer.prover.gateways.patienceMs;
  const found = await within({ timeoutMs }, (signal) => payer.book.find([ref], signal)).catch(() => undefined);
  return found?.entries.length !== 0;
}

/**
 * Its ref is unnamed, so that no text has it. The rows' claim holds for it too, unless an earlier bulk skipped them all. There
 * is none if that ref is used: each row is then paid already, or was skipped.
 */
async function newTie(payer: Payer, orders: Drafted[]): Promise<Tie | undefined> {
  const ref = hashedRef("bulk-ref", fromHex(orders.map(({ ref }) => ref).join("")));
  return ref === orders[0]!.tie?.ref || (await mayHaveUsed(payer, ref)) ? undefined : { ref, isUsed: false };
}

/** The body of a bulk transfer for orders that have taken one draft for signed. */
export function bodyOfBulk(payer: Payer, orders: Drafted[], { ref }: Tie): Uint8Array {
  const { state, generation } = orders[0]!;
  const { since, nonce, fee } = state.signed!;
  const claim = { ref, since };
  const rows = orders.map(({ payment, ref }) => ({
    toKey: parseAddress(payment!.to),
    amount: BigInt(payment!.amount),
    memo: memoBytes(payment!),
    ref,
  }));
  const terms = {
    kind: "bulk",
    to: payer.address,
    amount: 0n,
    ...state.expiry,
    fee,
    nonce,
    generation,
    claim,
  } as const;
  return concat(bodyOf(payer.sender.account, terms), Listing.bytesOf(payer.prover.genesis.chainId, rows));
}
