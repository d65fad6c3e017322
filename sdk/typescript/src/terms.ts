// What the network would refuse, found before anything is signed. A transfer that is signed and refused goes through
// whenever its obstacle does.

import type { Currency } from "./currency.js";
import { type Expiry, expiryAfter, NEVER } from "./expiry.js";
import type { Genesis } from "./genesis.js";
import { parseAddress } from "./keys.js";
import type { Policy } from "./policy.js";
import { hasRefs } from "./ref.js";
import { type Approval, isBehind, recordsOf } from "./rekey.js";
import type { Settings } from "./settings.js";
import { isByFreezer, mayHaveRef, type TransferKind } from "./transfer.js";
import type { Account } from "./verifier.js";

const DAY_MS = 86_400_000;
/** More is surely a date in Unix milliseconds. */
const MAX_EXPIRES_MS = 3650 * DAY_MS;

export class InsufficientFundsError extends Error {
  override name = "InsufficientFundsError";
}

/**
 * The proven balance covers the payment, but not together with the wallet's undecided payments, and those may never be
 * paid. Order it again once they are decided.
 */
export class FundsInUseError extends InsufficientFundsError {}

export class FeeAboveLimitError extends Error {
  override name = "FeeAboveLimitError";
}

/** The first payment to an account does not cover the reserve. */
export class BelowReserveError extends Error {
  override name = "BelowReserveError";
}

/** The account is frozen, or has yet to be admitted to a closed currency, so its owner cannot send. */
export class FrozenError extends Error {
  override name = "FrozenError";
}

/** A receiver, or a hold's payee, is frozen or not admitted, and could not spend the money. See `evenIfFrozen`. */
export class ReceiverFrozenError extends Error {
  override name = "ReceiverFrozenError";
}

/** Only the freezer may freeze and unfreeze, and only the seizer may seize, and then only from a frozen account. */
export class NotAllowedError extends Error {
  override name = "NotAllowedError";
}

/** Some keys are not an account's, or are no longer. */
export class WrongKeysError extends Error {
  override name = "WrongKeysError";
}

/** A receiver or a pocket does not exist, in a currency where only openers can add one. */
export class NotOpenedError extends Error {
  override name = "NotOpenedError";
}

/** The pocket is not open to its takers, is not yet due to go home, or has nothing to refund. */
export class PocketStateError extends Error {
  override name = "PocketStateError";
}

/** The least that the first transfer to an account must bring. */
export const openingAmount = ({ reserve }: Currency): bigint => (reserve > 0n ? reserve : 1n);

export const setsFreeze = ({ kind }: { kind?: TransferKind }) => isByFreezer(kind);

/** What decides a transfer's least fee. */
export interface Priced {
  kind?: TransferKind;
  /** Its pocket is not known to have had a hold. */
  isFirstHold?: boolean;
  approval?: Approval;
}

/** A hold also pays for its return, and a pocket's first for the pocket's two records. A rekey pays for its records too. */
export function leastFee({ kind, isFirstHold, approval }: Priced, { minFee, reserve }: Currency): bigint {
  if (kind === "hold") return 2n * (minFee + (isFirstHold ? reserve : 0n));
  return approval ? minFee + BigInt(recordsOf(approval.change)) * reserve : minFee;
}

/** An account as it was last proven, and the policy that would sign for it. */
export interface Standing {
  address: string;
  policy?: Policy;
  frozen?: boolean;
  rekeyed?: boolean;
  keys: { generation: number; areOurs: boolean };
  settings: Settings;
  currency: Currency;
}

/** Whether the policy, or else the plain key, signs for the account. */
export function isSpender({ address, policy, rekeyed, keys }: Standing): boolean {
  if (keys.generation > 0) return keys.areOurs;
  return !rekeyed && (!policy || isBehind(policy, parseAddress(address)));
}

/** A master may sign one thing: a rekey of its own account that it has approved. */
function checkKeys(approval: Approval | undefined, standing: Standing): void {
  const [{ address, policy, keys, settings, currency }, changed] = [standing, approval?.change.account];
  const isOwnApproval = () =>
    policy ? policy.hex === approval!.approver.hex : isBehind(approval!.approver, parseAddress(address));
  if (approval && !hasRefs(settings))
    throw new NotAllowedError("keys cannot change until the network has switched to rule version 4");
  if (!isSpender(standing) && !(changed === address && keys.generation > 0 && isOwnApproval()))
    throw new WrongKeysError(`those are not the present keys of ${address}`);
  if (approval && changed === currency.seizer)
    throw new NotAllowedError(
      `the policy of ${changed} signs seizures, so its keys can change only once the signers have named another seizer`,
    );
  if (approval && currency.openers.length > 0 && !currency.openers.includes(address))
    throw new NotAllowedError(`in ${currency.code} only an opener can send a change of keys, since that adds records`);
}

