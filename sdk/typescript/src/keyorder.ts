// A change of keys on its way round the keys of the account's master.

import { concat, demand, fromHex, InvalidError, Reader, toHex } from "./codec.js";
import { Cosigning } from "./cosigning.js";
import { onlyFields, parseJson } from "./fields.js";
import type { Genesis } from "./genesis.js";
import { parseAddress, type Signer } from "./keys.js";
import { Policy } from "./policy.js";
import { Approval, changeBytes, changeMessage, describeChange, type KeyChange, readChange } from "./rekey.js";

/** What is passed round as JSON. The Go client and the command line use the same file. */
export interface KeyOrderFile {
  chain_id: string;
  account: string;
  change: string;
  approver: string;
  /** By the hex of each key. */
  signatures: Record<string, string>;
}

/** A change of keys with the signatures that it has so far. Each of those has been checked. */
export class KeyOrder {
  readonly chainId: string;
  readonly change: KeyChange;
  /** The policy whose keys sign. */
  readonly approver: Policy;
  readonly #cosigning: Cosigning;

  /** `Client.keyOrder` fills in the generation, and checks that the approver is the account's master. */
  constructor(chainId: string, change: KeyChange, approver: Policy) {
    onlyFields(change, "a change of keys", ["account", "generation", "spender", "master"]);
    demand(/^[0-9a-f]{64}$/.test(chainId), "a chain id has 64 hex digits");
    this.change = Object.freeze(Reader.whole(changeBytes(change), (r) => readChange(r, parseAddress(change.account))));
    for (const policy of [this.change.spender, this.change.master])
      if (policy) Policy.of(policy.needed, [...policy.keys]);
    [this.chainId, this.approver] = [chainId, approver];
    this.#cosigning = new Cosigning(approver, changeMessage(chainId, this.change));
  }

  /** Reads the file, or what that parses to. */
  static parse(file: string | KeyOrderFile): KeyOrder {
    try {
      const fields = typeof file === "string" ? (parseJson(file) as KeyOrderFile) : file;
      onlyFields(fields, "a change's file", ["chain_id", "account", "change", "approver", "signatures"]);
      const change = Reader.whole(fromHex(fields.change), (r) => readChange(r, parseAddress(fields.account)));
      const order = new KeyOrder(fields.chain_id, change, Policy.parse(fields.approver));
      order.#cosigning.adopt(fields.signatures);
      return order;
    } catch (cause) {
      throw new InvalidError(`this is not a valid change of keys: ${cause}`, { cause });
    }
  }

  toJSON(): KeyOrderFile {
    return {
      chain_id: this.chainId,
      account: toHex(parseAddress(this.change.account)),
      change: toHex(changeBytes(this.change)),
      approver: this.approver.hex,
      signatures: this.#cosigning.toJSON(),
    };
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
  merge(...copies: KeyOrder[]): this {
    for (const copy of copies) this.#cosigning.merge(copy.#cosigning);
    return this;
  }

  /** What a wallet sends with the kind `rekey`, once enough keys have signed. */
  approval(): Approval {
    const bytes = concat(changeBytes(this.change), this.approver.bytes, this.#cosigning.finish());
    return Approval.parse(this.change.account, bytes);
  }

  /** Says in words what signing would do. It refuses a change for another chain. */
  describe({ chainId }: Genesis): string {
    demand(this.chainId === chainId, `the change is for chain ${this.chainId}, and not for ${chainId}`);
    return `${describeChange(this.change)}\n${this.#cosigning.describe()}`;
  }
}
