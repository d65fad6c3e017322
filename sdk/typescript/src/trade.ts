// An exchange on its way round its parties.

import { concat, demand, equal, InvalidError } from "./codec.js";
import { onlyFields, parseJson } from "./fields.js";
import type { Genesis } from "./genesis.js";
import { parseAddress, type Signer } from "./keys.js";
import { AS_LEG, Order, type OrderFile } from "./order.js";
import type { Pocket } from "./pocket.js";
import type { Settings } from "./settings.js";
import { type Body, bodyOf, checkBody, checkPair, legHash, type Transfer, type Unsigned } from "./transfer.js";

/** What the parties pass round as JSON. The Go client and the command line use the same file. */
export interface TradeFile {
  legs: OrderFile[];
}

type LegBody = Body & { pocket: Pocket };

/**
 * An exchange that is collecting its signatures, as an `Order` is for one transfer. It always has both legs, so that nobody
 * is asked to sign one without seeing the other.
 */
export class Trade {
  readonly #legs: [Order, Order];

  private constructor(first: Order, second: Order) {
    checkPair(first, second);
    demand(
      first.chainId === second.chainId && equal(concat(...first.signedBy), concat(...second.signedBy)),
      "both legs must be for one network, and signed by the same keys",
    );
    this.#legs = [first, second];
  }

  /** Makes an exchange with nonces of the caller's choosing. `Client.trade` fills in the nonces, the fees and the expiry. */
  static create(chainId: string, first: LegBody, second: LegBody): Trade {
    for (const terms of [first, second]) checkBody(terms);
    const leg = (place: number, terms: LegBody, partner?: Order) => {
      const link = concat(Uint8Array.of(place), partner ? legHash(partner) : new Uint8Array(32));
      const body = bodyOf(parseAddress(terms.pocket.address), { ...terms, kind: "exchange" }, link);
      return Order.ofUnsigned(chainId, concat(body, terms.pocket.takers.bytes), AS_LEG);
    };
    return new Trade(leg(0, first, leg(1, second)), leg(1, second, leg(0, first)));
  }

  /** Reads an exchange's file, or what that parses to. */
  static parse(file: string | TradeFile): Trade {
    try {
      const fields = typeof file === "string" ? (parseJson(file) as TradeFile) : file;
      const { legs } = fields;
      demand(Array.isArray(legs) && legs.length === 2, 'it needs "legs", a list of two');
      onlyFields(fields, "an exchange's file", ["legs"]);
      return new Trade(Order.parse(legs[0]!, AS_LEG), Order.parse(legs[1]!, AS_LEG));
    } catch (cause) {
      throw new InvalidError(`this is not a valid exchange: ${cause}`, { cause });
    }
  }

  toJSON(): TradeFile {
    return { legs: this.#legs.map((leg) => leg.toJSON()) };
  }

  get chainId(): string {
    return this.#legs[0].chainId;
  }

  get legs(): readonly [Unsigned, Unsigned] {
    return this.#legs;
  }

  get signedBy(): Uint8Array[] {
    return this.#legs[0].signedBy;
  }

  /** How many more keys must sign. */
  get missing(): number {
    return this.#legs[0].missing;
  }

  /** Signs both legs, or neither. Call `Client.checkTrade`, and show `describe` to the key's holder, first. */
  async sign(signer: Signer): Promise<this> {
    const signed = (leg: Order) => Order.ofUnsigned(leg.chainId, leg.unsigned, AS_LEG).sign(signer);
    return this.merge(new Trade(await signed(this.#legs[0]), await signed(this.#legs[1])));
  }

  /** Adds the signatures of copies that were signed side by side. */
  merge(...copies: Trade[]): this {
    for (const copy of copies) this.#legs.forEach((leg, i) => leg.merge(copy.#legs[i]!));
    return this;
  }

  /** The two legs to submit, in a call of their own, once enough keys have signed. */
  transfers(): [Transfer, Transfer] {
    return [this.#legs[0].transfer(), this.#legs[1].transfer()];
  }

  /** `Order.describe`, for both legs. */
  describe(genesis: Genesis, settings?: Settings): string {
    const legs = this.#legs.map((leg) => leg.describe(genesis, settings));
    return ["Both of these happen, or neither.", ...legs].join("\n\n");
  }
}
