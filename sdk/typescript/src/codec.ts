// Quillway's binary encoding: big-endian integers, fixed-size arrays and length-prefixed lists.

import { sha256 } from "@noble/hashes/sha2.js";
import { abytes, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export { concatBytes as concat, hexToBytes as fromHex, utf8ToBytes as utf8 };
export { equalBytes as equal } from "@noble/curves/utils.js";

/** Bytes that are malformed, or do not prove what they are offered for. */
export class InvalidError extends Error {
  override name = "InvalidError";
}

export function demand(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new InvalidError(otherwise);
}

// What a busy wallet does for each payment reuses these, since to make and collect a buffer costs more than to fill it.
const scratch = new Uint8Array(2048);
const scratchView = new DataView(scratch.buffer);
const room = (length: number) => (length <= scratch.length ? scratch.subarray(0, length) : new Uint8Array(length));

const HEX_DIGITS = utf8ToBytes("0123456789abcdef");
const decoder = new TextDecoder();

/** Makes one flat string. Adding digits to a string would keep an object for each byte. */
export function toHex(bytes: Uint8Array): string {
  const digits = room(2 * abytes(bytes).length);
  for (let i = 0; i < bytes.length; i++) {
    digits[2 * i] = HEX_DIGITS[bytes[i]! >> 4]!;
    digits[2 * i + 1] = HEX_DIGITS[bytes[i]! & 15]!;
  }
  return decoder.decode(digits);
}

/** The SHA-256 of some parts, one after another. */
export function hashParts(...parts: Uint8Array[]): Uint8Array {
  const whole = room(parts.reduce((sum, part) => sum + abytes(part).length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return sha256(whole);
}

/** Spares parsing the same text twice in a row. Each caller gets bytes of its own. */
export function recallingLast(parse: (text: string) => Uint8Array): (text: string) => Uint8Array {
  let last: { text: string; bytes: Uint8Array } | undefined;
  return (text) => {
    if (!last || last.text !== text) last = { text, bytes: parse(text) };
    return last.bytes.slice();
  };
}

export function u64(value: bigint | number | string): Uint8Array {
  if (typeof value === "number" && value > Number.MAX_SAFE_INTEGER)
    throw new InvalidError(`${value} may have been rounded; give a number above 2^53 as a bigint`);
  const n = BigInt(value);
  if (n !== BigInt.asUintN(64, n)) throw new RangeError(`${value} does not fit in 64 unsigned bits`);
  scratchView.setBigUint64(0, n);
  return scratch.slice(0, 8);
}

export function u32(value: number): Uint8Array {
  if (value !== value >>> 0) throw new RangeError(`${value} does not fit in 32 unsigned bits`);
  return u64(value).subarray(4);
}

export const text = (value: string) => concatBytes(u32(utf8ToBytes(value).length), utf8ToBytes(value));

const prefixes: Record<string, Uint8Array> = {};
const prefixOf = (kind: string) => (prefixes[kind] ??= utf8ToBytes(`quillway/${kind}/v1`));

/** Prefixes bytes with their kind, so that one kind of thing can never pass for another. */
export const tagged = (kind: string, ...parts: Uint8Array[]) => concatBytes(prefixOf(kind), ...parts);
export const hashOf = (kind: string, ...parts: Uint8Array[]): Uint8Array => hashParts(prefixOf(kind), ...parts);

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
  /** A u64 that a stranger may choose freely. It is a bigint only where a number would be rounded. */
  exact(): number | bigint {
    const value = this.u64();
    return value > Number.MAX_SAFE_INTEGER ? value : Number(value);
  }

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
