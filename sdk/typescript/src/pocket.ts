// The terms of a pocket, which fix its address.

import { concat, demand, fromHex, hashOf, Reader, toHex } from "./codec.js";
import { onlyFields } from "./fields.js";
import { parseAddress, toAddress } from "./keys.js";
import { classOf, markedAddress, MAX_CURRENCIES, POCKET_CLASS, Policy } from "./policy.js";

const MAX_TAKERS = 3;
export const MAX_HOLD_SECONDS = 30 * 86_400;

/**
 * An account that its `home` lends to some `takers` until a deadline. Until then they can pay the `payee` or the home from
 * it, and nobody else. Afterwards all that is left goes back home.
 */
export class Pocket {
  readonly home: string;
  readonly payee: string;
  /** Tells apart pockets that are otherwise alike. */
  readonly number: number;
  readonly takers: Policy;
  readonly bytes: Uint8Array;
  readonly address: string;

  constructor(terms: { home: string; payee: string; takers: Policy; number?: number }) {
    onlyFields(terms, "a pocket", ["home", "payee", "takers", "number", "address", "bytes"]); // the last two follow from the rest
    const { home, payee, takers, number = 0 } = terms;
    const [homeKey, payeeKey] = [parseAddress(home), parseAddress(payee)];
    const currency = classOf(homeKey);
    demand(
      Math.max(currency, classOf(payeeKey)) < MAX_CURRENCIES,
      "a pocket's home and payee must be ordinary accounts",
    );
    demand(currency === classOf(payeeKey), "a pocket's home and payee must hold the same currency");
    demand(takers.keys.length <= MAX_TAKERS, `a pocket has at most ${MAX_TAKERS} takers`);
    demand(Number.isInteger(number) && number >= 0 && number <= 255, "a pocket's number is from 0 to 255");
    [this.home, this.payee, this.number, this.takers] = [toAddress(homeKey), toAddress(payeeKey), number, takers];
    this.bytes = concat(homeKey, payeeKey, Uint8Array.of(number), takers.bytes);
    this.address = toAddress(markedAddress(POCKET_CLASS + currency, hashOf("pocket", this.bytes)));
  }

  /** Reads the bytes of a pocket's terms, or their hex. */
  static parse(data: Uint8Array | string): Pocket {
    return Reader.whole(typeof data === "string" ? fromHex(data.trim()) : data, Pocket.read);
  }

  static read(r: Reader): Pocket {
    return new Pocket({
      home: toAddress(r.hash()),
      payee: toAddress(r.hash()),
      number: r.u8(),
      takers: Policy.read(r),
    });
  }

  get hex(): string {
    return toHex(this.bytes);
  }

  toJSON(): string {
    return this.hex;
  }
}
