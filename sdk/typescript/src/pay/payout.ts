// Drafting and sending a payout whose keys are elsewhere.

import { LISTED_ROW_BYTES, Listing, MAX_BULK_ROWS } from "../bulk.js";
import { concat, demand, fromHex, InvalidError, toHex } from "../codec.js";
import { inWaves } from "../deadline.js";
import { NeedsPassError } from "../errors.js";
import { endsBy } from "../expiry.js";
import { onlyFields } from "../fields.js";
import { parseAddress } from "../keys.js";
import { type Outcome, reached, type SendOptions } from "../outcome.js";
import { spenderOf } from "../owner.js";
import { Payer } from "../payer.js";
import { addressed, checkNew, checkRefs, NoRefsError, type Payment, wasSignedAs } from "../payment.js";
import { asParts, Payout } from "../payout.js";
import { currencyOf, isMarked, type Policy } from "../policy.js";
import type { Prover } from "../prover.js";
import { hashedRef, newUnnamedRef } from "../ref.js";
import { check } from "../rejection.js";
import { currencyIn } from "../settings.js";
import { MemoryStore, type Store } from "../store.js";
import { pursue } from "../submit.js";
import { checkEnding, expiryOf, InsufficientFundsError, ORDER_LIFE_MS } from "../terms.js";
import { bodyOf, memoBytes, type Transfer } from "../transfer.js";
import { fitsInBulk } from "./bulks.js";
import { Engine } from "./engine.js";

export interface PayoutTerms {
  /** These two are as for an order. */
  policy?: Policy;
  from?: string;
  payments: (Pick<Payment, "to" | "amount" | "memo" | "evenIfFrozen"> & { ref: string })[];
  /** Of each row. By default the least in force. */
  fee?: bigint;
  /** By default three days. */
  expiresMs?: number;
  /** The account's store, which spares a read of all that the account has sent. It is needed if that paid below rule version 4. */
  store?: Store;
}

/** Fewer rows than fill a part, whatever their memos. */
const SURELY_ONE_PART = 400;

/**
 * Moves to the front each row that may open its receiver for a smaller one. Only a payout's first part is sure to be confirmed
 * before the others, and a small row that came too early would be skipped.
 */
function openersFirst<Row extends { payment: Payment }>({ receivers, currency }: Payer, rows: Row[]): Row[] {
  const opens = ({ payment }: Row) => receivers.opensAnyone(payment, currency);
  const receiverOf = ({ payment }: Row) => toHex(parseAddress(payment.to));
  const awaited = new Set(rows.length > SURELY_ONE_PART ? rows.filter((row) => !opens(row)).map(receiverOf) : []);
  const first = new Set(rows.filter((row) => awaited.size > 0 && opens(row) && awaited.delete(receiverOf(row))));
  return [...first, ...rows.filter((row) => !first.has(row))];
}

export async function draftPayout(
  prover: Prover,
  terms: PayoutTerms,
  signal: AbortSignal,
): Promise<Payout | undefined> {
  onlyFields(terms, "a payout", ["policy", "from", "payments", "fee", "expiresMs", "store"]);
  checkEnding(terms, InvalidError);
  const { policy, from, fee, expiresMs, store = new MemoryStore() } = terms;
  const payments = terms.payments.map((payment) => {
    onlyFields(payment, "a row of a payout", ["ref", "to", "amount", "memo", "evenIfFrozen"]);
    demand(payment.ref, "each row of a payout needs a ref");
    return addressed({ ...payment, fee });
  });
  checkRefs(payments);
  demand(payments.length > 0 && (from || policy), "a payout needs a row, and a policy or the account that it is from");
  const account = from ? parseAddress(from) : policy!.account(currencyOf(payments[0]!.to));
  const sign = () => Promise.reject(new Error("a payout is drafted with no keys"));
  const payer = new Payer(prover, { account, policy, signers: [], sign }, store);
  const engine = new Engine(payer);

  await prover.account(payer.address, false, signal); // the fee and the nonce must rest on a recent proof
  await payer.refreshToSign(0, false, signal);
  if (!payer.hasSeenRefs) throw new NoRefsError();
  const [proven, stored] = [payer.account, await payer.recall(payments)];
  const orders = payments.map((payment, i) =>
    Object.assign(engine.orders.create(payment.ref), { payment, old: stored[i]?.ref ? undefined : stored[i] }),
  );
  await engine.keeper.follow(orders, proven, signal);
  for (const { use, payment, old, isClear, state } of orders) {
    if (use?.transfer && !wasSignedAs(payment, use.transfer)) throw payer.reusedError(payment.ref, use.transfer);
    demand(
      use ? use.transfer : !old && isClear && state.clear.nonce >= proven.nonce,
      `an earlier release or network may have paid "${payment.ref}"; settle that with the keys at hand`,
    );
  }
  const unpaid = orders.filter(({ use }) => !use);
  if (unpaid.length === 0) return undefined;

  const [left, { currency, keys }] = [unpaid.map(({ payment }) => payment), payer];
  for (const payment of left) checkNew(account, payment);
  await payer.receivers.check(left, () => true, currency, signal);
  const spare = proven.balance > currency.reserve ? proven.balance - currency.reserve : 0n;
  payer.checkFunds(
    payer.checkTerms(left, () => true),
    spare,
  );

  const fixed = {
    kind: "bulk",
    to: payer.address,
    amount: 0n,
    fee: fee ?? currency.minFee,
    generation: keys.generation,
  } as const;
  const expiry = expiryOf({ expiresMs }, ORDER_LIFE_MS, payer.startAt());
  const signers = keys.generation > 0 || isMarked(account) ? spenderOf(payer.sender).bytes : new Uint8Array();
  const rows = openersFirst(payer, unpaid).map(({ payment: p, ref }) => ({
    toKey: parseAddress(p.to),
    amount: BigInt(p.amount),
    memo: memoBytes(p),
    ref,
  }));
  const [{ chainId }, bulks] = [prover.genesis, [] as Uint8Array[]];
  for (let since = 0; rows.length > 0; since = proven.height) {
    demand(
      since > 0 || bulks.length === 0,
      "a payout of several parts needs a claim that names a block, so the network must have signed one",
    );
    let [count, listed] = [1, LISTED_ROW_BYTES + rows[0]!.memo.length];
    for (; count < Math.min(rows.length, MAX_BULK_ROWS); count++)
      if (!fitsInBulk(payer, count + 1, (listed += LISTED_ROW_BYTES + rows[count]!.memo.length))) break;
    const body = bodyOf(account, { ...fixed, ...expiry, nonce: proven.nonce, claim: { ref: newUnnamedRef(), since } });
    bulks.push(concat(body, Listing.bytesOf(chainId, rows.splice(0, count)), signers));
  }
  return Payout.ofUnsigned(chainId, asParts(chainId, bulks));
}

