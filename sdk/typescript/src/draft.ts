// Beginning a transfer whose keys are elsewhere.

import { Clock } from "./clock.js";
import { demand, equal, InvalidError } from "./codec.js";
import type { Deadline } from "./deadline.js";
import { endsBy } from "./expiry.js";
import { onlyFields } from "./fields.js";
import { checkHolds } from "./holds.js";
import { parseAddress, toAddress } from "./keys.js";
import { Order } from "./order.js";
import type { Pocket } from "./pocket.js";
import { spenderOf } from "./owner.js";
import { currencyOf, isMarked, isPocket, type Policy } from "./policy.js";
import { checkTakers, FIRST_KEYS, readOwnKeys } from "./presentkeys.js";
import type { Prover } from "./prover.js";
import { Receivers } from "./receivers.js";
import { hasRefs, newUnnamedRef } from "./ref.js";
import { currencyIn } from "./settings.js";
import {
  checkControl,
  checkEnding,
  expiryOf,
  InsufficientFundsError,
  intervalOf,
  lastHeightOf,
  leastFee,
  ORDER_LIFE_MS,
  PocketStateError,
} from "./terms.js";
import { Trade } from "./trade.js";
import { checkNewReceiver, copyMemo, mayHaveRef, newTag, type Terms, TERMS_FIELDS } from "./transfer.js";
import { freeTurn, takesTurn } from "./turns.js";

/** A transfer for co-signers. Its currency is that of `to`. */
export interface OrderTerms extends Omit<Terms, "amount" | "to"> {
  /** With a `pocket` it may be left out: a hold pays the pocket, and a take its payee. To cancel, take to its home. */
  to?: string;
  /** Who must sign: the sender's policy, or in a seizure the seizer's. A plain key that is kept offline has none. If the sender's keys have changed it is the spender, and `from` is needed. */
  policy?: Policy;
  /** The account that pays, or that is seized from. By default it is the policy's own, or the one that `pocket` implies. */
  from?: string;
  /** `all` is the balance, less the fee and any reserve. */
  amount: bigint | "all";
  /** By default the account's next, so of two orders that are open at once only one can be confirmed. */
  nonce?: number;
  /** How many milliseconds it stays valid. With neither this nor `validUntil` that is three days, which leaves people time to sign. */
  expiresMs?: number;
}

/** Fills in what a pocket's terms imply. */
function withPocket(terms: OrderTerms): OrderTerms & { to: string } {
  const {
    kind,
    pocket,
    approval,
    to = kind === "hold" ? pocket?.address : (pocket?.payee ?? approval?.change.account),
  } = terms;
  demand(kind !== "return" && kind !== "exchange", "a return is sent by refund, and an exchange begins with trade");
  demand(
    !pocket !== (kind === "hold" || kind === "take"),
    "a hold or a take needs a pocket, and no other order has one",
  );
  demand(to, "an order must name its receiver");
  if (kind === "take")
    demand(
      equal(parseAddress(terms.from ?? pocket!.address), parseAddress(pocket!.address)) &&
        equal((terms.policy ?? pocket!.takers).bytes, pocket!.takers.bytes),
      "a take is from its pocket, and is signed by the pocket's takers",
    );
  if (kind === "take") return { ...terms, to, from: pocket!.address, policy: pocket!.takers };
  return { from: pocket?.home, ...terms, to };
}

