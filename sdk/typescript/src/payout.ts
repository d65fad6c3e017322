// A list of payments on its way round its co-signers.

import { HEAD_BYTES, NETWORK_BYTES, PART, SALT_BYTES } from "./bulk.js";
import { concat, demand, equal, hashOf, InvalidError, toHex } from "./codec.js";
import { onlyFields, parseJson } from "./fields.js";
import type { Genesis } from "./genesis.js";
import { type Signer, toAddress } from "./keys.js";
import { AS_BULK, Order, type OrderFile } from "./order.js";
import { isNamed } from "./ref.js";
import type { Settings } from "./settings.js";
import type { Transfer } from "./transfer.js";

/** What co-signers pass round as JSON. The Go client and the command line use the same file. */
export interface PayoutFile {
  parts: OrderFile[];
}

export interface PayoutRow {
  to: string;
  amount: bigint;
  memo: Uint8Array;
  /** As the chain has it. */
  ref: string;
}

/** All that the parts of a payout have in common. */
const termsOf = (part: Order) =>
  [part.chainId, part.from, part.generation, part.policy?.hex, part.fee / BigInt(part.listing!.rows.length)]
    .concat(part.nonce, part.validUntil, part.deadlineMs, toHex(part.listing!.salt), toHex(concat(...part.signedBy)))
    .join();

/** Where a bulk transfer has its salt, which its count follows. */
const saltAt = ({ listing }: Order) => listing!.start + NETWORK_BYTES;

/** It covers all else that is signed of the parts. So a lead that co-signers approve opens the way for no part of another payout. */
function saltOf(parts: Order[]): Uint8Array {
  const heads = parts.map((part) => {
    const head = part.unsigned.subarray(0, part.listing!.start + HEAD_BYTES);
    return concat(head.subarray(0, saltAt(part)), head.subarray(saltAt(part) + SALT_BYTES));
  });
  return hashOf("payout", ...heads).subarray(0, SALT_BYTES);
}

/** Makes the parts of a payout of bulk transfers' bodies, each with any policy after it. */
export function asParts(chainId: string, bulks: Uint8Array[]): Uint8Array[] {
  const edited = (unsigned: Uint8Array, edit: (bytes: Uint8Array, at: number) => void) => {
    const bytes = Uint8Array.from(unsigned);
    edit(bytes, saltAt(Order.ofUnsigned(chainId, unsigned, AS_BULK)));
    return bytes;
  };
  const marked = bulks.map((bulk) => edited(bulk, (bytes, at) => (bytes[at + SALT_BYTES]! |= PART >> 8)));
  const salt = saltOf(marked.map((part) => Order.ofUnsigned(chainId, part, AS_BULK)));
  return marked.map((part) => edited(part, (bytes, at) => bytes.set(salt, at)));
}

/**
 * A list of payments that is collecting its signatures, as an `Order` is for one. Its parts are bulk transfers, of which the first
 * leads and the others follow. So it does not lapse while it waits for signatures, and any transfer of the account's that comes
 * before its first part ends it all. `Client.payout` begins one.
 */
export class Payout {
  readonly #parts: Order[];

  private constructor(parts: Order[]) {
    demand(parts.length > 0, "a payout needs a row");
    const refs = new Set<string>();
    const isNew = (ref: string | undefined) => ref !== undefined && !refs.has(ref) && refs.add(ref);
    let cost = 0n;
    for (const [place, part] of parts.entries()) {
      const { listing } = part;
      demand(
        listing?.isPart && listing.number === 0 && !listing.rows.some((_, i) => listing.isPaid(i)),
        "each part of a payout is a new bulk transfer that is marked as one",
      );
      demand(isNew(part.ref) && !isNamed(part.ref!), "each part of a payout needs an unnamed ref of its own");
      demand((part.since === 0) === (place === 0), "a payout's first part leads, and all its others follow");
      demand(
        termsOf(part) === termsOf(parts[0]!),
        "all parts of a payout must have the same network, sender, nonce, fee, expiry, salt and signers",
      );
      for (const { ref, amount } of listing.rows) {
        demand(isNew(ref) && isNamed(ref!), "each row needs a named ref that no other has");
        cost += amount;
      }
      cost += part.fee;
    }
    demand(
      equal(parts[0]!.listing!.salt, saltOf(parts)),
      "the parts are not those that were drafted together: one is missing, changed or out of its place",
    );
    demand(cost < 2n ** 63n, "a payout's amounts and fees must add up to less than 2^63");
    this.#parts = parts;
  }

