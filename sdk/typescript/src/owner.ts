// Whose keys a wallet signs with.

import { concat, demand } from "./codec.js";
import { onlyFields } from "./fields.js";
import { parseAddress, PrivateKey, type Signer } from "./keys.js";
import { AS_BULK, Order } from "./order.js";
import { currencyOf, type CurrencyRef, isMarked, numberOf, Policy } from "./policy.js";
import { isBehind } from "./rekey.js";
import { isKeyed, messageOf, signBody, Transfer } from "./transfer.js";

/** An account, and enough of its keys to send from it. Keys that are on different machines use an `Order` instead. */
export interface Owner {
  /** The address of an account whose keys may have changed, so that they no longer give it. `policy` is then its spender. */
  account?: string;
  /** The first by default. */
  currency?: CurrencyRef;
  /** Without one, the account is that of the one signer: its plain key in the first currency, and "one of one" in any other. */
  policy?: Policy;
  signers: Signer[];
}

/** An account's 32 bytes, and a way to sign for it. */
export interface Sender {
  account: Uint8Array;
  /** Absent for the plain key behind the address. */
  policy?: Policy;
  /** Those that sign, which are as many as the account needs. */
  signers: Signer[];
  sign(body: Uint8Array): Promise<Transfer>;
  /** Is there if its calls may overlap, which those of a caller's own signer may not. */
  signAside?(body: Uint8Array): Promise<Transfer>;
}

/** How many transfers are signed before timers and the page get a turn. */
export const SIGNATURES_PER_TASK = 128;

/** Signs some bodies, side by side if that is allowed. */
export async function signAll(sender: Sender, bodies: Uint8Array[]): Promise<Transfer[]> {
  if (sender.signAside && bodies.length > 1) return Promise.all(bodies.map(sender.signAside));
  const transfers = [];
  for (const body of bodies) transfers.push(await sender.sign(body));
  return transfers;
}

/** The policy under which a sender signs a transfer that names a generation. */
export const spenderOf = ({ policy, account }: Pick<Sender, "policy" | "account">) => policy ?? Policy.of(1, [account]);

async function signUnder(chainId: string, policy: Policy, signers: Signer[], body: Uint8Array): Promise<Transfer> {
  const order = Order.ofUnsigned(chainId, concat(body, policy.bytes), AS_BULK);
  for (const signer of signers) await order.sign(signer);
  return order.transfer();
}

function plainSender(chainId: string, signer: Signer): Sender {
  const sender: Sender = {
    account: signer.publicKey,
    signers: [signer],
    sign: (body) =>
      isKeyed(body) ? signUnder(chainId, spenderOf(sender), [signer], body) : signBody(chainId, signer, body),
  };
  if (signer instanceof PrivateKey)
    sender.signAside = async (body) =>
      isKeyed(body)
        ? sender.sign(body)
        : Transfer.parse(concat(body, await signer.signAside(messageOf(chainId, body))));
  return sender;
}

export function senderOf(chainId: string, owner: Signer | Owner): Sender {
  if ("signers" in owner) onlyFields(owner, "an owner", ["account", "currency", "policy", "signers"]);
  const {
    signers,
    account: address,
    currency,
    policy: given,
  }: Owner = "signers" in owner ? owner : { signers: [owner] };
  demand(given || signers.length === 1, "an account with no policy has exactly one signer");
  const named = address === undefined ? undefined : parseAddress(address);
  const number = numberOf(currency ?? (named ? currencyOf(named) : 0));
  demand(!named || currencyOf(named) === number, "the account holds another currency than the one that is given");
  if (!given && !named && number === 0) return plainSender(chainId, signers[0]!);

  const policy = given ?? Policy.of(1, [signers[0]!.publicKey]);
  const places = signers.map((signer) => policy.indexOf(signer.publicKey));
  demand(
    !places.includes(-1) && new Set(places).size === places.length,
    "each signer must be another key of the policy",
  );
  demand(places.length >= policy.needed, `the policy needs ${policy.needed} signers; with fewer, pass an Order round`);
  if (named && !isMarked(named) && isBehind(policy, named)) return plainSender(chainId, signers[0]!);
  const needed = signers.slice(0, policy.needed);
  const sign = (body: Uint8Array) => signUnder(chainId, policy, needed, body);
  return { account: named ?? policy.account(number), policy, signers: needed, sign };
}
