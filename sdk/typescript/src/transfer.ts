import { concat, demand, equal, fromHex, hashOf, Reader, recallingLast, tagged, toHex, u64, utf8 } from "./codec.js";
import { parseAddress, PrivateKey, type Signer, toAddress, verifyQuickly, verifySignature } from "./keys.js";
import {
  currencyOf,
  isMarked,
  isNetworkAccount,
  MAX_CURRENCIES,
  MAX_NEEDED,
  MAX_POLICY_KEYS,
  namesPolicy,
  Policy,
} from "./policy.js";

/** The first byte is the kind, counted from 1, plus TAGGED if a tag follows the memo. */
const KINDS = ["pay", "freeze", "unfreeze", "seize", "admit"] as const;
const TAGGED = 0x80;
const FEE_AT = 73;
const TAG_BYTES = 8;
const SIGNATURE_BYTES = 64;
const MAX_MEMO_BYTES = 64;
const MAX_PLAIN_BYTES = 98 + MAX_MEMO_BYTES + TAG_BYTES + SIGNATURE_BYTES;
export const MAX_TRANSFER_BYTES =
  98 + MAX_MEMO_BYTES + TAG_BYTES + (2 + 32 * MAX_POLICY_KEYS) + 1 + MAX_NEEDED * SIGNATURE_BYTES;

const chainBytes = recallingLast(fromHex);

/**
 * Every kind moves its amount. A freeze also stops the owner of `to` from sending, and an unfreeze lets it again.
 * In a seizure the seizer sends from a frozen account, in its owner's place. An admit lets a new account of a closed
 * currency send, and undoes no freeze.
 */
export type TransferKind = (typeof KINDS)[number];

/** What a sender decides about a transfer, but for its nonce. */
export interface Terms {
  /** `pay` by default. */
  kind?: TransferKind;
  to: string;
  /** In the smallest unit of the sender's currency, as the fee is. */
  amount: bigint;
  fee?: bigint;
  /** Public; at most 64 bytes. Text is taken as UTF-8. */
  memo?: Uint8Array | string;
  /** The last height that may include the transfer, or 0 for no limit. */
  validUntil?: number;
}

/** All that is signed, but for the sender. */
export interface Body extends Terms {
  nonce: number;
  /** From `newTag`, or none. */
  tag?: Uint8Array;
}

/**
 * The random bytes that tell one payment from every other. Without them, a wallet that is misled about its nonce
 * signs the very bytes of an earlier, equal payment, and takes that one's receipt for its own. A payment keeps its
 * tag when it is signed again with a higher fee.
 */
export const newTag = (): Uint8Array => crypto.getRandomValues(new Uint8Array(TAG_BYTES));

export const memoBytes = ({ memo = "" }: Pick<Terms, "memo">): Uint8Array =>
  typeof memo === "string" ? utf8(memo) : memo;

export function bodyOf(from: Uint8Array, terms: Body): Uint8Array {
  const memo = memoBytes(terms);
  demand(memo.length <= MAX_MEMO_BYTES, `a memo has at most ${MAX_MEMO_BYTES} bytes`);
  const numbers = [terms.amount, terms.fee ?? 0n, terms.nonce, terms.validUntil ?? 0].map(u64);
  const { tag = new Uint8Array(), kind = "pay" } = terms;
  demand(tag.length === 0 || tag.length === TAG_BYTES, `a tag has ${TAG_BYTES} bytes`);
  demand(KINDS.includes(kind), `a transfer's kind is one of ${KINDS.join(", ")}`);
  const first = Uint8Array.of((KINDS.indexOf(kind) + 1) | (tag.length > 0 ? TAGGED : 0));
  return concat(first, from, parseAddress(terms.to), ...numbers, Uint8Array.of(memo.length), memo, tag);
}

/** Goes by the bytes, since a number rounds a `validUntil` above 2^53, which other clients can sign. */
export const bodyAtFee = ({ unsigned, policy }: Unsigned, fee: bigint): Uint8Array =>
  concat(
    unsigned.subarray(0, FEE_AT),
    u64(fee),
    unsigned.subarray(FEE_AT + 8, unsigned.length - (policy?.bytes.length ?? 0)),
  );

