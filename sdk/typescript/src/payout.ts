// A list of payments on its way round its co-signers.

import { demand, InvalidError } from "./codec.js";
import { onlyFields, parseJson } from "./fields.js";
import type { Genesis } from "./genesis.js";
import { type Signer, toAddress } from "./keys.js";
import { AS_BULK, Order, type OrderFile } from "./order.js";
import { isNamed } from "./ref.js";
import type { Settings } from "./settings.js";
import type { Transfer } from "./transfer.js";

/** What co-signers pass round as JSON. The Go client and the command line use the same file. */
export interface PayoutFile {
  bulk: OrderFile;
}

export interface PayoutRow {
  to: string;
  amount: bigint;
  memo: Uint8Array;
  /** As the chain has it. */
  ref: string;
}

/**
 * A list of payments that is collecting its signatures, as an `Order` is for one. It is one bulk transfer. That has an exact nonce,
 * so it does not lapse while it waits for signatures, and any other transfer of the account's ends it. `Client.payout` begins one.
 */
export class Payout {
  readonly #bulk: Order;

  private constructor(bulk: Order) {
    const { listing, ref, since, fee } = bulk;
    demand(
      listing?.number === 0 && !listing.rows.some((_, i) => listing.isPaid(i)) && since === 0 && ref && !isNamed(ref),
      "a payout is a new bulk transfer, with an exact nonce and an unnamed ref",
    );
    const refs = new Set<string>();
    let cost = fee;
    for (const row of listing.rows) {
      demand(row.ref && isNamed(row.ref) && !refs.has(row.ref), "each row needs a named ref that no other has");
      refs.add(row.ref);
      cost += row.amount;
    }
    demand(cost < 2n ** 63n, "a payout's amounts and fees must add up to less than 2^63");
    this.#bulk = bulk;
  }

  /** Makes a payout of the body of a bulk transfer, with any policy after it. */
  static ofUnsigned(chainId: string, unsigned: Uint8Array): Payout {
    return new Payout(Order.ofUnsigned(chainId, unsigned, AS_BULK));
  }

  /** Reads a payout's file, or what that parses to. */
  static parse(file: string | PayoutFile): Payout {
    try {
      const fields = typeof file === "string" ? (parseJson(file) as PayoutFile) : file;
      onlyFields(fields, "a payout's file", ["bulk"]);
      return new Payout(Order.parse(fields.bulk, AS_BULK));
    } catch (cause) {
      throw new InvalidError(`this is not a valid payout: ${cause}`, { cause });
    }
  }

  toJSON(): PayoutFile {
    return { bulk: this.#bulk.toJSON() };
  }

  get chainId(): string {
    return this.#bulk.chainId;
  }

  /** That of the finished bulk transfer. It covers the rows. */
  get id(): string {
    return this.#bulk.id(this.chainId);
  }

  /** Show them to whoever is asked to sign. */
  rows(): PayoutRow[] {
    return this.#bulk.listing!.rows.map(({ toKey, amount, memo, ref }) => ({
      to: toAddress(toKey),
      amount,
      memo: memo.slice(),
      ref: ref!,
    }));
  }

  get signedBy(): Uint8Array[] {
    return this.#bulk.signedBy;
  }

  /** How many more keys must sign. */
  get missing(): number {
    return this.#bulk.missing;
  }

  /** It needs no network. Show `describe` and `rows` to the key's holder first. */
  async sign(signer: Signer): Promise<this> {
    await this.#bulk.sign(signer);
    return this;
  }

  /** Adds the signatures of copies that were signed side by side. */
  merge(...copies: Payout[]): this {
    this.#bulk.merge(...copies.map((copy) => copy.#bulk));
    return this;
  }

  /** The bulk transfer, once enough keys have signed. `Client.submitPayout` sends it only if the balance covers it. */
  transfer(): Transfer {
    return this.#bulk.transfer();
  }

  /** `Order.describe`, with the count and the total of the rows. */
  describe(genesis: Genesis, settings: Settings = genesis.settings): string {
    const bulk = this.#bulk;
    const rest = bulk.describe(genesis, settings).split("\n").slice(-2); // the expiry and the signatures
    const [rows, currency] = [this.rows(), settings.currencies[bulk.currency]!];
    const total = currency.format(rows.reduce((sum, { amount }) => sum + amount, 0n));
    return [
      `Pay ${total} from ${bulk.from}, in ${rows.length} rows to ${new Set(rows.map(({ to }) => to)).size} receivers.`,
      `The fees are ${currency.format(bulk.fee)}, and the nonce ${bulk.nonce}.`,
      ...rest,
    ].join("\n");
  }
}
