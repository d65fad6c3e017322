// The signatures of one message under a policy, as they are collected. Each has been checked.

import { concat, demand, equal, fromHex, toHex } from "./codec.js";
import { type Signer, toAddress, verifySignature } from "./keys.js";
import type { Policy } from "./policy.js";
import { signatureOf } from "./transfer.js";

export class Cosigning {
  readonly needed: number;
  readonly #keys: readonly Uint8Array[];
  readonly #message: Uint8Array;
  /** By the place of the key. */
  readonly #signatures: (Uint8Array | undefined)[] = [];

  constructor({ keys, needed }: Pick<Policy, "keys" | "needed">, message: Uint8Array) {
    [this.#keys, this.needed, this.#message] = [keys, needed, message];
  }

  #placeOf(key: Uint8Array): number {
    const place = this.#keys.findIndex((own) => equal(own, key));
    demand(place >= 0, `${toAddress(key)} is not one of the keys that may sign this order`);
    return place;
  }

  /** Adds the signatures in a file, which are by the hex of each key. */
  adopt(signatures: Record<string, string> | null | undefined): void {
    for (const [key, signature] of Object.entries(signatures ?? {}).map((both) => both.map((hex) => fromHex(hex)))) {
      const place = this.#placeOf(key!);
      demand(verifySignature(key!, this.#message, signature!), `${toAddress(key!)} did not sign this order`);
      this.#signatures[place] = signature;
    }
  }

  toJSON(): Record<string, string> {
    return Object.fromEntries(this.signedBy.map((key) => [toHex(key), toHex(this.#signatures[this.#placeOf(key)]!)]));
  }

  get signedBy(): Uint8Array[] {
    return this.#keys.filter((_, i) => this.#signatures[i]);
  }

  get missing(): number {
    return Math.max(this.needed - this.signedBy.length, 0);
  }

  async sign(signer: Signer): Promise<void> {
    const place = this.#placeOf(signer.publicKey);
    this.#signatures[place] = await signatureOf(signer, this.#message);
  }

  merge(copy: Cosigning): void {
    const isSame = equal(copy.#message, this.#message) && equal(concat(...copy.#keys), concat(...this.#keys));
    demand(isSame && copy.needed === this.needed, "these are two different orders");
    copy.#signatures.forEach((signature, place) => (this.#signatures[place] ??= signature));
  }

  /** The byte that says which keys sign, and then their signatures. */
  finish(): Uint8Array {
    demand(this.missing === 0, `the order needs ${this.missing} more of its keys to sign`);
    const places = this.signedBy.slice(0, this.needed).map((key) => this.#placeOf(key));
    const who = places.reduce((bits, place) => bits | (1 << place), 0);
    return concat(Uint8Array.of(who), ...places.map((place) => this.#signatures[place]!));
  }

  describe(): string {
    return `${this.signedBy.length} of the ${this.needed} keys that it needs have signed.`;
  }
}