export async function draftOrder(prover: Prover, given: OrderTerms, signal: AbortSignal): Promise<Order> {
  onlyFields(given, "an order", [...TERMS_FIELDS, "policy", "from", "nonce", "expiresMs"]);
  checkEnding(given, InvalidError);
  const terms = { ...withPocket(given), memo: copyMemo(given.memo) };
  const [{ kind, policy, to }, { genesis }] = [terms, prover];
  demand(
    terms.from || (policy && kind !== "seize"),
    "a seizure, or an order with no policy, must name the account that it is from",
  );
  const from = terms.from ? parseAddress(terms.from) : policy!.account(currencyOf(to));
  checkNewReceiver(kind, from, parseAddress(to), terms.amount === "all" ? 1n : terms.amount);
  const address = toAddress(from);
  prover.gateways.passes?.knowPocket(terms.pocket);
  await prover.account(address, false, signal); // the amount, the fee and the nonce must rest on a recent proof
  const { account, settings, repliedAtMs } = await prover.accountAndSettings(
    address,
    genesis.settings,
    "absent",
    signal,
  );
  const clock = new Clock(prover.gateways.currentWithinMs).noteProof(account.header.timeMs, true, repliedAtMs);
  const currency = currencyIn(settings, currencyOf(from));
  const isKeyed = account.rekeyed && mayHaveRef(kind);
  const spender = isKeyed ? spenderOf({ policy, account: from }) : undefined;
  const keys = spender ? await readOwnKeys(prover, address, spender, FIRST_KEYS, signal) : FIRST_KEYS;
  checkControl(terms, { address, policy, frozen: account.frozen, rekeyed: account.rekeyed, keys, settings, currency });
  if (kind === "take" && account.deadline <= account.height)
    throw new PocketStateError(`the pocket is not open: its deadline was block ${account.deadline}`);

  await checkTakers(prover, [{ ...terms, amount: 1n }], keys.generation, () => spender!, signal);
  const [priced] = await checkHolds(prover, [{ ...terms, amount: 1n }], () => true, signal);
  const [least, reserve] = [leastFee(priced!, currency), isPocket(from) ? 0n : currency.reserve];
  const { fee = least, nonce = account.nonce } = terms;
  const clocks = { header: account.header, intervalMs: intervalOf(settings, genesis), nowMs: clock.chainMs() };
  const { validUntil, deadlineMs } = hasRefs(settings)
    ? expiryOf(terms, ORDER_LIFE_MS, clocks)
    : { validUntil: lastHeightOf(terms, ORDER_LIFE_MS, clocks), deadlineMs: 0 };
  demand(fee >= least, `the least fee is ${currency.format(least)}`);
  demand(kind !== "take" || fee === least, `a take pays exactly the least fee, which is ${currency.format(least)}`);
  demand(nonce >= account.nonce, `nonce ${nonce} has been used, and the account's next is ${account.nonce}`);
  demand(!validUntil || validUntil > account.height, `the chain is already at block ${account.height}`);
  const free = account.balance - reserve - fee;
  const asked = { ...terms, amount: terms.amount !== "all" ? terms.amount : free > 0n ? free : 1n };
  const [payment] = await new Receivers(prover, address).check([asked], () => true, currency, signal);
  if (payment!.amount > free) {
    const [balance, kept] = [account.balance, reserve + fee].map((amount) => currency.format(amount));
    throw new InsufficientFundsError(`${address} has ${balance}, of which the fee and the reserve take ${kept}`);
  }
  const { from: _from, policy: _policy, expiresMs: _expiresMs, ...signed } = payment!;
  demand(signed.amount > 0n || (kind ?? "pay") !== "pay", "the amount must be above 0"); // or it could be a close
  // An order needs its exact nonce, so that it never lapses while it waits for signatures. It has a ref where it can,
  // since an account that has used one can send nothing with a tag.
  const knowsTurn = hasRefs(settings) && takesTurn({ kind }) && nonce === account.nonce;
  const ref = knowsTurn ? (await freeTurn(prover, address, signed.to, 0, signal)).ref : newUnnamedRef();
  const mark = hasRefs(settings) && mayHaveRef(kind) ? { claim: { ref, since: 0 } } : { tag: newTag() };
  const body = { ...signed, fee, nonce, validUntil, deadlineMs, generation: keys.generation, ...mark };
  const isPlain = mayHaveRef(kind) && !isMarked(from);
  return Order.create(genesis.chainId, from, spender ?? (isPlain ? undefined : policy), body);
}

/**
 * How long an exchange stays valid, and for how many blocks at least. A person can read both legs in that time. It is no
 * longer, since whoever signs last can wait until then to see how the rate moves.
 */
const [TRADE_LIFE_MS, TRADE_BLOCKS] = [30_000, 15];
/** How far one party's gateway may be behind the other's. `checkTrade` waits for so many blocks. */
const TRADE_LAG_BLOCKS = 5;

/** One side of an exchange: what a pocket pays its payee. The pocket pays the least fee too. */
export interface Leg extends Pick<Terms, "amount" | "memo" | "evenIfFrozen"> {
  pocket: Pocket;
}

