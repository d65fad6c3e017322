import { concat, demand, equal, fromHex, hashOf, Reader, tagged, toHex, u64, utf8 } from "./codec.js";
import { parseAddress, PrivateKey, type Signer, toAddress, verifyQuickly, verifySignature } from "./keys.js";
import { currencyOf, isMarked, MAX_CURRENCIES, MAX_NEEDED, MAX_POLICY_KEYS, networkAccount, Policy } from "./policy.js";

/** The first byte is the kind, counted from 1, plus TAGGED if a tag follows the memo. */
const KINDS = ["pay", "freeze", "unfreeze", "seize"] as const;
const TAGGED = 0x80;
const FEE_AT = 73;
const VALID_UNTIL_AT = 89;
const TAG_BYTES = 8;
const SIGNATURE_BYTES = 64;
const MAX_MEMO_BYTES = 64;
export const MAX_TRANSFER_BYTES =
  98 + MAX_MEMO_BYTES + TAG_BYTES + (2 + 32 * MAX_POLICY_KEYS) + 1 + MAX_NEEDED * SIGNATURE_BYTES;

/**
 * Every kind moves its amount. A freeze also stops the owner of `to` from sending, and an unfreeze lets it again.
 * In a seizure the issuer sends from a frozen account, in its owner's place.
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
export interface Body extends Omit<Terms, "validUntil"> {
  nonce: number;
  validUntil?: number | bigint;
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
  const first = Uint8Array.of((KINDS.indexOf(kind) + 1) | (tag.length > 0 ? TAGGED : 0));
  return concat(first, from, parseAddress(terms.to), ...numbers, Uint8Array.of(memo.length), memo, tag);
}

/** What a transfer says: all of it that is signed. It is well formed. */
export class Unsigned {
  readonly kind: TransferKind;
  readonly fromKey: Uint8Array;
  readonly toKey: Uint8Array;
  /** The number of the currency of both accounts. */
  readonly currency: number;
  readonly amount: bigint;
  readonly fee: bigint;
  readonly nonce: number;
  /** The last height that may include it, or 0 for none. */
  readonly validUntil: number;
  readonly memo: Uint8Array;
  /** Tells this payment from an equal one. It is empty if the transfer has none. */
  readonly tag: Uint8Array;
  /** Who must sign: the sender's policy, or in a seizure the issuer's. It is absent if `from` is a plain key that does. */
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
    this.policy = kind === "seize" || isMarked(this.fromKey) ? Policy.read(r) : undefined;
    this.unsigned = bytes.subarray(0, r.offset);
    this.currency = currencyOf(this.fromKey);
    this.#checkForm();
  }

  #checkForm(): void {
    const { kind, fromKey, toKey, currency, policy } = this;
    demand(this.amount > 0n || kind === "freeze" || kind === "unfreeze", "the amount must be above 0");
    demand(this.memo.length <= MAX_MEMO_BYTES, `a memo has at most ${MAX_MEMO_BYTES} bytes`);
    demand(currency < MAX_CURRENCIES, `there is no currency ${currency}`);
    demand(
      currencyOf(toKey) === currency,
      "the two addresses hold different currencies; ask the receiver for an address in this one",
    );
    const ownsSender = policy && equal(policy.account(currency), fromKey);
    if (kind === "seize") demand(!ownsSender, "a policy cannot seize from its own account");
    else demand(!policy || ownsSender, "the policy is not that of the sender");
    demand(
      kind !== "freeze" || !(equal(toKey, fromKey) || equal(toKey, networkAccount(currency))),
      "neither the freezer nor the network's account can be frozen",
    );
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

  /**
   * The terms of the same payment at another fee. The expiry comes from the bytes, since `validUntil` is rounded above
   * 2^53. A rounded one would make another payment, and this one would be called rejected although it was paid.
   */
  atFee(fee: bigint): Body {
    const { kind, to, amount, nonce, memo, tag } = this;
    const validUntil = Reader.whole(this.unsigned.subarray(VALID_UNTIL_AT, VALID_UNTIL_AT + 8), (r) => r.u64());
    return { kind, to, amount, fee, nonce, validUntil, memo, tag };
  }

  /** Whether the two were signed for one payment. Only a tag can show that. */
  isSamePayment(other: Unsigned): boolean {
    return this.tag.length > 0 && this.equalButForFee(other);
  }

  /** Whether the two bodies differ in nothing but the fee. */
  equalButForFee(other: Unsigned): boolean {
    const body = (t: Unsigned) => t.unsigned.subarray(0, t.unsigned.length - (t.policy?.bytes.length ?? 0));
    const butForFee = (t: Unsigned) => Uint8Array.from(body(t)).fill(0, FEE_AT, FEE_AT + 8);
    return equal(butForFee(this), butForFee(other));
  }

  /** The hash of the signed message. It leaves out the signatures, so it is the same whoever signed, and in a forged copy. */
  id(chainId: string): string {
    return toHex(hashOf("transfer", fromHex(chainId), this.unsigned));
  }
}

/** The bytes that each key signs. */
export const messageOf = (chainId: string, unsigned: Uint8Array) => tagged("transfer", fromHex(chainId), unsigned);

/** Has a signer sign. It checks the signature, since a wallet that stored a wrong one would never get past that nonce. */
export async function signatureOf(signer: Signer, message: Uint8Array): Promise<Uint8Array> {
  const signature = await signer.sign(message);
  demand(
    signer instanceof PrivateKey || verifySignature(signer.publicKey, message, signature),
    "the signer's signature does not match its public key",
  );
  return signature;
}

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
    const body = bodyOf(signer.publicKey, terms);
    return Transfer.parse(concat(body, await signatureOf(signer, messageOf(chainId, body))));
  }

  get hex(): string {
    return toHex(this.bytes);
  }

  /** Whether it was signed for this chain. In a seizure, only the settings say whether the signers are the issuer. */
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
