// A transfer on its way round its co-signers.

import { concat, demand, equal, fromHex, InvalidError, Reader, toHex } from "./codec.js";
import { onlyFields, parseJson } from "./fields.js";
import type { Genesis } from "./genesis.js";
import { parseAddress, type Signer, toAddress, verifySignature } from "./keys.js";
import type { Policy } from "./policy.js";
import type { Settings } from "./settings.js";
import {
  type Body,
  bodyOf,
  checkBody,
  checkSecondVersion,
  exactNonce,
  messageOf,
  signatureOf,
  Transfer,
  Unsigned,
} from "./transfer.js";

/** What co-signers pass round as JSON. The Go client and the command line use the same file. */
export interface OrderFile {
  chain_id: string;
  unsigned: string;
  /** By the hex of each key. */
  signatures: Record<string, string>;
}

/** Lets a `Trade` make the orders for its legs. Nobody else may, or one leg could be signed with the other unseen. */
export const AS_LEG = Symbol("as a leg");

/**
 * A transfer with the signatures that it has so far. Each of those has been checked. Its fields are read
 * from the bytes that are signed, so whoever passed the file on cannot make it say one thing and do another.
 */
export class Order extends Unsigned {
  readonly chainId: string;
  /** Those that may sign. */
  readonly #keys: readonly Uint8Array[];
  readonly #needed: number;
  /** By the place of the key. */
  readonly #signatures: (Uint8Array | undefined)[] = [];

