// What a payer must know of the accounts that it pays: whether they are open, and whether they are frozen.

import { demand } from "./codec.js";
import type { Currency } from "./currency.js";
import { parseAddress, toAddress } from "./keys.js";
import { isNetworkAccount, isPocket } from "./policy.js";
import type { Prover } from "./prover.js";
import { BelowReserveError, openingAmount, setsFreeze } from "./terms.js";
import type { Terms } from "./transfer.js";

/** Bounds the accounts that are remembered to be open. */
const MAX_OPEN_RECEIVERS = 1024;
/** Each read may wait for a round trip to the signers, which reads that overlap share. */
export const READS_AT_ONCE = 64;
/** How long a proof that an account is not frozen spares another. */
const FREE_FOR_MS = 30_000;

export class Receivers {
  readonly #prover: Prover;
  /** Those that are open, and when each was last proven not frozen. */
  readonly #freeAt = new Map<string, number>();

  constructor(prover: Prover) {
    this.#prover = prover;
  }

  /**
   * Refuses a payment that would open an account below the reserve, since it would hold up every later nonce. It returns
   * the payments, with the amounts that freezes need in order to open their accounts.
   */
  async check<T extends Terms>(payments: T[], isNew: (i: number) => boolean, currency: Currency, signal: AbortSignal) {
    const [seen, opening, checked] = [new Set<string>(), openingAmount(currency), [...payments]];
    const doubtful = [...payments.entries()].filter(
      ([i, p]) =>
        isNew(i) &&
        p.kind !== "hold" &&
        !seen.has(p.to) &&
        seen.add(p.to) &&
        p.amount < (setsFreeze(p) ? opening : currency.reserve),
    );
    const check = async ([i, p]: [number, T]) => {
      if (this.#freeAt.has(p.to) || (await this.#read(p.to, currency, signal))) return;
      demand(!isPocket(p.to), `no gateway that answered knows the pocket ${p.to}, and only a hold can open it`);
      if (setsFreeze(p)) return void (checked[i] = { ...p, amount: opening });
      throw new BelowReserveError(
        `no gateway that answered knows ${p.to}, and a first payment must be at least ${currency.format(opening)}`,
      );
    };
    for (let i = 0; i < doubtful.length; i += READS_AT_ONCE)
      await Promise.all(doubtful.slice(i, i + READS_AT_ONCE).map(check));
    return checked;
  }

  /** Learns whether an account is open, if the currency has a reserve. Returns whether it could not spend a payment. */
  async prepare(to: string, currency: Currency, signal: AbortSignal): Promise<boolean> {
    const freeAt = this.#freeAt.get(to);
    const knowsFree = !currency.freezer || Math.abs(Date.now() - (freeAt ?? -Infinity)) < FREE_FOR_MS;
    if (knowsFree && (freeAt !== undefined || currency.reserve === 0n)) return false;
    return (await this.#read(to, currency, signal))?.frozen ?? isBornFrozen(parseAddress(to), currency);
  }

  /**
   * Returns nothing for an account that is not open. Where nobody can freeze, a gateway's word will do, since a lie costs a
   * payer only time. But a freezer has no time to lose, and a warning must be true.
   */
  async #read(to: string, currency: Currency, signal: AbortSignal): Promise<{ frozen: boolean } | undefined> {
    const proven = currency.freezer ? await this.#prover.accountIfKnown(to, signal, true) : undefined;
    const isOpen = currency.freezer
      ? proven && (proven.balance > 0n || proven.nonce > 0)
      : await this.#prover.isOpen(to, signal);
    if (!isOpen) return;
    if (this.#freeAt.size === MAX_OPEN_RECEIVERS) this.#freeAt.clear();
    this.#freeAt.set(to, proven?.frozen === false ? Date.now() : -Infinity);
    return { frozen: proven?.frozen ?? false };
  }
}

const isBornFrozen = (key: Uint8Array, { closed, issuer, freezer }: Currency) =>
  closed && ![issuer, freezer].includes(toAddress(key)) && !isNetworkAccount(key);
