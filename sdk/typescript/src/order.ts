// A transfer on its way round its co-signers.

import { concat, demand, fromHex, InvalidError, Reader, toHex } from "./codec.js";
import { Cosigning } from "./cosigning.js";
import { onlyFields, parseJson } from "./fields.js";
import type { Genesis } from "./genesis.js";
import { parseAddress, type Signer, toAddress } from "./keys.js";
import type { Policy } from "./policy.js";
import { describeChange } from "./rekey.js";
import type { Settings } from "./settings.js";
import {
  type Body,
  bodyOf,
  checkBody,
  checkSecondVersion,
  exactNonce,
  messageOf,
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
/** Lets a wallet sign its own bulk transfer, and a `Payout` its parts. No order's file may hold one, since `describe` would not show its rows. */
export const AS_BULK = Symbol("as a bulk transfer");

/**
 * A transfer with the signatures that it has so far. Each of those has been checked. Its fields are read
 * from the bytes that are signed, so whoever passed the file on cannot make it say one thing and do another.
 */
export class Order extends Unsigned {
  readonly chainId: string;
  readonly #cosigning: Cosigning;

  private constructor(chainId: string, bytes: Uint8Array, r: Reader) {
    super(bytes, r);
    checkSecondVersion(this);
    demand(/^[0-9a-f]{64}$/.test(chainId), "a chain id has 64 hex digits");
    this.#cosigning = new Cosigning(
      this.policy ?? { keys: [this.fromKey], needed: 1 },
      messageOf(chainId, this.unsigned),
    );
    this.chainId = chainId;
  }

  /** Makes an order of a body and any policy. */
  static ofUnsigned(chainId: string, unsigned: Uint8Array, role?: unknown): Order {
    const order = Reader.whole(unsigned, (r) => new Order(chainId, unsigned, r));
    demand(
      !order.link || role === AS_LEG,
      "this is one leg of an exchange, which is signed only together with the other",
    );
    demand(
      !order.isRow && (!order.listing || role === AS_BULK),
      "a bulk transfer is signed only by a wallet with all its keys, or as a payout",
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
      order.#cosigning.adopt(signatures);
      return order;
    } catch (cause) {
      throw new InvalidError(`this is not a valid order: ${cause}`, { cause });
    }
  }

  toJSON(): OrderFile {
    return { chain_id: this.chainId, unsigned: toHex(this.unsigned), signatures: this.#cosigning.toJSON() };
  }

  get signedBy(): Uint8Array[] {
    return this.#cosigning.signedBy;
  }

  /** How many more keys must sign. */
  get missing(): number {
    return this.#cosigning.missing;
  }

  /** Adds a signature. It needs no network. Show `describe` to the key's holder first. */
  async sign(signer: Signer): Promise<this> {
    await this.#cosigning.sign(signer);
    return this;
  }

  /** Adds the signatures of copies that were signed side by side. */
  merge(...copies: Order[]): this {
    for (const copy of copies) this.#cosigning.merge(copy.#cosigning);
    return this;
  }

  /** The transfer to submit, once enough keys have signed. */
  transfer(): Transfer {
    return Transfer.parse(concat(this.unsigned, this.#cosigning.finish().subarray(this.policy ? 0 : 1)));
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
      bulk: undefined, // `Payout` describes one
      skipped: undefined,
      rekey: this.approval && `${describeChange(this.approval.change)} Pay it ${amount} from ${from}.`,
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
      this.#cosigning.describe(),
    ]
      .filter(Boolean)
      .join("\n");
  }
}