/** Checks that the signers may send a transfer of this kind from the account. */
export function checkControl({ kind = "pay", approval }: Priced, standing: Standing) {
  const { address, policy, frozen, settings, currency } = standing;
  if (mayHaveRef(kind)) checkKeys(approval, standing);
  if (policy && settings.ruleVersion === 1)
    throw new NotAllowedError("nobody can sign under a policy until the network has switched to rule version 2");
  if (kind === "hold" && settings.ruleVersion === 1)
    throw new NotAllowedError("nobody can hold until the network has switched to rule version 2");
  if (kind === "seize") {
    if (!policy || policy.address(currency) !== currency.seizer)
      throw new NotAllowedError("only the currency's seizer may seize, or its issuer if it has none");
    if (address === currency.issuer) throw new NotAllowedError("the issuer's account cannot be seized");
    if (!frozen) throw new NotAllowedError(`${address} is not frozen; have the freezer freeze it first`);
  } else if (
    isByFreezer(kind) &&
    address !== currency.freezer &&
    !(kind === "admit" && currency.openers.includes(address))
  ) {
    throw new NotAllowedError(`${address} is not the freezer of its currency; an opener could admit, and do no more`);
  } else if (frozen) {
    throw new FrozenError(`${address} cannot send until the freezer of ${currency.code} admits or releases it`);
  }
}

export const intervalOf = ({ pace }: Settings, { file }: Genesis) => pace?.intervalMs || file.block_interval_ms;

/** When a payment or an order is to end. With neither field it lasts as long as is usual. */
export interface Ending {
  /**
   * How many milliseconds it may take. Below rule version 4 this is turned into blocks, which an outage stretches.
   */
  expiresMs?: number;
  /** A date that cuts `expiresMs` short. */
  endsAtMs?: number;
  validUntil?: number | bigint;
}

export function checkEnding(
  { expiresMs, endsAtMs, validUntil }: Ending,
  Refusal: new (message: string) => Error,
): void {
  if (endsAtMs !== undefined && !(Number.isSafeInteger(endsAtMs) && endsAtMs > 0 && expiresMs !== undefined))
    throw new Refusal("endsAtMs is a date in Unix milliseconds, and needs expiresMs, which it cuts short");
  if (expiresMs === undefined) return;
  if (!(Number.isFinite(expiresMs) && expiresMs > 0 && expiresMs <= MAX_EXPIRES_MS))
    throw new Refusal("expiresMs is a number of milliseconds from now, above 0 and at most ten years, and not a date");
  if (validUntil !== undefined && !validUntil)
    throw new Refusal("with expiresMs it cannot also be valid for ever, as a validUntil of 0 says");
}

/** The time that an ending gives from a date, or 0 for none. */
export function spanOf({ expiresMs, endsAtMs, validUntil }: Ending, usualMs: number, nowMs = Date.now()): number {
  if (endsAtMs !== undefined) return Math.max(Math.min(expiresMs!, endsAtMs - nowMs), 1);
  return expiresMs ?? (validUntil === undefined ? usualMs : 0);
}

const earlierOf = (chosen: Ending["validUntil"], height: number) => (chosen && chosen < height ? chosen : height);

/** A recent block, the interval in force after it, and the chain's date when a transfer is ordered. */
export interface Start {
  header: Account["header"];
  intervalMs: number;
  nowMs: number;
}

/**
 * The last height for an ending, under rules that know no other end. It counts from where the chain can be by now, since the
 * proof may be old, and a transfer must not be born expired.
 */
export function lastHeightOf(ending: Ending, usualMs: number, { header, intervalMs, nowMs }: Start) {
  const spanMs = spanOf(ending, usualMs, nowMs);
  if (spanMs === 0) return ending.validUntil ?? 0;
  if (nowMs >= (ending.endsAtMs ?? Infinity)) return Math.max(header.height, 1); // which no new block has
  const [ageMs, roundingUp] = [Math.max(nowMs - header.timeMs, 0), ending.expiresMs ? intervalMs - 1 : 0];
  return earlierOf(ending.validUntil, header.height + Math.floor((ageMs + spanMs + roundingUp) / intervalMs));
}

/** The expiry for an ending, under rules with deadlines. */
export function expiryOf(ending: Ending, usualMs: number, { header, intervalMs, nowMs }: Start): Expiry {
  const spanMs = spanOf(ending, usualMs, nowMs);
  if (spanMs === 0) return { ...NEVER, validUntil: ending.validUntil ?? 0 };
  const { validUntil, deadlineMs } = expiryAfter(header, intervalMs, nowMs, spanMs);
  return {
    validUntil: earlierOf(ending.validUntil, validUntil),
    deadlineMs: Math.min(deadlineMs, ending.endsAtMs ?? Infinity),
  };
}

/** The payment would wait behind one whose fee has become too low, and may not be raised. */
export class BlockedError extends Error {
  override name = "BlockedError";
}

/** Time for co-signers to come back from a weekend. Until it ends, whoever holds enough signatures can send the order. */
export const ORDER_LIFE_MS = 3 * 86_400_000;
