import { demand, type Reader } from "./codec.js";
import { toAddress } from "./keys.js";

const MAX_CODE_BYTES = 12;

/** One of a network's currencies. A client makes one only from settings that a header's hash has proven. */
export class Currency {
  /** Its place in the settings, which its addresses hold. */
  readonly number: number;
  /** Such as USD. */
  readonly code: string;
  /** Amounts count the smallest unit: with 2 decimals, 1250n is 12.50. */
  readonly decimals: number;
  readonly minFee: bigint;
  /** What a new account must receive, and a sender keep. */
  readonly reserve: bigint;
  /** All there is, issued or not. */
  readonly supply: bigint;
  /** The account that holds what is not issued. Its policy may seize from frozen accounts. */
  readonly issuer?: string;
  /** The account that may freeze and unfreeze others. */
  readonly freezer?: string;

  constructor(r: Reader, number: number) {
    this.number = number;
    this.code = new TextDecoder().decode(r.bytes(MAX_CODE_BYTES));
    this.decimals = r.u8();
    [this.minFee, this.reserve, this.supply] = [r.u64(), r.u64(), r.u64()];
    [this.issuer, this.freezer] = [0, 1].map(() => r.optional(() => toAddress(r.hash())));
  }

  /** Writes an amount for people: "12.50 USD". */
  format(amount: bigint): string {
    const digits = String(amount < 0n ? -amount : amount).padStart(this.decimals + 1, "0");
    const point = digits.length - this.decimals;
    return `${amount < 0n ? "-" : ""}${digits.slice(0, point)}${this.decimals ? "." : ""}${digits.slice(point)} ${this.code}`;
  }

  /** Reads an amount as a person writes it: "12.5" or "12.50 USD", and "12" as twelve dollars. It never rounds. */
  parse(text: string): bigint {
    const bare = text.trim().endsWith(this.code) ? text.trim().slice(0, -this.code.length) : text;
    const [, whole, fraction = ""] = /^(\d+)(?:\.(\d+))?$/.exec(bare.trim()) ?? [];
    demand(whole, `"${text.slice(0, 40)}" is not an amount such as ${this.format(1250n)}`);
    demand(fraction.length <= this.decimals, `${this.code} has ${this.decimals} decimals, and "${text}" has more`);
    const amount = BigInt(whole + fraction.padEnd(this.decimals, "0"));
    demand(amount === BigInt.asUintN(64, amount), `"${text.slice(0, 40)}" is more than any currency's supply`);
    return amount;
  }
}
