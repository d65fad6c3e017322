// When a transfer ends: at a height, at a block's date, or at whichever comes first.

/** In the year 10889. */
export const MAX_DEADLINE_MS = 2 ** 48 - 1;
/** Keeps blocks that come a little early, as after a hand-off, from ending a transfer before its deadline. */
const HURRY_ALLOWANCE_MS = 1000;

/** The last height and the last date of a block that may have a transfer. Either is 0 for none. */
export interface Expiry {
  validUntil: number | bigint;
  deadlineMs: number;
}

export const NEVER: Expiry = { validUntil: 0, deadlineMs: 0 };

/** A block's height and date. */
export interface Moment {
  height: number;
  timeMs: number;
}

/** Whether no block after this one may have the transfer. Each block has a later date than its parent. */
export const endsBy = ({ validUntil, deadlineMs }: Expiry, { height, timeMs }: Moment): boolean =>
  (validUntil > 0 && validUntil <= height) || (deadlineMs > 0 && deadlineMs <= timeMs);

/**
 * The expiry of a payment that has a span of time from now, given a recent block. Sign both parts. The deadline counts
 * from the block's date if that is ahead, or fast dates would end every short payment at once. While such dates stand
 * still the height ends the payment, and in an outage the deadline does.
 */
export function expiryAfter(recent: Moment, intervalMs: number, nowMs: number, spanMs: number) {
  const deadlineMs = Math.min(Math.floor(Math.max(nowMs, recent.timeMs) + Math.max(spanMs, 1)), MAX_DEADLINE_MS);
  const lastsMs = Math.max(deadlineMs - recent.timeMs, 0) + HURRY_ALLOWANCE_MS;
  return { validUntil: recent.height + Math.ceil(lastsMs / intervalMs), deadlineMs };
}
