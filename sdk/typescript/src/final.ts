// Keeping `final` from going back, through restarts and failures of the base node.

import { sha256 } from "@noble/hashes/sha2.js";

import type * as api from "./api.js";
import { concat, demand, equal, fromHex, InvalidError, Reader, u64 } from "./codec.js";
import { ProblemError } from "./errors.js";
import { allowingStale, type Gateways } from "./gateways.js";
import type { Genesis } from "./genesis.js";
import type { VerifierConfig } from "./lineage.js";
import { leafHash, onPath, rootBefore } from "./merkle.js";
import { type Outcome, reached } from "./outcome.js";
import type { Header } from "./proofs.js";
import { Verifier } from "./verifier.js";

/** `signers` is what `Verifier.signersAt` gave for it. */
type Block = Pick<Header, "height" | "hash" | "history"> & { signers: Uint8Array };

/** A gateway has not shown that its final block is on one chain with the kept one. */
export class UnlinkedError extends InvalidError {}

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
  #saved = Promise.resolve(true);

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

  /**
   * Takes a header whose anchor is buried, and says whether it is final. The base chain buries a rival's anchor too, so the
   * gateway must show it to be on one chain with the kept block. The higher is then kept. It returns false if the gateway
   * has a hole there, and throws for any other failure.
   */
  async admit({ height, hash, history }: Header, gateway: number, signal: AbortSignal): Promise<boolean> {
    await this.#loaded;
    const block = { height, hash, history: Uint8Array.from(history), signers: await this.#verifier.signersAt(height) };
    for (;;) {
      const held = this.#block;
      const kept = await this.#believed(held);
      try {
        if (kept) await this.#checkOneChain(kept, block, gateway, signal);
      } catch (cause) {
        // A path's refusal must not pass for the proof's.
        const error = new UnlinkedError(
          `its block ${height} is not shown to be on one chain with block ${kept?.height}, which is final: ${cause}`,
        );
        if (!(cause instanceof ProblemError && cause.code === "unavailable")) throw error;
        this.#gateways.report(gateway, error);
        return false;
      }
      if (height <= (kept?.height ?? 0) || (await this.#raise(held, block))) return true;
    }
  }

  /**
   * Proves that the higher of two blocks has the lower in its history, and all of the lower's history before it. Without
   * the latter, liars could sign a history that has both a final block and a rival of its parent.
   */
  async #checkOneChain(low: Block, high: Block, gateway: number, signal: AbortSignal): Promise<void> {
    if (low.height > high.height) [low, high] = [high, low];
    if (equal(low.hash, high.hash)) return;
    demand(low.height < high.height, "they are rivals");
    const reply = await this.#gateways.ask(gateway, pathRequest(low.height, high.height), signal);
    const path = checkPath(reply as api.BlockPath, low, high, "its path is false");
    demand(equal(rootBefore(low.height, high.height, path), low.history), "their histories differ");
  }

  /**
   * Keeps a block in place of another, unless that has been replaced meanwhile. It saves first, so that no call shows
   * what a crash would take back.
   */
  #raise(held: Block | undefined, block: Block): Promise<boolean> {
    return (this.#saved = this.#saved.then(async () => {
      if (this.#block !== held) return false;
      const save = () => this.#save(block);
      await (this.#config.signerCache?.final?.locked?.(save) ?? save()).catch(() => {}); // see SignerCache
      this.#block = block;
      return true;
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
    await this.#gateways.call(pathRequest(height, final.height), signal, (reply: api.BlockPath) =>
      checkPath(reply, { height, hash }, final, rival),
    );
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

const pathRequest = (height: number, to: number) =>
  allowingStale({ path: `/v1/blocks/${height}/path?to=${to}`, tokenless: true, goal: "fetch" });

/** Returns a reply's path if it leads from one block to the history of another, and else throws the complaint. */
function checkPath(
  reply: api.BlockPath,
  from: Pick<Block, "height" | "hash">,
  to: Block,
  complaint: string,
): Uint8Array[] {
  const path = reply.path.map((hex) => fromHex(hex));
  const isWhole = path.every(({ length }) => length === 32);
  demand(isWhole && onPath(to.history, leafHash(from.hash), from.height, to.height, path), complaint);
  return path;
}