export interface TradeOptions extends Deadline {
  /** For how many blocks the exchange is valid. By default those of 30 s, and at least 15. */
  blocks?: number;
}

/** How far one party's clock may be ahead of the other's. */
const TRADE_CLOCK_SLACK_MS = 5000;

const tradeLifeMs = (...pace: Parameters<typeof intervalOf>) =>
  Math.max(TRADE_LIFE_MS, TRADE_BLOCKS * intervalOf(...pace));

function blocksOf({ blocks }: TradeOptions, ...pace: Parameters<typeof intervalOf>): number {
  if (blocks === undefined) return Math.max(TRADE_BLOCKS, Math.floor(TRADE_LIFE_MS / intervalOf(...pace)));
  demand(Number.isSafeInteger(blocks) && blocks > 0, "an exchange is valid for a whole number of blocks, above 0");
  return blocks;
}

export async function draftTrade(prover: Prover, legs: [Leg, Leg], options: TradeOptions, signal: AbortSignal) {
  for (const leg of legs) onlyFields(leg, "a leg", ["pocket", "amount", "memo", "evenIfFrozen"]);
  const [{ pocket }, { genesis }] = [legs[0], prover];
  demand(pocket, "each leg of an exchange needs a pocket");
  prover.gateways.passes?.knowPocket(pocket);
  const { settings } = await prover.accountAndSettings(pocket.address, genesis.settings, "absent", signal);
  const expiresMs = tradeLifeMs(settings, genesis);
  const takes = await Promise.all(legs.map((leg) => draftOrder(prover, { ...leg, kind: "take", expiresMs }, signal)));
  const blocks = blocksOf(options, settings, genesis);
  // It counts from a proven height and not by the clock, so that an old proof can only shorten it.
  const validUntil = prover.gateways.proven + blocks;
  const [first, second] = takes.map(({ to, amount, fee, nonce, memo, tag, pocket }) => ({
    to,
    amount,
    fee,
    nonce,
    memo,
    tag,
    pocket: pocket!,
    validUntil,
    deadlineMs: options.blocks === undefined ? takes[1]!.deadlineMs : 0,
  }));
  return Trade.create(prover.genesis.chainId, first!, second!);
}

export async function checkTrade(prover: Prover, trade: Trade, options: TradeOptions, signal: AbortSignal) {
  const [{ from }, validUntil] = [trade.legs[0], Number(trade.legs[0].validUntil)]; // one that this rounds is refused
  demand(trade.chainId === prover.genesis.chainId, `the exchange is for another chain, ${trade.chainId}`);
  for (const [i, { isRefund }] of trade.legs.entries())
    demand(!isRefund, `leg ${i + 1} pays its own pocket's home, and so gives the other party nothing`);
  let { height, header } = await prover.account(from, false, signal);
  const { genesis } = prover;
  const { settings } =
    options.blocks === undefined ? await prover.accountAndSettings(from, genesis.settings, "absent", signal) : genesis;
  const most = blocksOf(options, settings, genesis);
  for (let misses = 0; validUntil > height + most && validUntil <= height + most + TRADE_LAG_BLOCKS; misses++) {
    await prover.gateways.pause(misses, signal);
    ({ height, header } = await prover.account(from, false, signal));
  }
  demand(validUntil > height, `the exchange expired after block ${validUntil}, and the chain is at ${height}`);
  const { deadlineMs } = trade.legs[0];
  demand(!endsBy(trade.legs[0], header), `the exchange expired at ${new Date(deadlineMs).toISOString()}`);
  demand(
    validUntil - height <= most,
    `the exchange is valid for ${validUntil - height} more blocks, and not at most ${most}; whoever signs last could wait so long for the rate to move`,
  );
  if (options.blocks !== undefined) return;
  // Where the rules have dates, a height alone will not do, since an outage would stretch it.
  const lifeMs = tradeLifeMs(settings, genesis);
  const latestMs = Math.max(Date.now(), header.timeMs) + lifeMs + TRADE_CLOCK_SLACK_MS;
  demand(
    !hasRefs(settings) || (deadlineMs > 0 && deadlineMs <= latestMs),
    `the exchange has no deadline within ${lifeMs / 1000} s; whoever signs last could wait out an outage for the rate to move`,
  );
}