const OUT_OF_TURN =
  "an earlier row for one of its receivers was not paid by this order, so its rows' numbers may be another machine's";

/** Whether a part must wait for all those before it. The ledger does not see to that, so whoever sends the parts must. */
const beginsStep = (parts: Transfer[], place: number) =>
  place > 0 && parts[place]!.ref === hashedRef("step", fromHex(parts[place - 1]!.ref!));

export async function submitPayout(
  prover: Prover,
  parts: Transfer[],
  options: SendOptions,
  signal: AbortSignal,
): Promise<Outcome[]> {
  const outcomes = parts.map((part) => prover.newOutcome(part));
  /** The receivers of the rows that have been skipped. */
  const skipped = new Set<string>();
  const paysSkipped = ({ listing }: Transfer) => listing!.rows.some(({ toKey }) => skipped.has(toHex(toKey)));
  const withholdFrom = async (first: number) => {
    await inWaves([...parts.keys()].slice(first), signal, async (i, signal) => {
      const found = await check(prover, parts[i]!, false, signal).catch(() => undefined); // it may have expired, or been sent
      outcomes[i] = found && found.status !== "pending" ? found : { ...outcomes[i]!, reason: OUT_OF_TURN };
    });
    return outcomes;
  };
  const paidAt = new Map<Transfer, number>();
  for (let [from, to] = [0, 1]; ; from = to++) {
    while (from > 0 && to < parts.length && !beginsStep(parts, to)) to++;
    const step = parts.slice(from, to);
    if (beginsStep(parts, from) && step.some(paysSkipped)) return withholdFrom(from);
    await checkCovered(prover, parts.slice(from), paidAt, signal);
    if (to === parts.length) return pursue(prover, parts, options, signal);
    const sent = await pursue(prover, step, {}, signal);
    outcomes.splice(from, sent.length, ...sent);
    const unpaid = sent.find(({ status }) => !reached(status));
    if (from > 0 && unpaid?.status === "rejected") return withholdFrom(to);
    // None can be confirmed without the lead, and none is sent before a step that is pending.
    if (unpaid) return outcomes.map((o, i) => (i < to ? o : { ...o, status: unpaid.status, reason: unpaid.reason }));
    for (const { listing } of sent.map(({ transfer }) => transfer))
      for (const [i, { toKey }] of listing!.rows.entries()) if (!listing!.isPaid(i)) skipped.add(toHex(toKey));
  }
}

const costOf = ({ listing, fee }: Transfer) => listing!.rows.reduce((sum, { amount }) => sum + amount, fee);

/**
 * Throws if it is the turn of some parts of a payout, and their sender is proven to lack the funds for those that are left.
 * `paidAt` keeps the heights of those that an earlier call is found to have paid.
 */
async function checkCovered(prover: Prover, parts: Transfer[], paidAt: Map<Transfer, number>, signal: AbortSignal) {
  const [first, leads] = [parts[0]!, parts[0]!.since === 0];
  const read = prover.accountAndSettings(first.from, prover.genesis.settings, "absent", signal);
  const { account, settings } =
    (await read.catch((error) => {
      if (error instanceof NeedsPassError) throw error; // the sending waits out whatever else is wrong
    })) ?? {};
  if (!account || (leads && account.nonce !== first.nonce) || endsBy(first, account.header)) return;
  const currency = currencyIn(settings!, first.currency);
  const spare = account.balance > currency.reserve ? account.balance - currency.reserve : 0n;
  let cost = parts.reduce((sum, part) => sum + costOf(part), 0n);
  for (let i = 0; cost > spare && !leads && i < parts.length; i++) {
    const part = parts[i]!;
    if (!paidAt.has(part)) {
      const found = await check(prover, part, false, signal).catch(() => undefined);
      if (!found) return;
      if (reached(found.status)) paidAt.set(part, found.height!);
    }
    if ((paidAt.get(part) ?? Infinity) <= account.height) cost -= costOf(part);
  }
  if (cost > spare)
    throw new InsufficientFundsError(
      `${first.from} has ${currency.format(spare)} to spend, and the payout needs ${currency.format(cost)}`,
    );
}
