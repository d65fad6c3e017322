// Accounts that are not a plain key: those with several keys, and those in any currency but the first.

import { concat, demand, equal, fromHex, hashOf, Reader, toHex, utf8 } from "./codec.js";
import { canSign, NETWORK_ACCOUNT, parseAddress, toAddress } from "./keys.js";

export const MAX_CURRENCIES = 64;
export const MAX_POLICY_KEYS = 5;
export const MAX_NEEDED = 3;

/** Begins the address of every policy. The currency's number follows, and then part of the policy's hash. */
const MARK = utf8("qwacct");
const HASH_BYTES = 32 - MARK.length - 1;

const bytesOf = (address: Uint8Array | string) => (typeof address === "string" ? parseAddress(address) : address);

/** Whether an address is a policy's. Such an address is never read as a key. */
export const isMarked = (address: Uint8Array): boolean => MARK.every((byte, i) => address[i] === byte);

/** The byte that follows the mark in a pocket's address is its currency's number plus this. */
export const POCKET_CLASS = MAX_CURRENCIES;

/** Only a hold can bring money to a pocket. */
export const isPocket = (address: Uint8Array | string): boolean => isPocketClass(classOf(address));

const isPocketClass = (byte: number) => byte >= POCKET_CLASS && byte < POCKET_CLASS + MAX_CURRENCIES;

/** The number of the currency that an address holds, for good. */
export function currencyOf(address: Uint8Array | string): number {
  const byte = classOf(address);
  return isPocketClass(byte) ? byte - POCKET_CLASS : byte;
}

/** Whether the network took what rule version 1 had paid to this address, at the switch to version 2. */
export const isSwept = (address: Uint8Array | string): boolean => classOf(address) !== 0;

export const markedAddress = (byte: number, hash: Uint8Array): Uint8Array =>
  concat(MARK, Uint8Array.of(byte), hash.subarray(0, HASH_BYTES));

/** The byte that follows the mark, or 0 for a plain key. */
export function classOf(address: Uint8Array | string): number {
  const bytes = bytesOf(address);
  return isMarked(bytes) ? bytes[MARK.length]! : 0;
}

/** The account that takes a currency's fees, and that nobody can spend from. */
export const networkAccount = (currency: number): Uint8Array =>
  currency === 0 ? fromHex(NETWORK_ACCOUNT) : concat(MARK, Uint8Array.of(currency), new Uint8Array(HASH_BYTES));

export const isNetworkAccount = (address: Uint8Array): boolean => equal(address, networkAccount(currencyOf(address)));

/** Whether an address is that of these bytes, which may be no valid policy. */
export const namesPolicy = (address: Uint8Array, policy: Uint8Array): boolean =>
  isMarked(address) && equal(address.subarray(-HASH_BYTES), hashOf("policy", policy).subarray(0, HASH_BYTES));

/** A currency, or its number. */
export type CurrencyRef = number | { readonly number: number };

export function numberOf(currency: CurrencyRef): number {
  const number = typeof currency === "number" ? currency : currency.number;
  demand(
    Number.isInteger(number) && number >= 0 && number < MAX_CURRENCIES,
    `a currency's number is from 0 to ${MAX_CURRENCIES - 1}`,
  );
  return number;
}

/**
 * Who may send from an account: any `needed` of some keys. An address holds only the policy's hash, so back up
 * `hex` with each key. Without all the public keys, even enough private ones cannot spend.
 */
export class Policy {
  readonly needed: number;
  /** In rising order. */
  readonly keys: readonly Uint8Array[];
  readonly bytes: Uint8Array;

  /** Takes public keys, or their plain addresses, in any order. */
  static of(needed: number, keys: (Uint8Array | string)[]): Policy {
    demand(
      !keys.map(bytesOf).some(isMarked),
      "a policy is made of keys, and nobody could sign for the address of another policy",
    );
    const policy = new Policy(needed, keys);
    for (const key of policy.keys)
      demand(canSign(key), `${toAddress(key)} is nobody's public key, so nobody could sign for it`);
    return policy;
  }

  private constructor(needed: number, keys: (Uint8Array | string)[]) {
    const sorted = keys.map((key) => toHex(bytesOf(key))).sort();
    demand(
      Number.isInteger(needed) && needed >= 1 && needed <= Math.min(MAX_NEEDED, keys.length),
      `a policy needs 1 to ${MAX_NEEDED} of its keys to sign`,
    );
    demand(keys.length <= MAX_POLICY_KEYS, `a policy has at most ${MAX_POLICY_KEYS} keys`);
    demand(new Set(sorted).size === keys.length, "a policy names no key twice");
    this.needed = needed;
    this.keys = sorted.map((hex) => fromHex(hex));
    for (const key of this.keys) demand(key.length === 32, "a public key has 32 bytes");
    this.bytes = concat(Uint8Array.of(needed, keys.length), ...this.keys);
  }

  /** Reads a policy's bytes, or their hex. */
  static parse(data: Uint8Array | string): Policy {
    return Reader.whole(typeof data === "string" ? fromHex(data.trim()) : data, Policy.read);
  }

  static read(r: Reader): Policy {
    const [policy, bytes] = r.spanned(() => new Policy(r.u8(), Array.from({ length: r.u8() }, r.hash)));
    demand(equal(policy.bytes, bytes), "a policy's keys must be in rising order");
    return policy;
  }

  /** Reads the byte that says which of the keys have signed, and returns those. */
  readSigners(r: Reader): Uint8Array[] {
    const who = r.u8();
    const signers = this.keys.filter((_, i) => who & (1 << i));
    demand(
      who < 1 << this.keys.length && signers.length === this.needed,
      `exactly ${this.needed} of the keys must sign`,
    );
    return signers;
  }

  /** The form to back up, and the one that the command line takes. */
  get hex(): string {
    return toHex(this.bytes);
  }

  toJSON(): string {
    return this.hex;
  }

  /** The policy's account in a currency, as its 32 bytes. */
  account(currency: CurrencyRef): Uint8Array {
    return markedAddress(numberOf(currency), hashOf("policy", this.bytes));
  }

  /** The policy's account in a currency. Work out only your own: ask other people for theirs. */
  address(currency: CurrencyRef): string {
    return toAddress(this.account(currency));
  }

  /** The place of a key among `keys`, or -1. */
  indexOf(key: Uint8Array): number {
    return this.keys.findIndex((own) => equal(own, key));
  }
}
