// The base chain, as far as a client must know it.

import { bytesToNumberLE } from "@noble/curves/utils.js";

import { demand, equal, fromHex, Reader, toHex } from "./codec.js";
import { baseHash } from "./merkle.js";

/**
 * Knows which blocks are on the base chain's heaviest fork. Anyone can mine a few headers that link to
 * nothing, so those in a receipt count only on the word of one that you have your own reason to trust.
 */
export interface BaseChain {
  /** The hash is in hex, in the reverse of the order that Bitcoin's tools print. */
  holds(block: string, signal?: AbortSignal): Promise<boolean>;
  /**
   * A block of the heaviest fork and those above it, `most` in all. For any other block, none. With this, a receipt
   * holds though a reorg has replaced its upper base headers, if the anchor's own block has stayed.
   */
  from?(block: string, most: number, signal?: AbortSignal): Promise<DatedBlock[]>;
  /**
   * The height of a block of the heaviest fork, if that is known or follows from those of some landmarks. From rule
   * version 4, a receipt that was saved before its signers retired holds only with this.
   */
  heightOf?(block: string, landmarks: ReadonlyMap<string, number>, signal?: AbortSignal): Promise<number | undefined>;
}

/** A base block, and the end of the second in which its miner dated it, in Unix milliseconds. */
export interface DatedBlock {
  hash: string;
  minedByMs: number;
}

interface RpcHeader {
  height?: number;
  time?: number;
  previousblockhash?: string;
  nextblockhash?: string;
}

const HEADER_BYTES = 80;
const CALL_TIMEOUT_MS = 10_000;
/** How base nodes deny a block. btcd has no code of its own for one that it has seen orphaned. */
const isDenial = ({ code, message }: { code?: number; message?: string }) =>
  code === -5 || String(message).includes("is not in the main chain");
const reversed = (hash: string) => toHex(fromHex(hash).reverse());

/** Asks your own Bitcoin node, or a devnet's simulator: `http://user:password@127.0.0.1:8332`. */
export function baseNode(address: string, send: typeof fetch = (...args) => fetch(...args)): BaseChain {
  const url = new URL(address);
  const login = `${decodeURIComponent(url.username)}:${decodeURIComponent(url.password)}`;
  const headers: Record<string, string> = url.username ? { authorization: `Basic ${btoa(login)}` } : {};
  url.username = url.password = "";
  const headerOf = async (block: string, signal?: AbortSignal): Promise<RpcHeader | undefined> => {
    const body = JSON.stringify({ jsonrpc: "1.0", id: 1, method: "getblockheader", params: [reversed(block), true] });
    const limits = [AbortSignal.timeout(CALL_TIMEOUT_MS), ...(signal ? [signal] : [])];
    const response = await send(url, { method: "POST", headers, body, signal: AbortSignal.any(limits) });
    // A block off the heaviest fork gives an error or -1 confirmations, depending on the node.
    const reply = await response.json().catch(() => undefined);
    if (!reply?.result && !reply?.error)
      throw new Error(`the base node answered ${response.status}, and not as Bitcoin's JSON-RPC does`);
    if (reply.error && !isDenial(reply.error))
      throw new Error(`the base node cannot answer now: ${JSON.stringify(reply.error).slice(0, 100)}`);
    return reply.result?.confirmations > 0 ? reply.result : undefined;
  };
  return {
    holds: async (block, signal) => (await headerOf(block, signal)) !== undefined,
    heightOf: async (block, _, signal) => (await headerOf(block, signal))?.height,
    async from(hash, most, signal) {
      const blocks: DatedBlock[] = [];
      while (hash && blocks.length < most) {
        const [header, below] = [await headerOf(hash, signal), blocks.at(-1)];
        // The node may change forks between two calls.
        if (!header?.time || (below && header.previousblockhash !== reversed(below.hash))) break;
        blocks.push({ hash, minedByMs: 1000 * (header.time + 1) });
        hash = reversed(header.nextblockhash ?? "");
      }
      return blocks;
    },
  };
}

