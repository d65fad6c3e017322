// A large call's payments go in bulk transfers. Each stays an order with a ref of its own, and only the sending is shared: the
// order's transfer is its row, and the carrier posts the bulk in its place. The bulk's receipt then proves every row. A row that
// was skipped is signed again by itself, and takes the path that tells why it waits.
//
// A skipped row costs its fee. So a bulk's ref is a hash of its rows' refs: of two runs that send the same rows, the ledger takes one.
// Rows go in the order of their refs, so that this holds however each run's file is sorted.

import { LISTED_ROW_BYTES, Listing, MAX_BULK_ROWS } from "../bulk.js";
import { concat, fromHex, hashOf, toHex } from "../codec.js";
import { within } from "../deadline.js";
import { parseAddress } from "../keys.js";
import type { OrderState } from "../once/order.js";
import type { Payer } from "../payer.js";
import type { Payment } from "../payment.js";
import { LEAST_PORTION } from "../portion.js";
import { isNamed, REF_BYTES } from "../ref.js";
import { MAX_KEPT_RECEIPTS } from "../submit.js";
import { bodyOf, MAX_PLAIN_BYTES, MAX_SINGLE_BYTES, memoBytes } from "../transfer.js";

/** The fewest that are worth a bulk transfer. */
const LEAST_ROWS = 16;
/** The most by which a row in a block is longer than a listed one. */
const ROW_GROWTH_BYTES = 109;

/** An order that has taken a draft for signed. */
interface Drafted {
  ref: string;
  state: OrderState;
  payment?: Payment;
  goesAlone: boolean;
  generation: number;
}

/** What the rows of one bulk transfer have in common. It is empty for an order that must go alone. */
function sharedOf({ goesAlone, payment, generation, state: { signed, expiry } }: Drafted): string {
  const { close, since, nonce, fee } = signed!;
  const isRow = !goesAlone && !close && since > 0 && (payment!.kind ?? "pay") === "pay";
  return isRow ? [since, nonce, fee, expiry.validUntil, expiry.deadlineMs, generation].join() : "";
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

/** Cuts orders that are to be signed into those that share a signature. A call that keeps its receipts shares none. */
export function inBulks<T extends Drafted>(payer: Payer, orders: T[]): T[][] {
  if (orders.length <= MAX_KEPT_RECEIPTS) return orders.map((o) => [o]);
  const [keyed, groups] = [sorted(orders), [] as T[][]];
  for (let first = 0; first < orders.length; first += groups.at(-1)!.length) {
    let count = 0;
    for (let listed = 0; count < MAX_BULK_ROWS && first + count < orders.length; count++) {
      const { order: o, shared } = keyed[first + count]!;
      if (!shared || shared !== keyed[first]!.shared) break;
      listed += LISTED_ROW_BYTES + memoBytes(o.payment!).length;
      if (!fitsInBulk(payer, count + 1, listed)) break;
    }
    groups.push(keyed.slice(first, first + (count < LEAST_ROWS ? 1 : count)).map(({ order }) => order));
  }
  return groups;
}

/** It is unnamed, so that no text has it. The rows' claim holds for it too, unless an earlier bulk skipped them all. */
async function refOf(payer: Payer, orders: Drafted[]): Promise<string | undefined> {
  const sum = hashOf("bulk-ref", fromHex(orders.map(({ ref }) => ref).join("")));
  sum[0]! &= 0x7f;
  const [ref, timeoutMs] = [toHex(sum.subarray(0, REF_BYTES)), payer.prover.gateways.patienceMs];
  const found = await within({ timeoutMs }, (signal) => payer.book.find([ref], signal)).catch(() => undefined);
  return found?.entries.length === 0 ? ref : undefined;
}

/** The body of a bulk transfer for orders that have taken one draft for signed. There is none if its ref is used: each row is then paid already, or was skipped. */
export async function bodyOfBulk(payer: Payer, orders: Drafted[]): Promise<Uint8Array | undefined> {
  const ref = await refOf(payer, orders);
  if (!ref) return undefined;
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
