// What an order says, and how its row keeps that.

import {
  Approval,
  currencyOf,
  InvalidError,
  isPocket,
  onlyFields,
  parseAddress,
  type Payment,
  Pocket,
  toAddress,
} from "@tallyport/quillway";

/** Their numbers in a transfer. */
const KINDS = { pay: 1, freeze: 2, unfreeze: 3, admit: 5, hold: 6, rekey: 10 };
const FIELDS = [
  "ref",
  "to",
  "amount",
  "memo",
  "evenIfFrozen",
  "expiresAt",
  "kind",
  "pocket",
  "holdSeconds",
  "approval",
];
const MAX_HOLD_SECONDS = 30 * 86_400;
/** The ledger's latest deadline, in the year 10889. */
const LATEST_MS = 2 ** 48 - 1;
/** The most that one signature of an order lasts, whatever its expiry. */
const LONGEST_LIFE_MS = 9 * 365 * 86_400_000;

interface AnyOrder {
  /** Your own name for it, such as an order number. */
  ref: string;
  memo?: Uint8Array | string;
  /** Pays a receiver that is frozen or not admitted. Without it the order is rejected. A ref keeps its first choice. */
  evenIfFrozen?: boolean;
  /** When the replicas give the order up, by their clocks. It is then rejected, unless it has been paid. A ref keeps its first. */
  expiresAt?: Date;
}

/**
 * A payment that any replica may be given, any number of times. Its fee is the wallet's usual one. The kinds are as for
 * a wallet. `expiresAt`, and any kind but `pay`, need rule version 4.
 */
export type Order = AnyOrder &
  (
    | { kind?: "pay"; to: string; amount: bigint }
    | { kind: "admit" | "freeze" | "unfreeze"; to: string; amount?: bigint }
    | { kind: "hold"; pocket: Pocket; holdSeconds: number; amount: bigint }
    | { kind: "rekey"; approval: Approval; amount?: bigint }
  );

/** What the column `receiver` has. schema.sql gives its layout. */
interface Receiver extends Pick<Payment, "to" | "pocket" | "holdSeconds" | "approval"> {
  kind: NonNullable<Payment["kind"]>;
  expiresAt?: Date;
}

/** An order, as its row has it. */
export interface Terms extends Receiver {
  ref: string;
  amount: bigint;
  memo: Buffer;
  evenIfFrozen: boolean;
  /** Why the queue has it closed, if it does. */
  barred?: string;
}

const needsAmount = (kind: string) => kind === "pay" || kind === "hold";

export const canOrder = (kind: string) => Object.hasOwn(KINDS, kind);

/** Whether later orders to the same receiver wait for it. */
export const holdsOthersBack = ({ kind }: Receiver) => ["freeze", "unfreeze", "admit", "rekey"].includes(kind);

export const isPlain = ({ kind, expiresAt }: Receiver) => kind === "pay" && !expiresAt;

export const hasExpired = ({ expiresAt }: { expiresAt?: Date }) => !!expiresAt && Date.now() > +expiresAt;

export const paymentOf = ({ expiresAt, barred: _, ...terms }: Terms) => ({
  ...terms,
  expiresMs: expiresAt && Math.min(Math.max(+expiresAt - Date.now(), 1), LONGEST_LIFE_MS),
});

function demand(isSo: unknown, message: string): asserts isSo {
  if (!isSo) throw new InvalidError(message);
}

