import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";

import { concat, demand, equal, fromHex, hashOf, Reader, toHex, u32, u64, utf8 } from "./codec.js";
import type { Genesis } from "./genesis.js";
import { parseAddress } from "./keys.js";
import { baseHash, climbState, inBaseBlock, leafHash, onPath } from "./merkle.js";
import * as proofs from "./proofs.js";
import { approving, type SignerSet, signing } from "./signers.js";
import type { Transfer } from "./transfer.js";

/** The statuses of a transfer that is paid, least settled first. */
export type Paid = "confirmed" | "anchored" | "final";

/**
 * What a receipt proves. It assumes that the genesis is the right one, and that less than 40% of the
 * weight of each signer set has signed falsely, even after it was replaced. Beyond `confirmed`, it also
 * assumes that `baseTip` is on the base chain's heaviest fork.
 */
export interface Receipt {
  id: string;
  transfer: Transfer;
  status: Paid;
  height: number;
  /** The transfer's position in its block. */
  index: number;
  blockHash: string;
  header: proofs.Header;
  /** The set that signed the block, and how much of its weight did. */
  signers: { epoch: number; weight: bigint; total: bigint };
  /** Of the anchor, up to 6; 0 if there is none. */
  depth: number;
  /** The base block at which the anchor is that deep. */
  baseTip?: string;
  /** In the base blocks from the anchor's to baseTip. */
  baseWork: bigint;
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
    const { transfer, header, settlement, ...r } = Reader.whole(bytes, proofs.readReceipt);
    demand(
      onPath(header.transferRoot, leafHash(transfer.bytes), r.position, header.count, r.path),
      "the transfer is not in the block",
    );
    demand(transfer.verify(this.#genesis.chainId), "the sender did not sign the transfer for this genesis");
    this.#followBelow(r.switches, (settlement?.anchored ?? header).height);
    const set = this.#signersAt(header.height);
    const weight = set.verify(signing(this.#chainId, header.height, header.hash), r.certificate);
    if (settlement) this.#checkAnchor(header, settlement);
    const depth = settlement?.baseHeaders.length ?? 0;
    return {
      id: transfer.id(this.#genesis.chainId),
      transfer,
      status: depth >= proofs.FINAL_DEPTH ? "final" : depth > 0 ? "anchored" : "confirmed",
      height: header.height,
      index: r.position,
      blockHash: toHex(header.hash),
      header,
      signers: { epoch: set.epoch, weight, total: set.total },
      depth,
      baseTip: settlement && toHex(settlement.baseTip),
      baseWork: settlement ? checkBurial(settlement, this.#genesis.file.base.easiest_bits) : 0n,
      bytes,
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
    const set = this.#signersAt(height);
    // An anchor is found by its bytes, so that one rule serves every base chain's transactions.
    const start = concat(utf8("QWa"), u64(height), hash);
    const at = transaction.findIndex((_, i) => start.every((byte, j) => transaction[i + j] === byte));
    const rest = transaction.subarray(at + start.length);
    demand(
      at >= 0 && equal(rest.subarray(0, 4), u32(set.bitmapBytes)),
      `the base transaction holds no anchor of block ${height}`,
    );
    const end = 4 + set.bitmapBytes;
    set.verify(signing(this.#chainId, height, hash), {
      bitmap: rest.subarray(4, end),
      signature: rest.subarray(end, end + 48),
    });
  }
}

/** Expands Bitcoin's compact bits: a byte of length, a sign bit and 23 bits of digits. */
const target = (bits: number) => (bits & 0x800000 ? 0n : (BigInt(bits & 0x7fffff) << BigInt(8 * (bits >>> 24))) >> 24n);

/** Checks that the base headers are a chain from the transaction's block to the tip, and returns their work. */
function checkBurial(s: proofs.Settlement, easiestBits: number): bigint {
  const first = s.baseHeaders[0];
  demand(
    first && inBaseBlock(first.subarray(36, 68), s.transaction, s.position, s.path),
    "the anchor's transaction is not in the first base block",
  );
  let [last, work] = [first.subarray(4, 36), 0n];
  for (const header of s.baseHeaders) {
    demand(equal(header.subarray(4, 36), last), "a base header does not follow the one before it");
    last = baseHash(header);
    const limit = target(Number(bytesToNumberLE(header.subarray(72, 76))));
    demand(limit > 0n && limit <= target(easiestBits), "a base header's target is easier than the genesis allows");
    demand(bytesToNumberLE(last) <= limit, "a base header's hash does not meet its target");
    work += (1n << 256n) / (limit + 1n);
  }
  demand(equal(last, s.baseTip), "the base headers do not end at the base tip");
  return work;
}

/** Checks a receipt offline, against the genesis alone, and throws unless it is valid. */
export const verifyReceipt = (receipt: Uint8Array | string, genesis: Genesis): Receipt =>
  new Verifier(genesis).receipt(receipt);