  /** Makes a payout of the bodies of bulk transfers, each with any policy after it. */
  static ofUnsigned(chainId: string, parts: Uint8Array[]): Payout {
    return new Payout(parts.map((part) => Order.ofUnsigned(chainId, part, AS_BULK)));
  }

  /** Reads a payout's file, or what that parses to. */
  static parse(file: string | PayoutFile): Payout {
    try {
      const fields = typeof file === "string" ? (parseJson(file) as PayoutFile) : file;
      onlyFields(fields, "a payout's file", ["parts"]);
      return new Payout(fields.parts.map((part) => Order.parse(part, AS_BULK)));
    } catch (cause) {
      throw new InvalidError(`this is not a valid payout: ${cause}`, { cause });
    }
  }

  toJSON(): PayoutFile {
    return { parts: this.#parts.map((part) => part.toJSON()) };
  }

  get chainId(): string {
    return this.#parts[0]!.chainId;
  }

  /** That of the first part, whose salt covers the others. */
  get id(): string {
    return this.#parts[0]!.id(this.chainId);
  }

  /** Show them to whoever is asked to sign. */
  rows(): PayoutRow[] {
    return this.#parts.flatMap(({ listing }) =>
      listing!.rows.map(({ toKey, amount, memo, ref }) => ({
        to: toAddress(toKey),
        amount,
        memo: memo.slice(),
        ref: ref!,
      })),
    );
  }

  get signedBy(): Uint8Array[] {
    return this.#parts[0]!.signedBy;
  }

  /** How many more keys must sign. */
  get missing(): number {
    return this.#parts[0]!.missing;
  }

  /** Signs all parts, or none. It needs no network. Show `describe` and `rows` to the key's holder first. */
  async sign(signer: Signer): Promise<this> {
    const signed = [];
    for (const { unsigned } of this.#parts)
      signed.push(await Order.ofUnsigned(this.chainId, unsigned, AS_BULK).sign(signer));
    return this.merge(new Payout(signed));
  }

  /** Adds the signatures of copies that were signed side by side. */
  merge(...copies: Payout[]): this {
    for (const copy of copies) {
      const isSame = (part: Order, i: number) => equal(part.unsigned, this.#parts[i]!.unsigned);
      demand(copy.#parts.length === this.#parts.length && copy.#parts.every(isSame), "these are two different payouts");
      this.#parts.forEach((part, i) => part.merge(copy.#parts[i]!));
    }
    return this;
  }

  /** The parts, once enough keys have signed. `Client.submitPayout` sends them only if the balance covers them. */
  transfers(): Transfer[] {
    return this.#parts.map((part) => part.transfer());
  }

  /** `Order.describe`, with the count and the total of the rows. */
  describe(genesis: Genesis, settings: Settings = genesis.settings): string {
    const first = this.#parts[0]!;
    const rest = first.describe(genesis, settings).split("\n").slice(-2); // the expiry and the signatures
    const [rows, currency] = [this.rows(), settings.currencies[first.currency]!];
    const total = currency.format(rows.reduce((sum, { amount }) => sum + amount, 0n));
    const fees = currency.format(this.#parts.reduce((sum, { fee }) => sum + fee, 0n));
    return [
      `Pay ${total} from ${first.from}, in ${rows.length} rows to ${new Set(rows.map(({ to }) => to)).size} receivers.`,
      `The fees are ${fees}, and the nonce ${first.nonce}.`,
      ...rest,
    ].join("\n");
  }
}