/** Knows only the blocks with these hashes, in hex in either order. Each may be followed by `@` and its height. */
export function checkpoints(...blocks: string[]): BaseChain {
  const heights = new Map<string, number | undefined>();
  for (const text of blocks) {
    const [, hash, height] = /^([0-9a-f]{64})(?:@(\d{1,15}))?$/i.exec(text) ?? [];
    demand(hash, "a checkpoint is the hash of a base block, or HASH@HEIGHT");
    for (const key of [hash.toLowerCase(), reversed(hash)]) heights.set(key, height ? Number(height) : undefined);
  }
  return { holds: async (block) => heights.has(block), heightOf: async (block) => heights.get(block) };
}

/** Knows the blocks of a header file: consecutive base headers of 80 bytes, end to end or in hex. */
export function baseHeaders(file: Uint8Array | string): BaseChain {
  const bytes = typeof file === "string" ? fromHex(file.replace(/\s/g, "")) : file;
  demand(bytes.length > 0 && bytes.length % HEADER_BYTES === 0, "a header file holds base headers of 80 bytes");
  const blocks: DatedBlock[] = [];
  for (let at = 0, last = bytes.subarray(4, 36); at < bytes.length; at += HEADER_BYTES) {
    const header = bytes.subarray(at, at + HEADER_BYTES);
    demand(equal(header.subarray(4, 36), last), "a header of the file does not follow the one before it");
    last = baseHash(header);
    blocks.push({ hash: toHex(last), minedByMs: minedByMs(header) });
  }
  const places = new Map(blocks.map(({ hash }, i) => [hash, i]));
  const placeOf = (landmark: string) => (landmark === toHex(bytes.subarray(4, 36)) ? -1 : places.get(landmark));
  return {
    holds: async (block) => places.has(block),
    async heightOf(block, landmarks) {
      const [landmark, height] = [...landmarks].find(([hash]) => placeOf(hash) !== undefined) ?? [];
      return landmark && places.has(block) ? height! + places.get(block)! - placeOf(landmark)! : undefined;
    },
    async from(block, most) {
      const first = places.get(block) ?? blocks.length;
      return blocks.slice(first, first + most);
    },
  };
}

/** The end of the second in which a base header is dated, in Unix milliseconds. */
export const minedByMs = (header: Uint8Array) => 1000 * (Number(bytesToNumberLE(header.subarray(68, 72))) + 1);

export const MAX_CARRIER_BYTES = 1024;
const [OP_PUSHDATA1, OP_PUSHDATA4, OP_RETURN] = [0x4c, 0x4e, 0x6a];
const littleEndian = (r: Reader, bytes: number) => Number(bytesToNumberLE(r.take(bytes)));

/** Reads Bitcoin's count, as far as one that fits in a carrier can go. */
function compactSize(r: Reader): number {
  const first = r.u8();
  if (first < 0xfd) return first;
  const size = littleEndian(r, 2);
  demand(
    first === 0xfd && size >= 0xfd && size <= MAX_CARRIER_BYTES,
    "a count is too large, or not in its shortest form",
  );
  return size;
}

/** Returns the operation that nodes read in a base transaction: the one push after the OP_RETURN of its first output. */
export function carriedOp(transaction: Uint8Array): Uint8Array {
  const [first] = Reader.whole(transaction, (r) => {
    const repeat = <T>(read: () => T) => Array.from({ length: compactSize(r) }, read);
    r.take(4);
    repeat(() => [r.take(36), r.take(compactSize(r)), r.take(4)]);
    const outputs = repeat(() => ({ value: bytesToNumberLE(r.take(8)), script: r.take(compactSize(r)) }));
    r.take(4);
    return outputs;
  });
  demand(first && first.value < 1n << 63n, "the base transaction has no first output");
  return Reader.whole(first.script, (r) => {
    const [opcode, push] = [r.u8(), r.u8()];
    demand(opcode === OP_RETURN && push <= OP_PUSHDATA4, "the base transaction's first output carries nothing");
    return r.take(push < OP_PUSHDATA1 ? push : littleEndian(r, 1 << (push - OP_PUSHDATA1)));
  });
}