  private constructor(chainId: string, bytes: Uint8Array, r: Reader) {
    super(bytes, r);
    checkSecondVersion(this);
    demand(/^[0-9a-f]{64}$/.test(chainId), "a chain id has 64 hex digits");
    [this.#keys, this.#needed] = [this.policy?.keys ?? [this.fromKey], this.policy?.needed ?? 1];
    this.chainId = chainId;
  }

  /** Makes an order of a body and any policy. */
  static ofUnsigned(chainId: string, unsigned: Uint8Array, role?: unknown): Order {
    const order = Reader.whole(unsigned, (r) => new Order(chainId, unsigned, r));
    demand(
      !order.link || role === AS_LEG,
      "this is one leg of an exchange, which is signed only together with the other",
    );
    return order;
  }

  /**
   * Makes an order with a nonce of the caller's choosing, and with no policy for a plain key that is kept offline.
   * `Client.order` fills in the nonce, the fee and the expiry.
   */
  static create(chainId: string, from: string | Uint8Array, policy: Policy | undefined, terms: Body): Order {
    checkBody(terms);
    const sender = typeof from === "string" ? parseAddress(from) : from;
    return Order.ofUnsigned(chainId, concat(bodyOf(sender, terms), policy?.bytes ?? new Uint8Array()));
  }

  /** Reads an order's file, or what that parses to. */
  static parse(file: string | OrderFile, role?: unknown): Order {
    try {
      const fields = typeof file === "string" ? (parseJson(file) as OrderFile) : file;
      onlyFields(fields, "an order's file", ["chain_id", "unsigned", "signatures"]);
      const { chain_id, unsigned, signatures } = fields;
      const order = Order.ofUnsigned(chain_id, fromHex(unsigned), role);
      for (const [key, signature] of Object.entries(signatures ?? {})) order.#add(fromHex(key), fromHex(signature));
      return order;
    } catch (cause) {
      throw new InvalidError(`this is not a valid order: ${cause}`, { cause });
    }
  }

  toJSON(): OrderFile {
    const signatures = this.signedBy.map((key) => [toHex(key), toHex(this.#signatures[this.#placeOf(key)]!)]);
    return { chain_id: this.chainId, unsigned: toHex(this.unsigned), signatures: Object.fromEntries(signatures) };
  }

  #placeOf(key: Uint8Array): number {
    const place = this.#keys.findIndex((own) => equal(own, key));
    demand(place >= 0, `${toAddress(key)} is not one of the keys that may sign this order`);
    return place;
  }

  #add(key: Uint8Array, signature: Uint8Array): void {
    const place = this.#placeOf(key);
    demand(
      verifySignature(key, messageOf(this.chainId, this.unsigned), signature),
      `${toAddress(key)} did not sign this order`,
    );
    this.#signatures[place] = signature;
  }

  get signedBy(): Uint8Array[] {
    return this.#keys.filter((_, i) => this.#signatures[i]);
  }

  /** How many more keys must sign. */
  get missing(): number {
    return Math.max(this.#needed - this.signedBy.length, 0);
  }

  /** Adds a signature. It needs no network. Show `describe` to the key's holder first. */
  async sign(signer: Signer): Promise<this> {
    const place = this.#placeOf(signer.publicKey);
    this.#signatures[place] = await signatureOf(signer, messageOf(this.chainId, this.unsigned));
    return this;
  }

  /** Adds the signatures of copies that were signed side by side. */
  merge(...copies: Order[]): this {
    for (const copy of copies) {
      demand(copy.chainId === this.chainId && equal(copy.unsigned, this.unsigned), "these are two different orders");
      copy.#signatures.forEach((signature, place) => (this.#signatures[place] ??= signature));
    }
    return this;
  }

  /** The transfer to submit, once enough keys have signed. */
  transfer(): Transfer {
    demand(this.missing === 0, `the order needs ${this.missing} more of its keys to sign`);
    const places = this.signedBy.slice(0, this.#needed).map((key) => this.#placeOf(key));
    const who = this.policy ? [places.reduce((bits, place) => bits | (1 << place), 0)] : [];
    return Transfer.parse(
      concat(this.unsigned, Uint8Array.from(who), ...places.map((place) => this.#signatures[place]!)),
    );
  }

  /**
   * Says in words what signing would do. It refuses an order for another chain, where the same numbers could be
   * other money. For a currency that was listed after the genesis, also give it `Client.settings`.
   */
  describe(genesis: Genesis, settings: Settings = genesis.settings): string {
    demand(this.chainId === genesis.chainId, `the order is for chain ${this.chainId}, and not for ${genesis.chainId}`);
    const currency = settings.currencies[this.currency];
    demand(
      currency,
      `these settings do not list currency ${this.currency}; give the present ones, from Client.settings`,
    );
    const [{ from, to, pocket }, amount] = [this, currency.format(this.amount)];
    const taken = this.isRefund
      ? `Refund ${amount} from the pocket ${from} to its own home, ${to}. Its payee gets nothing.`
      : `Pay ${amount} from the pocket ${from} to its payee, ${to}.`;
    const what = {
      pay: this.isClose
        ? `Close the ref ${this.ref} of ${from}, so that it is never paid.`
        : `Pay ${amount} from ${from} to ${to}.`,
      freeze: `Freeze ${to}, and pay it ${amount} from ${from}.`,
      unfreeze: `Unfreeze ${to}, and pay it ${amount} from ${from}.`,
      admit: `Admit ${to}, and pay it ${amount} from ${from}.`,
      seize: `Seize ${amount} from ${from}, and pay it to ${to}.`,
      hold: `Hold ${amount} from ${from} in the pocket ${to}, for ${this.holdSeconds} seconds.`,
      take: taken,
      return: taken,
      exchange: taken,
    };
    // A memo is a stranger's text, which must not pass for another line.
    const memo = String.fromCharCode(...this.memo);
    const ends = [
      this.validUntil && `block ${this.validUntil}`,
      this.deadlineMs && new Date(this.deadlineMs).toISOString(),
    ].filter(Boolean);
    return [
      what[this.kind],
      pocket && `The pocket's home is ${pocket.home}, and its payee ${pocket.payee}.`,
      pocket &&
        `Its takers are any ${pocket.takers.needed} of ${pocket.takers.keys.map((key) => toAddress(key)).join(", ")}.`,
      `The fee is ${currency.format(this.fee)}, and the nonce ${exactNonce(this)}.`,
      memo && `The memo is ${/^[ -~]*$/.test(memo) ? JSON.stringify(memo) : `0x${toHex(this.memo)}`}.`,
      this.since > 0 &&
        `It can be confirmed even after that nonce is used, since it claims its ref from block ${this.claim!.since}.`,
      ends.length > 0 ? `It expires after ${ends.join(", or after ")}.` : "It never expires.",
      `${this.signedBy.length} of the ${this.#needed} keys that it needs have signed.`,
    ]
      .filter(Boolean)
      .join("\n");
  }
}
