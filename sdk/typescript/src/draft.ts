// Beginning a transfer whose keys are elsewhere.

import { demand } from "./codec.js";
import { parseAddress, toAddress } from "./keys.js";
import { Order } from "./order.js";
import { currencyOf, type Policy } from "./policy.js";
import type { Prover } from "./prover.js";
import { Receivers } from "./receivers.js";
import { currencyIn } from "./settings.js";
import { checkControl, heightIn, InsufficientFundsError } from "./terms.js";
import { checkReceiver, newTag, type Terms } from "./transfer.js";

/** Time for co-signers to come back from a weekend. Until it ends, whoever holds enough signatures can send the order. */
const ORDER_LIFE_MS = 3 * 86_400_000;

/** A transfer for co-signers. Its currency is that of `to`. */
export interface OrderTerms extends Omit<Terms, "amount"> {
  /** Who must sign: the sender's policy, or in a seizure the seizer's. A plain key that is kept offline has none. */
  policy?: Policy;
  /** The account that pays, or that is seized from. By default it is the policy's own. */
  from?: string;
  /** `all` is the balance, less the fee and the reserve. */
  amount: bigint | "all";
  /** By default the account's next, so of two orders that are open at once only one can be confirmed. */
  nonce?: number;
  /** By default three days of blocks from now, which leaves people time to sign. */
  validUntil?: number;
}

export async function draftOrder(prover: Prover, terms: OrderTerms, signal: AbortSignal): Promise<Order> {
  const [{ kind, policy, to }, { genesis }] = [terms, prover];
  demand(
    terms.from || (policy && kind !== "seize"),
    "a seizure, or an order with no policy, must name the account that it is from",
  );
  const from = terms.from ? parseAddress(terms.from) : policy!.account(currencyOf(to));
  checkReceiver(kind, from, parseAddress(to));
  const address = toAddress(from);
  const { account, settings } = await prover.accountAndSettings(address, genesis.settings, "absent", signal);
  const currency = currencyIn(settings, currencyOf(from));
  checkControl(kind, { address, policy, frozen: account.frozen, settings, currency });

  const { fee = currency.minFee, nonce = account.nonce } = terms;
  const { validUntil = heightIn(ORDER_LIFE_MS, account, settings, genesis) } = terms;
  demand(fee >= currency.minFee, `the least fee is ${currency.format(currency.minFee)}`);
  demand(nonce >= account.nonce, `nonce ${nonce} has been used, and the account's next is ${account.nonce}`);
  demand(!validUntil || validUntil > account.height, `the chain is already at block ${account.height}`);
  const free = account.balance - currency.reserve - fee;
  const asked = { ...terms, amount: terms.amount !== "all" ? terms.amount : free > 0n ? free : 1n };
  const [payment] = await new Receivers(prover).check([asked], () => true, currency, signal);
  if (payment!.amount > free) {
    const [balance, kept] = [account.balance, currency.reserve + fee].map((amount) => currency.format(amount));
    throw new InsufficientFundsError(`${address} has ${balance}, of which the fee and the reserve take ${kept}`);
  }
  return Order.create(genesis.chainId, from, policy, { ...payment!, fee, nonce, validUntil, tag: newTag() });
}
