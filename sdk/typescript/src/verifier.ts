import { sha256 } from "@noble/hashes/sha2.js";

import { type BaseChain, carriedOp } from "./base.js";
import { concat, demand, equal, fromHex, hashOf, Reader, toHex, u32, u64, utf8 } from "./codec.js";
import type { Genesis } from "./genesis.js";
import { parseAddress } from "./keys.js";
import { baseHash, climbState, inBaseBlock, leafHash, onPath, pathsOf } from "./merkle.js";
import * as proofs from "./proofs.js";
import type { Settings } from "./settings.js";
import { approving, type SignerSet, signing } from "./signers.js";
import type { Transfer } from "./transfer.js";

/** The statuses of a transfer that is paid, least settled first. */
export type Paid = "confirmed" | "anchored" | "final";

/**
 * What a receipt proves. It assumes that the genesis is the right one, and that less than 40% of the
 * weight of each signer set has signed falsely, even after it was replaced. Beyond `confirmed`, it also
 * assumes that the base blocks which you trust stay on the heaviest fork.
 */
export interface Receipt {
  id: string;
  transfer: Transfer;
  /** `confirmed`, unless `checkBase` has shown more. */
  status: Paid;
  /** The status that it would prove if all its `baseBlocks` were on the base chain. */
  claimed: Paid;
  height: number;
  /** When the producer sealed the block, by its own clock, in Unix milliseconds. */
  timeMs: number;
  /** The transfer's position in its block. */
  index: number;
  blockHash: string;
  header: proofs.Header;
  /** The set that signed the block, and how much of its weight did. */
  signers: { epoch: number; weight: bigint; total: bigint };
  /** The hashes of its base headers, the anchor's block first. They are only a claim: anyone can make such headers. */
  baseBlocks: string[];
  /** How many of them `checkBase` has found on the base chain. */
  depth: number;
  /** The proof itself: what to keep, and to show to others. */
  bytes: Uint8Array;
}

/** A balance and the next nonce to confirm, after the block at `height`. */
export interface Account {
  balance: bigint;
  nonce: number;
  height: number;
  /** Absent, with all else zero, if no gateway that answered knows the account: that cannot be proven. */
  proof?: Uint8Array;
}

/**
 * Checks proofs against a genesis, and remembers the switch blocks that they carry. So it checks each
 * new signer set once, and having seen a set retire it takes that set's word for no later block.
 */
export class Verifier {
  readonly #genesis: Genesis;
  readonly #chainId: Uint8Array;
  readonly #switches: proofs.SwitchBlock[] = [];

  constructor(genesis: Genesis) {
    this.#genesis = genesis;
    this.#chainId = fromHex(genesis.chainId);
  }

  /** Checks a receipt, in binary or hex, and throws unless it is valid. */
  receipt(data: Uint8Array | string): Receipt {
    const bytes = typeof data === "string" ? fromHex(data) : data;
    const { transfer, position, path, switches, ...block } = Reader.whole(bytes, proofs.readReceipt);
    const { chainId } = this.#genesis;
    demand(
      onPath(block.header.transferRoot, leafHash(transfer.bytes), position, block.header.count, path),
      "the transfer is not in the block",
    );
    demand(transfer.verify(chainId), "the sender did not sign the transfer for this genesis");
    return { ...this.#checkBlock(block, switches), id: transfer.id(chainId), transfer, index: position, bytes };
  }

  /**
   * Checks all that `receipt` would of each transfer in a bundle, but each certificate only once. It yields
   * their receipts block by block, each of which holds by itself, and throws at the first block that is false.
   */
  async *bundle(data: Uint8Array | string): AsyncGenerator<Receipt[]> {
    const bundle = Reader.whole(typeof data === "string" ? fromHex(data) : data, proofs.readBundle);
    const { chainId } = this.#genesis;
    let height = -1;
    for (const {
      transfers,
      hashes,
      proof: [block, blockBytes],
    } of bundle.blocks) {
      demand(block.header.height > height, "the blocks do not rise");
      height = block.header.height;
      const leaves = transfers.map(({ position, transfer }) => ({ position, hash: leafHash(transfer.bytes) }));
      const paths = pathsOf(block.header.transferRoot, block.header.count, leaves, hashes);
      const switches = bundle.switches.filter(([change]) => change.header.height < topOf(block));
      const shared = this.#checkBlock(
        block,
        switches.map(([change]) => change),
      );
      const signed = await Promise.all(transfers.map(({ transfer }) => transfer.verifyQuickly(chainId)));
      demand(!signed.includes(false), "a sender did not sign its transfer for this genesis");
      const list = (items: Uint8Array[]) => concat(u32(items.length), ...items);
      yield transfers.map(({ position, transfer }, i) => ({
        ...shared,
        id: transfer.id(chainId),
        transfer,
        index: position,
        get bytes() {
          const own = concat(u32(transfer.bytes.length), transfer.bytes, u32(position), list(paths[i]!));
          return concat(utf8("QWr1"), own, blockBytes, list(switches.map(([, bytes]) => bytes)));
        },
      }));
    }
  }

