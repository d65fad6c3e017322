import { sha256 } from "@noble/hashes/sha2.js";

import { type BaseChain, carriedOp } from "./base.js";
import { demand, equal, fromHex, hashOf, Reader, toHex, u64 } from "./codec.js";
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
    const baseBlocks = settlement ? checkBurial(settlement) : [];
    return {
      id: transfer.id(this.#genesis.chainId),
      transfer,
      status: "confirmed",
      claimed: statusAt(baseBlocks.length),
      height: header.height,
      index: r.position,
      blockHash: toHex(header.hash),
      header,
      signers: { epoch: set.epoch, weight, total: set.total },
      baseBlocks,
      depth: 0,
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
    const anchor = Reader.whole(carriedOp(transaction), proofs.readPosting);
    demand(
      anchor.height === height && equal(anchor.hash, hash),
      `the base transaction holds no anchor of block ${height}`,
    );
    this.#signersAt(height).verify(signing(this.#chainId, height, hash), anchor.certificate);
  }
}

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
