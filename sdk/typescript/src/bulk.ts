// The bytes of a bulk transfer, which puts many payments under one signature. Its block has each row as a transfer of its own.

import { sha256 } from "@noble/hashes/sha2.js";

import { concat, demand, equal, fromHex, Reader, toHex, u32, u64 } from "./codec.js";
import { NO_REF, REF_BYTES } from "./ref.js";

export const MAX_BULK_ROWS = 1024;
export const MAX_MEMO_BYTES = 64;
/** A bulk transfer and each of its rows name the chain by the start of its id. */
export const NETWORK_BYTES = 8;
export const SALT_BYTES = 16;
/** The part of the extension that is signed. */
export const HEAD_BYTES = NETWORK_BYTES + SALT_BYTES + 2 + 4 + 32;
/** That of a row with a ref, besides its memo. */
export const LISTED_ROW_BYTES = 32 + 8 + 1 + REF_BYTES;
export const MAX_LISTING_BYTES =
  HEAD_BYTES + MAX_BULK_ROWS * (LISTED_ROW_BYTES + MAX_MEMO_BYTES) + 8 + MAX_BULK_ROWS / 8;
const HAS_REF = 0x80;
/** Added to the count of rows in each part of a payout. */
export const PART = 0x8000;

/** One payment, as its bulk transfer lists it. */
export interface ListedRow {
  toKey: Uint8Array;
  amount: bigint;
  memo: Uint8Array;
  ref?: string;
}

export const u16 = (value: number) => Uint8Array.of(value >> 8, value);

function readRow(r: Reader): ListedRow {
  const [toKey, amount, length] = [r.hash(), r.u64(), r.u8()];
  demand((length & ~HAS_REF) <= MAX_MEMO_BYTES, `a memo has at most ${MAX_MEMO_BYTES} bytes`);
  const [memo, ref] = [r.take(length & ~HAS_REF), length & HAS_REF ? toHex(r.take(REF_BYTES)) : undefined];
  demand(ref !== NO_REF, "a ref is never all zeros");
  return { toKey, amount, memo, ref };
}

/** What a bulk transfer adds to a body. */
export class Listing {
  readonly rows: ListedRow[];
  /** The number of its first row among the sender's transfers. It is 0 until a block has it. */
  readonly number: number;
  /** Where it begins and ends in its transfer. */
  readonly start: number;
  readonly end: number;
  readonly salt: Uint8Array;
  /** Of its rows. */
  readonly hash: string;
  /** Whether it leads a payout, with a `since` of 0, or else follows one's lead. */
  readonly isPart: boolean;
  readonly #paid: Uint8Array;

  constructor(r: Reader) {
    this.start = r.offset;
    this.salt = r.take(NETWORK_BYTES + SALT_BYTES).subarray(NETWORK_BYTES);
    const [marked, size, hash] = [(r.u8() << 8) | r.u8(), r.u32(), r.hash()];
    const count = marked % PART;
    [this.isPart, this.hash] = [marked >= PART, toHex(hash)];
    demand(count > 0 && count <= MAX_BULK_ROWS, `a bulk transfer has 1 to ${MAX_BULK_ROWS} rows`);
    const listed = r.take(size);
    demand(equal(sha256(listed), hash), "the rows are not those that were signed");
    this.rows = Reader.whole(listed, (r) => Array.from({ length: count }, () => readRow(r)));
    [this.number, this.#paid, this.end] = [r.count(), r.take(Math.ceil(count / 8)), r.offset];
    demand(
      this.#paid.at(-1)! >> (count % 8 || 8) === 0,
      "the outcome names a row that the bulk transfer does not have",
    );
  }

  /** Whether a block has paid a row. */
  isPaid(row: number): boolean {
    return ((this.#paid[row >> 3]! >> (row % 8)) & 1) === 1;
  }

  static bytesOf(
    chainId: string,
    rows: ListedRow[],
    salt: Uint8Array = crypto.getRandomValues(new Uint8Array(SALT_BYTES)),
  ): Uint8Array {
    const listed = concat(
      ...rows.map(({ toKey, amount, memo, ref }) =>
        concat(toKey, u64(amount), Uint8Array.of(memo.length | (ref ? HAS_REF : 0)), memo, fromHex(ref ?? "")),
      ),
    );
    const [network, outcome] = [fromHex(chainId).subarray(0, NETWORK_BYTES), 8 + Math.ceil(rows.length / 8)];
    return concat(network, salt, u16(rows.length), u32(listed.length), sha256(listed), listed, new Uint8Array(outcome));
  }
}

/** Leaves out the rows and the outcome of a bulk transfer whose extension begins at an offset. */
export function withoutRows(unsigned: Uint8Array, start: number): Uint8Array {
  const view = new DataView(unsigned.buffer, unsigned.byteOffset + start + NETWORK_BYTES + SALT_BYTES);
  const end = start + HEAD_BYTES + view.getUint32(2) + 8 + Math.ceil((view.getUint16(0) % PART) / 8);
  return concat(unsigned.subarray(0, start + HEAD_BYTES), unsigned.subarray(end));
}
