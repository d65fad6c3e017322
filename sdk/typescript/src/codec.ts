// Quillway's binary encoding: big-endian integers, fixed-size arrays and length-prefixed lists.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export { bytesToHex as toHex, concatBytes as concat, hexToBytes as fromHex, utf8ToBytes as utf8 };
export { equalBytes as equal } from "@noble/curves/utils.js";

/** Bytes that are malformed, or do not prove what they are offered for. */
export class InvalidError extends Error {
  override name = "InvalidError";
}

export function demand(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new InvalidError(otherwise);
}

export function u64(value: bigint | number | string): Uint8Array {
  const n = BigInt(value);
  if (n !== BigInt.asUintN(64, n)) throw new RangeError(`${value} does not fit in 64 unsigned bits`);
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, n);
  return bytes;
}

export function u32(value: number): Uint8Array {
  if (value !== value >>> 0) throw new RangeError(`${value} does not fit in 32 unsigned bits`);
  return u64(value).subarray(4);
}

export const text = (value: string) => concatBytes(u32(utf8ToBytes(value).length), utf8ToBytes(value));

/** Prefixes bytes with their kind, so that one kind of thing can never pass for another. */
export const tagged = (kind: string, ...parts: Uint8Array[]) =>
  concatBytes(utf8ToBytes(`quillway/${kind}/v1`), ...parts);
export const hashOf = (kind: string, ...parts: Uint8Array[]): Uint8Array => sha256(tagged(kind, ...parts));

export class Reader {
  #at = 0;
  readonly #data: Uint8Array;
  readonly #view: DataView;

  private constructor(data: Uint8Array) {
    this.#data = data;
    this.#view = new DataView(data.buffer, data.byteOffset, data.byteLength);
  }

  /** Reads one value from the whole of data. */
  static whole<T>(data: Uint8Array, read: (r: Reader) => T): T {
    const r = new Reader(data);
    const value = read(r);
    demand(r.done, "bytes are left over");
    return value;
  }

  /** How many bytes have been read. */
  get offset(): number {
    return this.#at;
  }

  get done(): boolean {
    return this.#at === this.#data.length;
  }

  /** Passes over some bytes, and returns where they began. */
  #skip(n: number): number {
    demand(n <= this.#data.length - this.#at, "it is cut short");
    return (this.#at += n) - n;
  }

  take(n: number): Uint8Array {
    return this.#data.subarray(this.#skip(n), this.#at);
  }

  hash = () => this.take(32);
  u8 = () => this.take(1)[0]!;
  u32 = () => this.#view.getUint32(this.#skip(4));
  u64 = () => this.#view.getBigUint64(this.#skip(8));
  /** A u64 that is a height or a count. Those above 2^53 are rounded; no chain reaches them. */
  count = () => Number(this.u64());

  mark(mark: string): void {
    demand(String.fromCharCode(...this.take(mark.length)) === mark, `it does not start with ${mark}`);
  }

  #length(limit: number): number {
    const n = this.u32();
    demand(n <= limit, `length ${n} is over the limit of ${limit}`);
    return n;
  }

  bytes(limit: number): Uint8Array {
    return this.take(this.#length(limit));
  }

  list<T>(limit: number, read: (r: Reader) => T): T[] {
    return Array.from({ length: this.#length(limit) }, () => read(this));
  }

  optional<T>(read: (r: Reader) => T): T | undefined {
    const flag = this.u8();
    demand(flag <= 1, `flag ${flag} is neither 0 nor 1`);
    return flag ? read(this) : undefined;
  }

  /** Reads a value, and also gives the bytes that it took, for hashing. */
  spanned<T>(read: (r: Reader) => T): [T, Uint8Array] {
    const start = this.#at;
    return [read(this), this.#data.subarray(start, this.#at)];
  }
}
