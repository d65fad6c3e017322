import { concat, demand, equal, fromHex, hashOf, Reader, tagged, toHex, u64, utf8 } from "./codec.js";
import { parseAddress, PrivateKey, type Signer, toAddress, verifyQuickly, verifySignature } from "./keys.js";

/** The first byte is the kind, plus TAGGED if a tag follows the memo. */
const PAYMENT = 1;
const TAGGED = 0x80;
const TAG_BYTES = 8;
const FEE_AT = 73;
const SIGNATURE_BYTES = 64;
const MAX_MEMO_BYTES = 64;
export const MAX_TRANSFER_BYTES = 98 + MAX_MEMO_BYTES + TAG_BYTES + SIGNATURE_BYTES;

/** What a sender decides about a transfer, but for its nonce. */
export interface Terms {
  to: string;
  amount: bigint;
  fee?: bigint;
  /** Public; at most 64 bytes. Text is taken as UTF-8. */
  memo?: Uint8Array | string;
  /** The last height that may include the transfer. */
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

function bodyOf(from: Uint8Array, terms: Body): Uint8Array {
  const memo = memoBytes(terms);
  demand(memo.length <= MAX_MEMO_BYTES, `a memo has at most ${MAX_MEMO_BYTES} bytes`);
  const numbers = [terms.amount, terms.fee ?? 0n, terms.nonce, terms.validUntil ?? 0].map(u64);
  const { tag = new Uint8Array() } = terms;
  demand(tag.length === 0 || tag.length === TAG_BYTES, `a tag has ${TAG_BYTES} bytes`);
  const kind = Uint8Array.of(tag.length > 0 ? PAYMENT | TAGGED : PAYMENT);
  return concat(kind, from, parseAddress(terms.to), ...numbers, Uint8Array.of(memo.length), memo, tag);
}

/** Goes by the bytes, since a number rounds a `validUntil` above 2^53, which other clients can sign. */
const bodyAtFee = ({ bytes }: Transfer, fee: bigint): Uint8Array =>
  concat(bytes.subarray(0, FEE_AT), u64(fee), bytes.subarray(FEE_AT + 8, -SIGNATURE_BYTES));

async function signBody(chainId: string, signer: Signer, body: Uint8Array): Promise<Transfer> {
  const transfer = Transfer.parse(concat(body, await signer.sign(tagged("transfer", fromHex(chainId), body))));
  demand(
    signer instanceof PrivateKey || transfer.verify(chainId),
    "the signer's signature does not match its public key",
  );
  return transfer;
}

/** Signs the same payment again, at another fee. */
export const signAtFee = (chainId: string, signer: Signer, transfer: Transfer, fee: bigint): Promise<Transfer> =>
  signBody(chainId, signer, bodyAtFee(transfer, fee));

/** A well-formed transfer. Its signature may still be wrong. */
export class Transfer {
  readonly bytes: Uint8Array;
  readonly fromKey: Uint8Array;
  readonly toKey: Uint8Array;
  readonly amount: bigint;
  readonly fee: bigint;
  readonly nonce: number;
  /** The last height that may include it, or 0 for none. */
  readonly validUntil: number;
  readonly memo: Uint8Array;
  /** Tells this payment from an equal one. It is empty if the transfer has none. */
  readonly tag: Uint8Array;

  private constructor(bytes: Uint8Array, r: Reader) {
    this.bytes = bytes;
    const kind = r.u8();
    demand((kind & ~TAGGED) === PAYMENT, "unknown kind of transfer");
    [this.fromKey, this.toKey] = [r.hash(), r.hash()];
    [this.amount, this.fee, this.nonce, this.validUntil] = [r.u64(), r.u64(), r.count(), r.count()];
    this.memo = r.take(r.u8());
    this.tag = r.take(kind & TAGGED ? TAG_BYTES : 0);
    r.take(SIGNATURE_BYTES);
    demand(this.amount > 0n, "the amount must be above 0");
    demand(this.memo.length <= MAX_MEMO_BYTES, `a memo has at most ${MAX_MEMO_BYTES} bytes`);
  }

  /** Reads the wire format, or its hex. */
  static parse(data: Uint8Array | string): Transfer {
    const bytes = typeof data === "string" ? fromHex(data) : data;
    return Reader.whole(bytes, (r) => new Transfer(bytes, r));
  }

  /** Signs with a nonce of the caller's choosing. A Wallet chooses them safely. */
  static sign(chainId: string, key: PrivateKey, terms: Body): Transfer {
    const body = bodyOf(key.publicKey, terms);
    return Transfer.parse(concat(body, key.sign(tagged("transfer", fromHex(chainId), body))));
  }

  /** `sign` for any signer. It checks the signature, since a wallet that stored a wrong one would never get past that nonce. */
  static async signWith(chainId: string, signer: Signer, terms: Body): Promise<Transfer> {
    return signBody(chainId, signer, bodyOf(signer.publicKey, terms));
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

  get hex(): string {
    return toHex(this.bytes);
  }

  /** Whether a block at this height is too late for it. */
  expiredAt(height: number): boolean {
    return this.validUntil !== 0 && height > this.validUntil;
  }

  /** Whether the two were signed for one payment. Only a tag can show that. */
  isSamePayment(other: Transfer): boolean {
    return this.tag.length > 0 && this.equalButForFee(other);
  }

  equalButForFee(other: Transfer): boolean {
    return equal(bodyAtFee(this, 0n), bodyAtFee(other, 0n));
  }

  /** The hash of the signed message. It leaves out the signature, so a forged copy has the same id. */
  id(chainId: string): string {
    return toHex(hashOf("transfer", fromHex(chainId), this.bytes.subarray(0, -SIGNATURE_BYTES)));
  }

  /** Whether the sender signed it for this chain. */
  verify(chainId: string): boolean {
    return verifySignature(this.fromKey, this.#message(chainId), this.bytes.subarray(-SIGNATURE_BYTES));
  }

  /** `verify`, for many at once. */
  verifyQuickly(chainId: string): Promise<boolean> {
    return verifyQuickly(this.fromKey, this.#message(chainId), this.bytes.subarray(-SIGNATURE_BYTES));
  }

  #message(chainId: string): Uint8Array {
    return tagged("transfer", fromHex(chainId), this.bytes.subarray(0, -SIGNATURE_BYTES));
  }
}
