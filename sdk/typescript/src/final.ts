// Keeping `final` from going back, through restarts and failures of the base node.

import { sha256 } from "@noble/hashes/sha2.js";

import type * as api from "./api.js";
import { concat, demand, equal, fromHex, Reader, u64 } from "./codec.js";
import type { Gateways } from "./gateways.js";
import type { Genesis } from "./genesis.js";
import type { VerifierConfig } from "./lineage.js";
import { leafHash, onPath } from "./merkle.js";
import { type Outcome, reached } from "./outcome.js";
import type { Header } from "./proofs.js";
import { Verifier } from "./verifier.js";

/** `signers` is what `Verifier.signersAt` gave for it. */
type Block = Pick<Header, "height" | "hash" | "history"> & { signers: Uint8Array };

/**
 * The highest block that the base chain has borne out as final. Its history root covers every earlier block, so one path
 * proves any of those final, with no base node.
 */
export class FinalBlock {
  readonly #gateways: Gateways;
  readonly #genesis: Genesis;
  readonly #verifier: Verifier;
  readonly #config: VerifierConfig;
  #block?: Block;
  readonly #loaded: Promise<unknown>;
  /** Saves take turns. */
  #saved: Promise<unknown> = Promise.resolve();

  constructor(gateways: Gateways, genesis: Genesis, verifier: Verifier, config: VerifierConfig) {
    [this.#gateways, this.#genesis, this.#verifier, this.#config] = [gateways, genesis, verifier, config];
    this.#loaded = this.#load().then((block) => (this.#block = block));
  }

  /** The Go client's format. Its checksum finds damage, and another chain's file. */
  #encode({ height, hash, history, signers }: Block): Uint8Array {
    const body = concat(u64(height), hash, history, signers);
    return concat(body, sha256(concat(fromHex(this.#genesis.chainId), body)));
  }

  async #load(): Promise<Block | undefined> {
    try {
      const data = await this.#config.signerCache?.final?.load();
      if (!data) return;
      const read = (r: Reader) => ({ height: r.count(), hash: r.hash(), history: r.hash(), signers: r.hash() });
      const block = Reader.whole(data.subarray(0, -32), read);
      return equal(data, this.#encode(block)) ? block : undefined;
    } catch {
      return; // see SignerCache
    }
  }

  /** Nothing if the block's signers are not those of its height. So `trustedSigners` undoes what retired keys forged. */
  async #believed(block: Block | undefined, verifier = this.#verifier): Promise<Block | undefined> {
    return block && equal(block.signers, await verifier.signersAt(block.height)) ? block : undefined;
  }

  /** Zero if there is none. */
  async height(): Promise<number> {
    await this.#loaded;
    return (await this.#believed(this.#block))?.height ?? 0;
  }

  /** Takes a header that is proven final. It saves first, so that no call shows what a crash would take back. */
  async raise({ height, hash, history }: Header): Promise<void> {
    await (this.#saved = this.#saved.then(async () => {
      if (height <= (await this.height())) return;
      const signers = await this.#verifier.signersAt(height);
      const block = { height, hash, history: Uint8Array.from(history), signers };
      const save = () => this.#save(block);
      await (this.#config.signerCache?.final?.locked?.(save) ?? save()).catch(() => {}); // see SignerCache
      this.#block = block;
    }));
  }

  /** Leaves a higher block that another client has saved, perhaps under signers that this one has yet to learn. */
  async #save(block: Block): Promise<void> {
    const saved = await this.#load();
    const isHigher = saved && saved.height >= block.height;
    if (isHigher && (await this.#believed(saved, new Verifier(this.#genesis, this.#config)))) return;
    await this.#config.signerCache?.final?.save(this.#encode(block));
  }

  /**
   * Proves that a block is this one, or in its history. The height alone would not do: signers who lie together can sign
   * a second block of that height, and `final` is the protection against just that.
   */
  async checkCovers(height: number, blockHash: string, signal: AbortSignal): Promise<void> {
    const [final, hash] = [await this.#believed(this.#block), fromHex(blockHash)];
    if (final && equal(hash, final.hash)) return;
    const rival = `block ${height} is not shown to lead to block ${final?.height}, which is final`;
    demand(final && height < final.height, rival);
    const request = { path: `/v1/blocks/${height}/path?to=${final.height}`, tokenless: true, goal: "fetch" } as const;
    await this.#gateways.call(request, signal, (reply: api.BlockPath) => {
      const path = reply.path.map((hex) => fromHex(hex));
      demand(
        path.every(({ length }) => length === 32) && onPath(final.history, leafHash(hash), height, final.height, path),
        rival,
      );
    });
  }

  /**
   * Raises the transfers that this block covers. Any of them may have been shown as final, so one whose path cannot be
   * had is left pending, and never called merely confirmed.
   */
  async keep(outcomes: Outcome[], signal: AbortSignal): Promise<void> {
    const [height, verdicts] = [await this.height(), new Map<string, Promise<void>>()];
    for (const o of outcomes) {
      if (!reached(o.status) || o.status === "final" || o.height! > height) continue;
      if (!verdicts.has(o.blockHash!)) verdicts.set(o.blockHash!, this.checkCovers(o.height!, o.blockHash!, signal));
      try {
        await verdicts.get(o.blockHash!);
        o.status = "final";
        o.receipt &&= { ...o.receipt, status: "final" };
      } catch (error) {
        [o.status, o.reason] = ["pending", `it should be final, but ${error}`];
        o.height = o.blockHash = o.timeMs = o.receipt = undefined;
      }
    }
  }
}