export function checked(order: Order, from: string): Terms {
  onlyFields(order, "an order to replicas", FIELDS);
  const given = order as AnyOrder & Partial<Omit<Terms, "memo">>;
  const { ref, kind = "pay", pocket, holdSeconds, approval, expiresAt, evenIfFrozen = false } = given;
  const { amount = needsAmount(kind) ? undefined : 0n } = given;
  const memo: unknown = given.memo ?? "";
  demand(
    typeof ref === "string" && ref && Buffer.byteLength(ref) <= 256 && !/[\0\p{Surrogate}]/u.test(ref),
    "an order needs a ref, which is text of at most 256 bytes",
  );
  demand(canOrder(kind), `replicas can send the kinds ${Object.keys(KINDS).join(", ")}`);
  demand(typeof memo === "string" || memo instanceof Uint8Array, "a memo is text or a Uint8Array");
  demand(Buffer.from(memo).length <= 64, "a memo has at most 64 bytes");
  demand(typeof (evenIfFrozen ?? false) === "boolean", "evenIfFrozen is true or false");
  demand(expiresAt === undefined || (expiresAt instanceof Date && +expiresAt > 0), "expiresAt is a Date");
  demand(
    typeof amount === "bigint" && amount >= (needsAmount(kind) ? 1n : 0n) && amount < 2n ** 63n,
    "the amount must be a bigint above 0 and below 2^63",
  );
  demand(
    kind === "hold" ? pocket instanceof Pocket && pocket.home === from : !pocket && holdSeconds === undefined,
    "a hold needs a pocket whose home is this account, and no other kind has one",
  );
  demand(
    !pocket || (Number.isInteger(holdSeconds) && holdSeconds! >= 1 && holdSeconds! <= MAX_HOLD_SECONDS),
    "a hold lasts from a second to 30 days",
  );
  demand(
    kind === "rekey" ? approval instanceof Approval : !approval,
    "a rekey needs an approval, and no other kind has one",
  );
  const implied = pocket?.address ?? approval?.change.account;
  const receiver = parseAddress(given.to ?? implied!);
  const to = toAddress(receiver);
  demand(!implied || to === implied, "a hold goes to its pocket, and a rekey to the account that it changes");
  demand(receiver.some(Boolean), "the address of zeros is nobody's");
  demand(currencyOf(receiver) === currencyOf(from), `${to} holds another currency than the sender`);
  demand(pocket || amount === 0n || !isPocket(receiver), `${to} is a pocket, which takes no payment`);
  const terms = { ref, kind, to, amount, memo: Buffer.from(memo), evenIfFrozen: evenIfFrozen === true };
  return { ...terms, pocket, holdSeconds, approval, expiresAt: expiresAt && new Date(Math.min(+expiresAt, LATEST_MS)) };
}

/** Says whether a row has the terms that a caller wants. A freezer's amount may have been raised, to open the receiver. */
export function isFor(placed: Terms, wanted: Terms): boolean {
  const identity = ({ kind, to, holdSeconds, approval: a }: Terms) =>
    [kind, to, holdSeconds, a?.change.generation, a?.change.spender.hex, a?.change.master?.hex].join();
  const isRaised = placed.amount > wanted.amount && !needsAmount(placed.kind);
  return (
    identity(placed) === identity(wanted) &&
    placed.memo.equals(wanted.memo) &&
    (placed.amount === wanted.amount || isRaised)
  );
}

export function receiverOf(terms: Receiver): Buffer {
  const { to, kind, expiresAt, pocket, holdSeconds, approval } = terms;
  if (isPlain(terms)) return Buffer.from(parseAddress(to));
  const fixed = Buffer.alloc(pocket ? 13 : 9);
  fixed.writeUInt8(KINDS[kind as keyof typeof KINDS]);
  fixed.writeBigUInt64BE(BigInt(+(expiresAt ?? 0)), 1);
  if (pocket) fixed.writeUInt32BE(holdSeconds!, 9);
  return Buffer.concat([parseAddress(to), fixed, (pocket ?? approval)?.bytes ?? Buffer.alloc(0)]);
}

export function termsIn(receiver: Buffer): Receiver {
  const to = toAddress(receiver.subarray(0, 32));
  if (receiver.length <= 32) return { to, kind: "pay" };
  const kind = Object.entries(KINDS).find(([, number]) => number === receiver[32])?.[0] as Receiver["kind"] | undefined;
  const [expires, rest] = [Number(receiver.readBigUInt64BE(33)), receiver.subarray(41)];
  const expiresAt = expires ? new Date(Math.min(expires, LATEST_MS)) : undefined;
  if (kind === "hold")
    return { to, kind, expiresAt, holdSeconds: rest.readUInt32BE(), pocket: Pocket.parse(rest.subarray(4)) };
  if (kind === "rekey") return { to, kind, expiresAt, approval: Approval.parse(to, rest) };
  demand(kind && rest.length === 0, "an order has terms that this release does not know");
  return { to, kind, expiresAt };
}