  /** Checks a block's head and certificate, given the chain's switch blocks, and adds the settings that it was made under. */
  block(signed: string, switches: proofs.SwitchBlock[]): { header: proofs.Header; settings: Settings } {
    const { header, certificate } = Reader.whole(fromHex(signed), proofs.readSigned);
    const below = switches.filter((change) => change.header.height < header.height);
    this.#checkBlock({ header, certificate, settlement: undefined }, below);
    return { header, settings: below.at(-1)?.settings ?? this.#genesis.settings };
  }

  /** Checks, and returns, what the receipts of one block share. */
  #checkBlock(block: proofs.BlockProof, switches: proofs.SwitchBlock[]) {
    const { header, certificate, settlement } = block;
    this.#followBelow(switches, topOf(block));
    const set = this.#signersAt(header.height);
    const weight = set.verify(signing(this.#chainId, header.height, header.hash), certificate);
    if (settlement) this.#checkAnchor(header, settlement);
    const baseBlocks = settlement ? checkBurial(settlement) : [];
    return {
      status: "confirmed" as const,
      claimed: statusAt(baseBlocks.length),
      height: header.height,
      timeMs: header.timeMs,
      blockHash: toHex(header.hash),
      header,
      signers: { epoch: set.epoch, weight, total: set.total },
      baseBlocks,
      depth: 0,
    };
  }

  /** Checks a balance proof, in binary or hex. It cannot show that the block is recent. */
  balance(data: Uint8Array | string, address: string): Account {
    const proof = typeof data === "string" ? fromHex(data) : data;
    const { header, accounts, position, ...p } = Reader.whole(proof, proofs.readBalanceProof);
    const { ACCOUNT_BYTES, ACCOUNTS_PER_LEAF, STATE_DEPTH } = proofs;
    this.#followBelow(p.switches, header.height);
    if (header.height === 0) demand(equal(header.hash, this.#genesis.blockHash), "block 0 is not this genesis");
    else this.#signersAt(header.height).verify(signing(this.#chainId, header.height, header.hash), p.certificate);

    demand(
      position < accounts && accounts <= ACCOUNTS_PER_LEAF * 2 ** STATE_DEPTH,
      "the proof points outside the state",
    );
    const top = climbState(sha256(p.leaf), Math.floor(position / ACCOUNTS_PER_LEAF), p.path);
    demand(
      equal(hashOf("state", u64(accounts), top), header.stateRoot),
      "the proof does not lead to the block's state root",
    );
    const at = (position % ACCOUNTS_PER_LEAF) * ACCOUNT_BYTES;
    return Reader.whole(p.leaf.subarray(at, at + ACCOUNT_BYTES), (r) => {
      demand(equal(r.hash(), parseAddress(address)), "the proof is about another account");
      return { balance: r.u64(), nonce: r.count(), height: header.height, proof };
    });
  }

  /**
   * Checks a chain's switch blocks, in hex, and returns the settings that they lead to. Given a balance
   * proof that has been checked, it throws if they are older than that.
   */
  settings(signed: string[], since?: Uint8Array): Settings {
    const switches = signed.map((hex) => Reader.whole(fromHex(hex), proofs.readSwitchBlock));
    this.#followBelow(switches, Number.MAX_SAFE_INTEGER);
    const last = switches.at(-1);
    const settings = last?.settings ?? this.#genesis.settings;
    const header = since && Reader.whole(since, proofs.readBalanceProof).header;
    demand(
      !header || (last?.header.height ?? 0) > header.height || equal(settings.hash, header.nextSettings),
      "its settings are out of date",
    );
    return settings;
  }

  #signersAt(height: number): SignerSet {
    return this.#switches.findLast((block) => block.header.height < height)?.next ?? this.#genesis.signers;
  }

  /** Checks that a proof carries the switch blocks below a height, and no others. */
  #followBelow(switches: proofs.SwitchBlock[], height: number): void {
    for (const [i, block] of switches.entries()) {
      const known = this.#switches[i];
      demand(block.header.height < height, `switch block ${block.header.height} has no bearing on block ${height}`);
      if (known) this.#recognise(known, block);
      else this.#learn(block);
    }
    const omitted = this.#switches[switches.length]?.header.height ?? Infinity;
    demand(
      omitted >= height,
      `the proof leaves out switch block ${omitted}, which retired signer set ${switches.length}`,
    );
  }

  #recognise(known: proofs.SwitchBlock, { header, certificate }: proofs.SwitchBlock): void {
    demand(equal(known.header.hash, header.hash), "a switch block contradicts one that an earlier proof carried");
    if (
      equal(known.certificate.bitmap, certificate.bitmap) &&
      equal(known.certificate.signature, certificate.signature)
    )
      return;
    // Another certificate, which must hold too if the proof is to convince anyone else.
    this.#signersAt(header.height).verify(signing(this.#chainId, header.height, header.hash), certificate);
  }

  #learn(block: proofs.SwitchBlock): void {
    const { height, hash } = block.header;
    demand(height > (this.#switches.at(-1)?.header.height ?? 0), `switch block ${height} is out of order`);
    const current = this.#signersAt(height);
    demand(block.next.epoch === current.epoch + 1, `switch block ${height} skips or repeats an epoch`);
    current.verify(signing(this.#chainId, height, hash), block.certificate);
    current.verify(approving(this.#chainId, block.next, block.settings.hash), block.approval);
    block.next.validate();
    this.#switches.push(block);
  }

  /** Checks that the base transaction holds a certified anchor of the block or of a descendant. */
  #checkAnchor(block: proofs.Header, { anchored, historyPath, transaction }: proofs.Settlement): void {
    demand(
      anchored
        ? onPath(anchored.history, leafHash(block.hash), block.height, anchored.height, historyPath)
        : historyPath.length === 0,
      "the anchored block does not descend from the transfer's",
    );
    const { height, hash } = anchored ?? block;
    const anchor = Reader.whole(carriedOp(transaction), proofs.readPosting);
    demand(
      anchor.height === height && equal(anchor.hash, hash),
      `the base transaction holds no anchor of block ${height}`,
    );
    this.#signersAt(height).verify(signing(this.#chainId, height, hash), anchor.certificate);
  }
}

/** The highest block that a proof names. */
const topOf = ({ header, settlement }: proofs.BlockProof) => (settlement?.anchored ?? header).height;

const statusAt = (depth: number): Paid =>
  depth >= proofs.FINAL_DEPTH ? "final" : depth > 0 ? "anchored" : "confirmed";

/**
 * Checks that the base headers are a chain from the transaction's block to the tip, and returns their
 * hashes. It does not look at their work, which only the base chain can judge.
 */
function checkBurial(s: proofs.Settlement): string[] {
  const first = s.baseHeaders[0];
  demand(
    first && inBaseBlock(first.subarray(36, 68), s.transaction, s.position, s.path),
    "the anchor's transaction is not in the first base block",
  );
  let last = first.subarray(4, 36);
  const blocks = s.baseHeaders.map((header) => {
    demand(equal(header.subarray(4, 36), last), "a base header does not follow the one before it");
    last = baseHash(header);
    return toHex(last);
  });
  demand(equal(last, s.baseTip), "the base headers do not end at the base tip");
  return blocks;
}

/** Returns a receipt with the status that the base chain bears out. A base block vouches for those below it. */
export async function checkBase(receipt: Receipt, trusted: BaseChain, signal?: AbortSignal): Promise<Receipt> {
  let depth = receipt.baseBlocks.length;
  while (depth > 0 && !(await trusted.holds(receipt.baseBlocks[depth - 1]!, signal))) depth--;
  return { ...receipt, depth, status: statusAt(depth) };
}

/**
 * Checks a receipt offline, against the genesis alone, and throws unless it is valid. That proves the
 * transfer `confirmed`; `checkBase` can show more.
 */
export const verifyReceipt = (receipt: Uint8Array | string, genesis: Genesis): Receipt =>
  new Verifier(genesis).receipt(receipt);