/** What a transfer says: all of it that is signed. It is well formed. */
export class Unsigned {
  readonly kind: TransferKind;
  readonly fromKey: Uint8Array;
  readonly toKey: Uint8Array;
  /** The number of its currency. Under rule version 1 that was 0, whatever the addresses say. */
  readonly currency: number;
  readonly amount: bigint;
  readonly fee: bigint;
  readonly nonce: number;
  /** The last height that may include it, or 0 for none. */
  readonly validUntil: number;
  readonly memo: Uint8Array;
  /** Tells this payment from an equal one. It is empty if the transfer has none. */
  readonly tag: Uint8Array;
  /** Who must sign: the sender's policy, or in a seizure the seizer's. It is absent if `from` is a plain key that does. */
  readonly policy?: Policy;
  /** The body, and then any policy. */
  readonly unsigned: Uint8Array;

  /** Reads from the start of `bytes`. */
  protected constructor(bytes: Uint8Array, r: Reader) {
    const first = r.u8();
    const kind = KINDS[(first & ~TAGGED) - 1];
    demand(kind, "unknown kind of transfer");
    [this.kind, this.fromKey, this.toKey] = [kind, r.hash(), r.hash()];
    [this.amount, this.fee, this.nonce, this.validUntil] = [r.u64(), r.u64(), r.count(), r.count()];
    this.memo = r.take(r.u8());
    this.tag = r.take(first & TAGGED ? TAG_BYTES : 0);
    // Rule version 1 knew no mark, so a payment from a marked address has a policy only if that address's own follows.
    const rest = bytes.subarray(r.offset);
    const ownsSender = isMarked(this.fromKey) && namesPolicy(this.fromKey, rest.subarray(0, 2 + 32 * (rest[1] ?? 0)));
    this.policy = kind === "seize" || ownsSender ? Policy.read(r) : undefined;
    this.unsigned = bytes.subarray(0, r.offset);
    this.currency = this.policy ? currencyOf(this.fromKey) : 0;
    demand(this.amount > 0n || (kind !== "pay" && kind !== "seize"), "the amount must be above 0");
    demand(this.memo.length <= MAX_MEMO_BYTES, `a memo has at most ${MAX_MEMO_BYTES} bytes`);
    demand(!(kind === "seize" && ownsSender), "a policy cannot seize from its own account");
    if (this.policy || kind !== "pay") checkSecondVersion(this);
  }

  get from(): string {
    return toAddress(this.fromKey);
  }

  get to(): string {
    return toAddress(this.toKey);
  }

  get cost(): bigint {
    return this.amount + this.fee;
  }

  /** Whether a block at this height is too late for it. */
  expiredAt(height: number): boolean {
    return this.validUntil !== 0 && height > this.validUntil;
  }

  /** Whether the two were signed for one payment. Only a tag can show that. */
  isSamePayment(other: Unsigned): boolean {
    return this.tag.length > 0 && this.equalButForFee(other);
  }

  /** Whether the two bodies differ in nothing but the fee. */
  equalButForFee(other: Unsigned): boolean {
    return equal(bodyAtFee(this, 0n), bodyAtFee(other, 0n));
  }

  /** The hash of the signed message. It leaves out the signatures, so it is the same whoever signed, and in a forged copy. */
  id(chainId: string): string {
    return toHex(hashOf("transfer", chainBytes(chainId), this.unsigned));
  }
}

/** Checks what rule version 2 asks of every transfer, beyond what version 1 did. */
export function checkSecondVersion({ kind, fromKey, toKey, currency, policy }: Unsigned): void {
  demand(
    policy || !isMarked(fromKey),
    "the sender is the address of a policy, and that policy does not follow the body",
  );
  demand(currency < MAX_CURRENCIES, `there is no currency ${currency}`);
  checkReceiver(kind, fromKey, toKey);
}

