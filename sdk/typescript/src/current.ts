// An old proof is still true, and nothing in it says that later blocks exist. So a proof of the present is also held to
// the blocks that the client knows of, and to the client's clock. If that finds a block too old, the signers are asked:
// see present.ts.

import { OutdatedError, OvertakenError } from "./errors.js";
import type { Header } from "./proofs.js";

export interface Bounds {
  /** The highest block that the client had been shown when the call began. */
  floor: number;
  /** The highest block that a survey has found. */
  surveyed: number;
  maxAgeMs: number;
}

/** Takes the age that a checked header had when it was asked for, since a long proof may take minutes on a slow link. */
export function checkCurrent({ height }: Header, ageMs: number, { floor, surveyed, maxAgeMs }: Bounds): number {
  if (height < floor) throw new OutdatedError(`it is from block ${height}, and block ${floor} has been seen`);
  if (height < surveyed) throw new OvertakenError(`another gateway has a later block than ${height}`);
  if (ageMs > maxAgeMs)
    throw new OutdatedError(
      `block ${height} is dated ${Math.round(ageMs / 1000)} s ago, and no quorum has said that it is the newest, so the chain has stopped or the gateway lies`,
    );
  return Math.max(ageMs, 0);
}
