// What a payer must know of the accounts that it pays: whether they are open, and whether they are frozen.

import { InvalidError } from "./codec.js";
import type { Currency } from "./currency.js";
import { parseAddress, toAddress } from "./keys.js";
import { currencyOf, isNetworkAccount, isPocket } from "./policy.js";
import { checkApprovals } from "./presentkeys.js";
import type { Prover } from "./prover.js";
import { BelowReserveError, NotOpenedError, openingAmount, ReceiverFrozenError, setsFreeze } from "./terms.js";
import { mayHaveRef, needsAmount, type Terms, type Transfer } from "./transfer.js";

/** Bounds the accounts that are remembered to be open. */
const MAX_OPEN_RECEIVERS = 1024;
/** Each read may wait for a round trip to the signers, which reads that overlap share. */
export const READS_AT_ONCE = 64;

/** In a closed currency, an account that is not open yet is frozen. */
interface Receiver {
  open: boolean;
  frozen: boolean;
}

export class Receivers {
  readonly #prover: Prover;
  readonly #payer: string;
  /** No account is ever closed. Whether one is frozen is asked every time. */
  readonly #open = new Set<string>();

  constructor(prover: Prover, payer: string) {
    this.#prover = prover;
    this.#payer = payer;
  }

  /**
   * Refuses a payment to a frozen account, and one that would open an account below the reserve, since that would hold up
   * every later nonce. It returns the payments, with the amounts that freezes need in order to open their accounts.
   */
  async check<T extends Terms>(payments: T[], isNew: (i: number) => boolean, currency: Currency, signal: AbortSignal) {
    const [seen, checked] = [new Set<string>(), [...payments]];
    for (const { pocket } of payments) this.#prover.gateways.passes?.knowPocket(pocket);
    const small = [...payments.entries()].filter(
      ([i, p]) =>
        isNew(i) && !seen.has(p.to) && seen.add(p.to) && !this.opensAnyone(p, currency) && !this.#open.has(p.to),
    );
    const spenders = payments
      .filter(
        (p, i) => currency.freezer && isNew(i) && !p.evenIfFrozen && !setsFreeze(p) && (!p.approval || p.amount > 0n),
      )
      .map((p) => (p.kind === "hold" && p.pocket ? p.pocket.payee : p.to))
      .filter((spender) => spender !== this.#payer);
    const payees = payments
      .flatMap((p, i) => (isNew(i) && p.kind === "hold" && p.pocket ? [p.pocket.payee] : []))
      .filter((payee) => mustBeOpenForTake(payee, currency) && !this.#open.has(payee));
    const wanted = [...new Set([...spenders, ...payees, ...small.map(([, p]) => p.to)])];
    const found = new Map<string, Receiver>();
    const mustBeFree = new Set(spenders);
    for (let i = 0; i < wanted.length; i += READS_AT_ONCE)
      await Promise.all(
        wanted
          .slice(i, i + READS_AT_ONCE)
          .map(async (to) =>
            found.set(to, await this.#read(to, mustBeFree.has(to), currency, AbortSignal.any([signal]))),
          ),
      );
    const frozen = spenders.find((spender) => found.get(spender)!.frozen);
    if (frozen) throw new ReceiverFrozenError(`${frozen} is frozen or not admitted, and could not spend the money`);
    const unopened = payees.find((payee) => !found.get(payee)!.open && !payments.some(({ to }) => to === payee));
    if (unopened)
      throw new NotOpenedError(
        `no gateway that answered knows the payee ${unopened}, so no take could pay it; have an opener admit it first`,
      );
    await checkApprovals(
      this.#prover,
      payments.filter((_, i) => isNew(i)),
      signal,
    );
    for (const [i, p] of small) {
      if (found.get(p.to)!.open) continue;
      const amount = this.#openingAmount(p, currency);
      if (amount instanceof Error) throw amount;
      checked[i] = { ...p, amount };
    }
    return checked;
  }

  /** Whether a payment goes as it is, whether or not its receiver exists. */
  opensAnyone(p: Terms, currency: Currency): boolean {
    const isUsual = currency.openers.length === 0 && p.amount >= openingAmount(currency);
    return isUsual || this.#openingAmount(p, currency) === p.amount;
  }

  /** The amount with which a payment would open its receiver, if that did not exist, or why it could not. */
  #openingAmount({ kind, to, amount }: Terms, currency: Currency): bigint | Error {
    const { openers, issuer, freezer, reserve, code } = currency;
    const [hasOpeners, address] = [openers.length > 0, toAddress(parseAddress(to))];
    const least = hasOpeners ? reserve : openingAmount(currency);
    if (
      hasOpeners &&
      !(openers.includes(this.#payer) && mayHaveRef(kind)) &&
      ![...openers, issuer, freezer].includes(address)
    )
      return new NotOpenedError(
        `no gateway that answered knows ${to}, and in ${code} only an opener can open an account or a pocket`,
      );
    if (kind === "hold" || (hasOpeners && isPocket(to))) return amount;
    if (isPocket(to))
      return new InvalidError(`no gateway that answered knows the pocket ${to}, and only a hold can open it`);
    if (amount >= least) return amount;
    if (!needsAmount(kind)) return least;
    return new BelowReserveError(
      `no gateway that answered knows ${to}, and a first payment must be at least ${currency.format(least)}`,
    );
  }

  /** The nonces of those of a sender's transfers, given in order, that their receivers cannot take. */
  async unpayableAmong(byNonce: Transfer[], currency: Currency, hasCurrencies: boolean, signal: AbortSignal) {
    const [unpayable, small, opened] = [[] as number[], [] as Transfer[], new Set<string>()];
    for (const t of byNonce) {
      if (hasCurrencies && t.kind === "pay" && (currencyOf(t.toKey) !== currencyOf(t.fromKey) || isPocket(t.to)))
        unpayable.push(t.nonce);
      else if (t.amount >= currency.reserve || t.kind === "hold") opened.add(t.to);
      else if (!opened.has(t.to)) small.push(t);
    }
    while (small.length > 0)
      await Promise.all(
        small.splice(-READS_AT_ONCE).map(async ({ to, nonce }) => {
          if (!(await this.#read(to, false, currency, signal)).open) unpayable.push(nonce);
        }),
      );
    return unpayable;
  }

  /** Learns whether an account is open, if the currency has a reserve. Returns whether it could not spend a payment. */
  async prepare(to: string, currency: Currency, signal: AbortSignal): Promise<boolean> {
    if (!currency.freezer && ((currency.reserve === 0n && currency.openers.length === 0) || this.#open.has(to)))
      return false;
    return (await this.#read(to, true, currency, signal)).frozen;
  }

  /**
   * Where nobody can freeze, a gateway's word will do, since a lie costs a payer only time. But money that is paid to a
   * frozen account can be seized, so only a recent proof shows it free. A freeze must not wait for one.
   */
  async #read(to: string, mustBeFree: boolean, currency: Currency, signal: AbortSignal): Promise<Receiver> {
    const { open, frozen } = await this.#ask(to, mustBeFree, currency, signal);
    if (this.#open.size === MAX_OPEN_RECEIVERS) this.#open.clear();
    if (open) this.#open.add(to);
    return { open, frozen: frozen || (!open && isBornFrozen(parseAddress(to), currency)) };
  }

  /** A private network gives a payer no proof, which would show the balance. */
  async #ask(to: string, mustBeFree: boolean, currency: Currency, signal: AbortSignal): Promise<Receiver> {
    const prover = this.#prover;
    if (prover.gateways.passes) {
      const said = await prover.payable(to, this.#payer, !mustBeFree || !currency.freezer, signal);
      if (said.frozen && mustBeFree)
        await prover.checkAllSayFrozen(to, this.#payer, isBornFrozen(parseAddress(to), currency), signal);
      return said;
    }
    if (!currency.freezer) return { open: await prover.isOpen(to, signal), frozen: false };
    const proven = await (mustBeFree
      ? prover.recentAccountIfKnown(to, signal)
      : prover.accountIfKnown(to, signal, true));
    return {
      open: proven !== undefined && (proven.balance > 0n || proven.nonce > 0 || proven.opened),
      frozen: proven?.frozen === true,
    };
  }
}

const mustBeOpenForTake = (payee: string, { openers, issuer, freezer }: Currency) =>
  openers.length > 0 && ![...openers, issuer, freezer].includes(payee);

const isBornFrozen = (key: Uint8Array, { closed, issuer, freezer }: Currency) =>
  closed && ![issuer, freezer].includes(toAddress(key)) && !isNetworkAccount(key) && !isPocket(key);
