// The memos of a refund, and of its close. docs/reference/formats.md has their bytes. A close says which refund it rejects,
// since the next number would otherwise pay that one after all.

import { equal, toHex, utf8 } from "./codec.js";
import type { Transfer } from "./transfer.js";

export const MARK = utf8("refund:");
export const NAME_BYTES = 16;

const NAMED_CLOSE = /^(cancelled|expired|nonce_used|insufficient_funds|refused):(.{32})$/s;

/** Two hashes are text less than once in 10^16. */
function isText(bytes: Uint8Array): boolean {
  try {
    return !/\p{Cc}/u.test(new TextDecoder("utf-8", { fatal: true }).decode(bytes));
  } catch {
    return false;
  }
}

/** The payment that a memo says it refunds. Anyone can write a memo, so check that the money is from that payment's receiver. */
export const refundedId = (memo: Uint8Array): string | undefined =>
  memo.length === MARK.length + 32 + NAME_BYTES && equal(memo.subarray(0, MARK.length), MARK) && !isText(memo)
    ? toHex(memo.subarray(MARK.length, -NAME_BYTES))
    : undefined;

/** The hash of a refund's name, as a close has it. */
export const refundNameIn = (memo?: Uint8Array | string): string | undefined =>
  memo && typeof memo !== "string" && refundedId(memo) ? toHex(memo.subarray(-NAME_BYTES)) : undefined;

/** The reason in a close's memo, and the refund that it names, if it names one. */
export function splitClose(t: Transfer): { reason: string; refund?: string } {
  const memo = t.isClose ? String.fromCharCode(...t.memo) : "";
  const [, reason = memo, refund] = NAMED_CLOSE.exec(memo) ?? [];
  return { reason, refund };
}

/** The memo of a close for a reason, which names a refund if there is one. */
export function joinClose(reason: string, refund?: string): Uint8Array {
  const named = `${reason}:${refund}`;
  return Uint8Array.from(refund && NAMED_CLOSE.test(named) ? named : reason, (byte) => byte.charCodeAt(0));
}

/** Whether a transfer is the close of another refund than the one with this memo, and so has only taken its number. */
export function closesAnother(t: Transfer | undefined, memo?: Uint8Array | string): boolean {
  const [closed, own] = [t && splitClose(t).refund, refundNameIn(memo)];
  return !!closed && !!own && closed !== own;
}
