import { demand, InvalidError, type Reader } from "./codec.js";
import { toAddress } from "./keys.js";
import { currencyOf, MAX_CURRENCIES } from "./policy.js";

const MAX_CODE_BYTES = 12;

type Prices = Pick<Currency, "minFee" | "reserve">;

/** One of a network's currencies. A client makes one only from settings that a header's hash has proven. */
export class Currency {
  /** Its place in the settings, which its addresses hold. */
  readonly number: number;
  /** Such as USD. It is empty while the settings list no currency. */
  readonly code: string = "";
  /** Amounts count the smallest unit: with 2 decimals, 1250n is 12.50. */
  readonly decimals: number = 0;
  readonly minFee: bigint = 0n;
  /** What a new account must receive, and a sender keep. */
  readonly reserve: bigint = 0n;
  /** All there is, issued or not. It is 0 while the settings list no currency. */
  readonly supply: bigint = 0n;
  /** The account that holds what is not issued, and gets each rise of the supply. */
  readonly issuer?: string;
  /** The account that may freeze and unfreeze others. */
  readonly freezer?: string;
  /** The account whose policy signs seizures. It is the issuer's, unless the settings name another. */
  readonly seizer?: string;
  /** A new account is born frozen, until it is admitted. */
  readonly closed: boolean = false;
  /** If there are any, these accounts alone can open an account or a pocket, or send a change of keys. */
  readonly openers: readonly string[] = [];

  constructor(number: number, fields: Partial<Currency> = {}) {
    Object.assign(this, fields);
    this.number = number;
  }

  /** Writes an amount for people, such as "12.50 USD". `parse` reads it back. */
  format(amount: bigint): string {
    const digits = String(amount < 0n ? -amount : amount).padStart(this.decimals + 1, "0");
    const [whole, fraction] = [
      digits.slice(0, digits.length - this.decimals),
      digits.slice(digits.length - this.decimals),
    ];
    return `${amount < 0n ? "-" : ""}${whole}${fraction && "."}${fraction} ${this.code}`.trim();
  }

  /**
   * Reads an amount in whole units, and returns it in the smallest: "12.50", "12.5" and "12.50 USD" are 1250n, and
   * "12 USD" is 1200n. It never rounds, and refuses what is ambiguous. In a currency with decimals, "1200" might count
   * dollars or cents. And "1.200" might be over a thousand, unless the currency is written with three decimals.
   */
  parse(text: string): bigint {
    const [number, quoted] = [this.#withoutCode(text.trim()), JSON.stringify(text.slice(0, 40))];
    const [, whole, fraction = ""] = /^(\d{1,40})(?:\.(\d+))?$/.exec(number) ?? [];
    demand(
      whole && fraction.length <= this.decimals,
      `${quoted} is not an amount with at most ${this.decimals} decimals; write one such as "${this.format(1250n)}", with no separator for thousands`,
    );
    const amount = BigInt(whole + fraction.padEnd(this.decimals, "0"));
    const ambiguous = (advice: string) => new InvalidError(`${quoted} could be read in two ways: write ${advice}`);
    if (!fraction && amount > 0n && this.decimals > 0 && number === text.trim())
      throw ambiguous(
        `"${whole} ${this.code}" for so many whole units, or "${this.format(BigInt(whole))}" for so many of the smallest`,
      );
    demand(amount < 2n ** 63n, `${quoted} is more than any currency's whole supply`);
    if (fraction.length === 3 && this.decimals > 3 && /^[1-9]\d{0,2}$/.test(whole))
      throw ambiguous(`"${this.format(amount)}"`);
    return amount;
  }

  /** A code may end in a digit, so one that comes first needs a space. */
  #withoutCode(text: string): string {
    const [{ code }, size] = [this, this.code.length];
    if (size > 0 && text.slice(-size).toUpperCase() === code) return text.slice(0, -size).trim();
    return size > 0 && text.slice(0, size + 1).toUpperCase() === `${code} ` ? text.slice(size).trim() : text;
  }
}

/** Reads the list as the settings hold it, which is without the prices of currency 0. */
export function readCurrencies(r: Reader): Partial<Currency>[] {
  const role = (key = r.hash()) => (key.some(Boolean) ? toAddress(key) : undefined);
  return r.list(MAX_CURRENCIES, () => {
    const [code, decimals] = [new TextDecoder().decode(r.bytes(MAX_CODE_BYTES)), r.u8()];
    const [minFee, reserve, supply, issuer, freezer] = [r.u64(), r.u64(), r.u64(), role(), role()];
    return { code, decimals, minFee, reserve, supply, issuer, freezer, seizer: role() ?? issuer, closed: r.u8() === 1 };
  });
}

/** There is always a currency 0, which has the settings' own prices. */
export const currenciesOf = (
  [first, ...others]: Partial<Currency>[],
  { minFee, reserve }: Prices,
  allOpeners: Uint8Array[] = [],
) =>
  [{ ...first, minFee, reserve }, ...others].map((fields, number) => {
    const openers = allOpeners.filter((key) => currencyOf(key) === number).map((key) => toAddress(key));
    return new Currency(number, { ...fields, openers });
  });
