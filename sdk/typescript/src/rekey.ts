// An account's spender signs what it sends, and its master approves changes of either. At first both are the key or policy
// behind its address. docs/protocol/keys.md has the rules.

import { concat, demand, equal, fromHex, hashOf, Reader, tagged, toHex, u32 } from "./codec.js";
import { parseAddress, toAddress, verifySignature } from "./keys.js";
import { classOf, currencyOf, isMarked, markedAddress, MAX_CURRENCIES, namesPolicy, Policy } from "./policy.js";

/** How often an account's keys can change. */
export const MAX_GENERATION = 2 ** 24 - 1;
export const KEY_RECORD_CLASS = 3 * MAX_CURRENCIES;
const NO_POLICY = new Uint8Array(2);

/** New keys for an account. */
export interface KeyChange {
  account: string;
  /** 1 for the account's first change, and one more for each later one. */
  generation: number;
  /** Signs the account's transfers from then on. */
  spender: Policy;
  /** Approves later changes. Without it the master stays as it is. */
  master?: Policy;
}

/** How many records a change adds to the state. Its fee pays a reserve for each. */
export const recordsOf = ({ generation, master }: KeyChange) => 1 + Number(generation === 1) + Number(!!master);

export function checkGeneration(generation: number): number {
  const isValid = Number.isInteger(generation) && generation > 0 && generation <= MAX_GENERATION;
  demand(isValid, `a generation is from 1 to ${MAX_GENERATION}`);
  return generation;
}

export const changeBytes = ({ generation, spender, master }: KeyChange) =>
  concat(u32(checkGeneration(generation)), spender.bytes, master?.bytes ?? NO_POLICY);

export function readChange(r: Reader, account: Uint8Array): KeyChange {
  demand(classOf(account) < MAX_CURRENCIES, "only an ordinary account has keys, and no pocket");
  const [generation, spender, sizes] = [checkGeneration(r.u32()), Policy.read(r), r.take(2)];
  const master = equal(sizes, NO_POLICY) ? undefined : Policy.parse(concat(sizes, r.take(32 * sizes[1]!)));
  return { account: toAddress(account), generation, spender, master };
}

/** The bytes that each of the master's keys signs. */
export const changeMessage = (chainId: string, change: KeyChange) =>
  tagged("rekey", fromHex(chainId), parseAddress(change.account), changeBytes(change));

/** A change of keys with the signatures of the account's master, from `KeyOrder.approval`. Any account can send it, in a rekey. */
export class Approval {
  readonly change: KeyChange;
  /** Only the state shows whether this is the account's master. */
  readonly approver: Policy;
  readonly signedBy: readonly Uint8Array[];
  /** These leave out the account. */
  readonly bytes: Uint8Array;

  private constructor(r: Reader, account: Uint8Array) {
    [[this.change, this.approver, this.signedBy], this.bytes] = r.spanned(() => {
      const [change, approver] = [readChange(r, account), Policy.read(r)];
      const signedBy = approver.readSigners(r);
      r.take(64 * signedBy.length);
      return [change, approver, signedBy] as const;
    });
  }

  static read(r: Reader, account: Uint8Array): Approval {
    return new Approval(r, account);
  }

  /** Reads `bytes`, or their hex. It checks no signature. */
  static parse(account: string, data: Uint8Array | string): Approval {
    return Reader.whole(typeof data === "string" ? fromHex(data) : data, (r) => new Approval(r, parseAddress(account)));
  }

  get hex(): string {
    return toHex(this.bytes);
  }

  /** Whether the approver's signatures are good for this chain. */
  verify(chainId: string): boolean {
    return this.checkEach(chainId, verifySignature).every(Boolean);
  }

  checkEach<T>(chainId: string, check: SignatureCheck<T>): T[] {
    return checkLast(this.bytes, this.signedBy, changeMessage(chainId, this.change), check);
  }
}

export type SignatureCheck<T> = (key: Uint8Array, message: Uint8Array, signature: Uint8Array) => T;

/** Checks the signatures with which some bytes end, one for each key. */
export const checkLast = <T>(
  bytes: Uint8Array,
  keys: readonly Uint8Array[],
  message: Uint8Array,
  check: SignatureCheck<T>,
) => keys.map((key, i) => check(key, message, bytes.subarray(64 * (i - keys.length)).subarray(0, 64)));

/** Other keys of the master may have signed the same change. */
export const isSameChange = (a?: Approval, b?: Approval) =>
  a && b ? equal(changeBytes(a.change), changeBytes(b.change)) : a === b;

/** Which changes named an account's present policies. Both are 0 if its keys have never changed. */
export interface Keys {
  /** Of the last change, which named the spender. */
  generation: number;
  /** The generation of the last change that named a master, or 0 if the master is behind the address. */
  masterSince: number;
}

const RECORDS = { keys: 0, spender: 1, master: 2 };

/** The address of a record that exists just if the change that began a generation gave this role to this policy. */
export function keyRecordOf(role: keyof typeof RECORDS, account: Uint8Array, generation = 0, policy?: Policy) {
  const hash = hashOf(
    "keys",
    Uint8Array.of(RECORDS[role]),
    account,
    u32(generation),
    policy?.bytes ?? new Uint8Array(),
  );
  return markedAddress(KEY_RECORD_CLASS + currencyOf(account), hash);
}

/** Reads the nonce of the record that `keyRecordOf("keys", account)` names. */
export const keysIn = (nonce: number): Keys => ({
  generation: nonce % (MAX_GENERATION + 1),
  masterSince: Math.floor(nonce / (MAX_GENERATION + 1)),
});

/** Whether this is the policy behind an address. That of a plain key is "one of one". */
export const isBehind = (policy: Policy, address: Uint8Array) =>
  isMarked(address) ? namesPolicy(address, policy.bytes) : equal(policy.bytes, concat(Uint8Array.of(1, 1), address));

/** A change in words, for whoever is asked to sign. */
export function describeChange({ account, generation, spender, master }: KeyChange): string {
  const keysOf = ({ needed, keys }: Policy) => `any ${needed} of ${keys.map((key) => toAddress(key)).join(", ")}`;
  const changes = master ? `Later changes then need ${keysOf(master)}.` : "Its master stays as it is.";
  return `Change the keys of ${account}, as its change ${generation}. Its money can then be sent by ${keysOf(spender)}. ${changes}`;
}
