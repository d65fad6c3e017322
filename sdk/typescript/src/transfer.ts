import { concat, demand, equal, fromHex, hashOf, Reader, tagged, toHex, u64, utf8 } from "./codec.js";
import { parseAddress, PrivateKey, type Signer, toAddress, verifyQuickly, verifySignature } from "./keys.js";

const VERSION = 1;
const SIGNATURE_BYTES = 64;
const MAX_MEMO_BYTES = 64;
export const MAX_TRANSFER_BYTES = 98 + MAX_MEMO_BYTES + SIGNATURE_BYTES;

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

export const memoBytes = ({ memo = "" }: Pick<Terms, "memo">): Uint8Array =>
  typeof memo === "string" ? utf8(memo) : memo;

function bodyOf(from: Uint8Array, terms: Terms & { nonce: number }): Uint8Array {
  const memo = memoBytes(terms);
  demand(memo.length <= MAX_MEMO_BYTES, `a memo has at most ${MAX_MEMO_BYTES} bytes`);
  const numbers = [terms.amount, terms.fee ?? 0n, terms.nonce, terms.validUntil ?? 0].map(u64);
  return concat(Uint8Array.of(VERSION), from, parseAddress(terms.to), ...numbers, Uint8Array.of(memo.length), memo);
}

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

  private constructor(bytes: Uint8Array, r: Reader) {
    this.bytes = bytes;
    demand(r.u8() === VERSION, "unknown transfer version");
    [this.fromKey, this.toKey] = [r.hash(), r.hash()];
    [this.amount, this.fee, this.nonce, this.validUntil] = [r.u64(), r.u64(), r.count(), r.count()];
    this.memo = r.take(r.u8());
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
  static sign(chainId: string, key: PrivateKey, terms: Terms & { nonce: number }): Transfer {
    const body = bodyOf(key.publicKey, terms);
    return Transfer.parse(concat(body, key.sign(tagged("transfer", fromHex(chainId), body))));
  }

  /** `sign` for any signer. It checks the signature, since a wallet that stored a wrong one would never get past that nonce. */
  static async signWith(chainId: string, signer: Signer, terms: Terms & { nonce: number }): Promise<Transfer> {
    if (signer instanceof PrivateKey) return Transfer.sign(chainId, signer, terms);
    const body = bodyOf(signer.publicKey, terms);
    const transfer = Transfer.parse(concat(body, await signer.sign(tagged("transfer", fromHex(chainId), body))));
    demand(transfer.verify(chainId), "the signer's signature does not match its public key");
    return transfer;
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

  /** Whether the two differ in nothing but their fees. At most one of them can be confirmed. */
  isSamePayment(other: Transfer): boolean {
    const terms = (t: Transfer) => bodyOf(t.fromKey, { ...t, to: toHex(t.toKey), fee: 0n });
    return equal(terms(this), terms(other));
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
