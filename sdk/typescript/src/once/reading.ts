// From which date a deadline counts.

/** Bounds how much longer a fast clock can make a payment last, while nothing shows that it is fast. */
const MOST_LEAD_MS = 86_400_000;

/** Two opinions of the date at one moment, in Unix milliseconds. */
export interface Reading {
  /** A proven block's date, and the time since that proof came. The chain's date is no earlier. */
  chainMs: number;
  deviceMs: number;
  /** `chainMs` rests on a block that was shown to be the newest. */
  isSure: boolean;
  /** How old the newest block may be while all is well. */
  slackMs: number;
}

/**
 * The device's clock may only make up for the age of the block. If it is further ahead than that explains, a payment would
 * outlast the time that it was given.
 */
export function dateOf({ chainMs, deviceMs, isSure, slackMs }: Reading): number {
  const lead = Math.max(deviceMs - chainMs, 0);
  return isSure && lead > slackMs ? chainMs : chainMs + Math.min(lead, MOST_LEAD_MS);
}

/**
 * Whether a newly proven block's date should replace `chainMs`. Dates that have run ahead stand still, so the newest block's
 * may take it back. But once the two clocks agree, an old date shows only that the chain has stalled.
 */
export function yieldsTo({ chainMs, deviceMs, slackMs }: Reading, dateMs: number, isNewest: boolean): boolean {
  const lead = deviceMs - chainMs;
  return dateMs > chainMs || (isNewest && (lead < 0 || lead > slackMs));
}
