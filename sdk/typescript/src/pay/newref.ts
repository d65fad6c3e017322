// The texts that one wallet's keys make and believe.

import { demand, toHex } from "../codec.js";
import { verifyQuickly } from "../keys.js";
import type { Checkpoint } from "../once/book.js";
import { looksMinted, mint, mintedAt, mintKeyMessage, mintKeyOf } from "../once/mint.js";
import type { Payer } from "../payer.js";
import { checkpointOf } from "../span.js";

export class Minter {
  readonly #payer: Payer;
  readonly #owner: [chainId: string, account: Uint8Array];
  #key?: Uint8Array;

  constructor(payer: Payer) {
    [this.#payer, this.#owner] = [payer, [payer.prover.genesis.chainId, payer.sender.account]];
  }

  /**
   * Calls the signers once in a wallet's life. Ed25519 is deterministic, so each wallet with the same signers gets the same
   * key. One whose signer is randomized believes only its own texts.
   */
  #deriveKey(): Promise<Uint8Array> {
    return this.#payer.inTurn(async () => {
      if (this.#key) return this.#key;
      const [message, signatures] = [mintKeyMessage(...this.#owner), [] as Uint8Array[]];
      for (const signer of this.#payer.sender.signers) {
        const signature = await signer.sign(message);
        demand(
          await verifyQuickly(signer.publicKey, message, signature),
          "the signer gave a signature that its key did not make",
        );
        signatures.push(signature);
      }
      return (this.#key = mintKeyOf(signatures));
    });
  }

  /** Takes the wallet's last proof of the account, however old. With none, the ref's past begins at the genesis. */
  async newRef(): Promise<string> {
    const random = crypto.getRandomValues(new Uint8Array(16));
    if (!this.#payer.hasSeenRefs) return `ref-${toHex(random)}`;
    const at = checkpointOf(this.#payer.account); // from before anybody can know the text
    return mint(...this.#owner, await this.#deriveKey(), at, random);
  }

  looksMinted(text: string | undefined): text is string {
    return text !== undefined && looksMinted(...this.#owner, text);
  }

  /** The checkpoint in a text, if the wallet's keys put it there. */
  async mintedAt(text: string): Promise<Checkpoint | undefined> {
    return mintedAt(...this.#owner, this.#key ?? (await this.#deriveKey()), text);
  }
}
