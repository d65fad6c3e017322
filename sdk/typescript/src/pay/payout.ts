// Drafting and sending a payout whose keys are elsewhere.

import { LISTED_ROW_BYTES, Listing, MAX_BULK_ROWS } from "../bulk.js";
import { concat, demand, InvalidError } from "../codec.js";
import { endsBy } from "../expiry.js";
import { onlyFields } from "../fields.js";
import { parseAddress } from "../keys.js";
import { spenderOf } from "../owner.js";
import { Payer } from "../payer.js";
import { addressed, checkNew, checkRefs, NoRefsError, type Payment, wasSignedAs } from "../payment.js";
import { Payout } from "../payout.js";
import { currencyOf, isMarked, type Policy } from "../policy.js";
import type { Prover } from "../prover.js";
import { newUnnamedRef } from "../ref.js";
import { currencyIn } from "../settings.js";
import { MemoryStore, type Store } from "../store.js";
import { checkEnding, expiryOf, InsufficientFundsError, intervalOf, ORDER_LIFE_MS } from "../terms.js";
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

  const [left, { currency, settings, keys }] = [unpaid.map(({ payment }) => payment), payer];
  for (const payment of left) checkNew(account, payment);
  await payer.receivers.check(left, () => true, currency, signal);
  const spare = proven.balance > currency.reserve ? proven.balance - currency.reserve : 0n;
  payer.checkFunds(
    payer.checkTerms(left, () => true),
    spare,
  );

  const clocks = {
    header: proven.header!,
    intervalMs: intervalOf(settings, prover.genesis),
    nowMs: Date.now(),
    sinceProofMs: 0,
  };
  const fixed = {
    kind: "bulk",
    to: payer.address,
    amount: 0n,
    fee: fee ?? currency.minFee,
    generation: keys.generation,
  } as const;
  const expiry = expiryOf({ expiresMs }, ORDER_LIFE_MS, clocks);
  const signers = keys.generation > 0 || isMarked(account) ? spenderOf(payer.sender).bytes : new Uint8Array();
  const rows = unpaid.map(({ payment: p, ref }) => ({
    toKey: parseAddress(p.to),
    amount: BigInt(p.amount),
    memo: memoBytes(p),
    ref,
  }));
  let [fit, listed] = [1, LISTED_ROW_BYTES + rows[0]!.memo.length];
  for (; fit < Math.min(rows.length, MAX_BULK_ROWS); fit++)
    if (!fitsInBulk(payer, fit + 1, (listed += LISTED_ROW_BYTES + rows[fit]!.memo.length))) break;
  demand(
    fit === rows.length,
    `too many rows for one order: only the first ${fit} of the ${rows.length} unpaid rows fit. Split them, and have one payout paid before you draft the next`,
  );
  const { chainId } = prover.genesis;
  const body = bodyOf(account, { ...fixed, ...expiry, nonce: proven.nonce, claim: { ref: newUnnamedRef(), since: 0 } });
  return Payout.ofUnsigned(chainId, concat(body, Listing.bytesOf(chainId, rows), signers));
}

/** Throws if it is a bulk transfer's turn, and its sender is proven to lack the funds for it. */
export async function checkCovered(prover: Prover, bulk: Transfer, signal: AbortSignal): Promise<void> {
  const read = prover.accountAndSettings(bulk.from, prover.genesis.settings, "absent", signal);
  const { account, settings } = (await read.catch(() => undefined)) ?? {}; // the sending waits out whatever is wrong
  if (!account || account.nonce !== bulk.nonce || endsBy(bulk, account.header)) return;
  const currency = currencyIn(settings!, bulk.currency);
  const cost = bulk.listing!.rows.reduce((sum, { amount }) => sum + amount, bulk.fee + currency.reserve);
  if (cost > account.balance)
    throw new InsufficientFundsError(
      `${bulk.from} has ${currency.format(account.balance)}, and needs ${currency.format(cost)} for the payout`,
    );
}