export function checkReceiver(kind: TransferKind | undefined, from: Uint8Array, to: Uint8Array): void {
  demand(
    currencyOf(to) === currencyOf(from),
    "the receiver holds another currency than the sender; ask for an address in the sender's",
  );
  demand(
    kind !== "freeze" || !(equal(to, from) || isNetworkAccount(to)),
    "neither the freezer nor the network's account can be frozen",
  );
}

/** The bytes that each key signs. */
export const messageOf = (chainId: string, unsigned: Uint8Array) => tagged("transfer", chainBytes(chainId), unsigned);

/** Has a signer sign. It checks the signature, since a wallet that stored a wrong one would never get past that nonce. */
export async function signatureOf(signer: Signer, message: Uint8Array): Promise<Uint8Array> {
  const signature = await signer.sign(message);
  demand(
    signer instanceof PrivateKey || (await verifyQuickly(signer.publicKey, message, signature)),
    "the signer's signature does not match its public key",
  );
  return signature;
}

/** Signs the body of a transfer from a plain key. */
export const signBody = async (chainId: string, signer: Signer, body: Uint8Array): Promise<Transfer> =>
  Transfer.parse(concat(body, await signatureOf(signer, messageOf(chainId, body))));

/** A well-formed transfer. Its signatures may still be wrong. */
export class Transfer extends Unsigned {
  readonly bytes: Uint8Array;
  /** The keys that are said to have signed. Other keys of the policy would make a transfer with the same id. */
  readonly signedBy: readonly Uint8Array[];

  private constructor(bytes: Uint8Array, r: Reader) {
    super(bytes, r);
    this.bytes = bytes;
    this.signedBy = [this.fromKey];
    if (this.policy) {
      const [{ keys, needed }, who] = [this.policy, r.u8()];
      this.signedBy = keys.filter((_, i) => who & (1 << i));
      demand(who < 1 << keys.length && this.signedBy.length === needed, `exactly ${needed} of the keys must sign`);
    }
    r.take(this.signedBy.length * SIGNATURE_BYTES);
  }

  /** Reads the wire format, or its hex. */
  static parse(data: Uint8Array | string): Transfer {
    const bytes = typeof data === "string" ? fromHex(data) : data;
    return Reader.whole(bytes, (r) => new Transfer(bytes, r));
  }

  /** Signs for a plain key's account, with a nonce of the caller's choosing. A Wallet chooses them safely. */
  static sign(chainId: string, key: PrivateKey, terms: Body): Transfer {
    const body = bodyOf(key.publicKey, terms);
    return Transfer.parse(concat(body, key.sign(messageOf(chainId, body))));
  }

  /** `sign` for any signer. */
  static async signWith(chainId: string, signer: Signer, terms: Body): Promise<Transfer> {
    return signBody(chainId, signer, bodyOf(signer.publicKey, terms));
  }

  /** How many plain payments it counts as, wherever transfers are rationed by number. */
  get weight(): number {
    return Math.max(this.signedBy.length, Math.ceil(this.bytes.length / MAX_PLAIN_BYTES));
  }

  get hex(): string {
    return toHex(this.bytes);
  }

  /** Whether it was signed for this chain. In a seizure, only the settings say whether the signers are the seizer. */
  verify(chainId: string): boolean {
    return this.#checkEach(chainId, verifySignature).every(Boolean);
  }

  /** `verify`, for many at once. */
  async verifyQuickly(chainId: string): Promise<boolean> {
    return (await Promise.all(this.#checkEach(chainId, verifyQuickly))).every(Boolean);
  }

  #checkEach<T>(chainId: string, check: (key: Uint8Array, message: Uint8Array, signature: Uint8Array) => T): T[] {
    const message = messageOf(chainId, this.unsigned);
    const signatures = this.bytes.subarray(-this.signedBy.length * SIGNATURE_BYTES);
    return this.signedBy.map((key, i) =>
      check(key, message, signatures.subarray(i * SIGNATURE_BYTES, (i + 1) * SIGNATURE_BYTES)),
    );
  }
}
