// What a verifier knows of a chain's signer sets, and whose word it therefore takes.

import { sha256 } from "@noble/hashes/sha2.js";

import { allHold, preparePairing } from "./bls.js";
import { concat, demand, equal, fromHex, hashOf, Reader, toHex, u32, u64, utf8 } from "./codec.js";
import { yieldIfDue } from "./deadline.js";
import type { Genesis } from "./genesis.js";
import { leafHash, onPath } from "./merkle.js";
import { type Header, readLineage, type SwitchBlock } from "./proofs.js";
import { FIRST_UNREADABLE_VERSION } from "./settings.js";
import { approving, type Certificate, type SignerSet, signing } from "./signers.js";

const REMEMBERED_CERTIFICATES = 64;

/**
 * All rests on the word of signers who are known to have retired, and whose keys may since have been stolen.
 * The proof is neither good nor shown to be forged. If it is true, any gateway can give a new one that shows it.
 */
export class RetiredError extends Error {
  override name = "RetiredError";

  constructor(height: number) {
    super(
      `the signers of block ${height} have since retired, so their word alone proves nothing; ask a gateway for a new proof`,
    );
  }
}

/** The signers did sign the block, but under rules that this client does not know. Upgrade it. */
export class UnknownRulesError extends Error {
  override name = "UnknownRulesError";
}

/**
 * One signer set has signed two histories. The verifier then believes nothing more, since the one that it met
 * first may be the forgery. Only `trustedSigners` can settle it.
 */
export class ConflictError extends Error {
  override name = "ConflictError";
}

/** Whether a proof has shown something that no other gateway, and no waiting, could mend. */
export const mustStop = (error: unknown) => error instanceof ConflictError || error instanceof UnknownRulesError;

/**
 * Keeps, across restarts, the changes of signers that a client has checked. Whoever can write to it can make the
 * client believe anything. All in it can be learnt again, so a client carries on without one that fails.
 * Clients may share one: each reads it again before it saves, and never replaces what another has learnt with less.
 */
export interface SignerCache {
  load(): Promise<Uint8Array | undefined>;
  save(knowledge: Uint8Array): Promise<void>;
  /**
   * A second cache, for the highest block that the client has proven final. Without one, a client that restarts needs its
   * base node to prove any transfer final again.
   */
  final?: Omit<SignerCache, "final"> & {
    /** Keeps other processes or tabs out while `work` loads and then saves. It should wait no more than a second. */
    locked?(work: () => Promise<void>): Promise<void>;
  };
}

export interface VerifierConfig {
  /**
   * A list of signers that the app ships with, from `quillway signers export`. It is believed as the genesis is.
   * The sets that it retires cannot fool the client, and their successors need no checking.
   */
  trustedSigners?: Uint8Array;
  /** Without one, each new client fetches and checks every change of signers once more. */
  signerCache?: SignerCache;
}

type BlockId = Pick<Header, "height" | "hash">;

/** Two blocks that one set signed, and that no chain can hold both of. */
interface Conflict {
  generation: number;
  first: BlockId;
  retiring: BlockId;
}

function conflictError({ generation, first, retiring }: Conflict): ConflictError {
  const name = ({ height, hash }: BlockId) => `block ${height} (${toHex(hash).slice(0, 8)})`;
  return new ConflictError(
    `signer set ${generation} signed ${name(first)}, and yet retired in ${name(retiring)}, so its keys were stolen or it ` +
      "lied. Act on nothing from either history until the network's operators have given you their list of signers",
  );
}

export const encodeLineage = (blocks: SwitchBlock[]) => concat(u32(blocks.length), ...blocks.map((b) => b.bytes));

/** It covers every block, so a gateway does not recognise a forged lineage, and sends the true one. */
const idOf = (blocks: SwitchBlock[]) =>
  blocks.length === 0 ? "" : toHex(sha256(concat(...blocks.map((b) => b.header.hash))).subarray(0, 16));

export class Lineage {
  readonly #genesis: Genesis;
  readonly #chainId: Uint8Array;
  readonly #cache?: SignerCache;
  /** Block i is the last that generation i signed. */
  #known: SwitchBlock[] = [];
  /** How many of them came from `trustedSigners`. */
  readonly #trusted: number;
  /** Of the blocks believed on the newest set's word alone. */
  #highest?: BlockId;
  #conflict?: Conflict;
  /** The highest rule version that a proof has shown. */
  #ruleVersion = 0;
  /** Settles once the cache is read, and every switch shown so far is checked. Learning takes turns. */
  #settled: Promise<unknown>;
  #warming?: Promise<unknown>;
  /** The last certificates that were checked, newest last. Many receipts share a block, and pairings are slow. */
  readonly #certified = new Map<string, Promise<boolean>>();

  constructor(genesis: Genesis, { trustedSigners, signerCache }: VerifierConfig) {
    [this.#genesis, this.#chainId, this.#cache] = [genesis, fromHex(genesis.chainId), signerCache];
    if (trustedSigners) {
      const { blocks, conflict } = this.#parse(trustedSigners);
      if (conflict) throw conflictError(conflict);
      this.#known = blocks;
    }
    this.#trusted = this.#known.length;
    this.#settled = this.#restore().catch(() => {}); // see SignerCache
  }

  /** Checks no signature. The checksum finds damage, and is no defence against a forger. */
  #parse(data: Uint8Array) {
    const body = data.subarray(0, -32);
    demand(equal(sha256(body), data.subarray(-32)), "this is no list of signers, or it is damaged");
    return Reader.whole(body, (r) => {
      const readId = () => ({ height: r.count(), hash: r.hash() });
      r.mark("QWk1");
      demand(equal(r.hash(), this.#chainId), "this list of signers is for another chain");
      const blocks = readLineage(r);
      return { blocks, conflict: r.optional(() => ({ generation: r.count(), first: readId(), retiring: readId() })) };
    });
  }

  /** What the cache holds. It drops what the trusted list contradicts, and a conflict which that settles. */
  async #load(): Promise<{ blocks: SwitchBlock[]; conflict?: Conflict } | undefined> {
    const saved = await this.#cache?.load();
    if (!saved) return;
    const { blocks, conflict } = this.#parse(saved);
    if (idOf(blocks.slice(0, this.#trusted)) !== idOf(this.#known.slice(0, this.#trusted))) return;
    return { blocks, conflict: conflict && conflict.generation >= this.#trusted ? conflict : undefined };
  }

  async #restore(): Promise<void> {
    const saved = await this.#load();
    if (saved) [this.#known, this.#conflict] = [saved.blocks, saved.conflict];
  }

  /** Saves a conflict, or a list that has all that is saved. A tab that opened before a switch must not erase it. */
  async #save(cache: SignerCache): Promise<void> {
    const saved = await this.#load().catch(() => undefined);
    const forgets = saved && (saved.conflict || idOf(this.#known.slice(0, saved.blocks.length)) !== idOf(saved.blocks));
    if (this.#conflict || !forgets) await cache.save(this.#encode());
  }

  /** A conflict is saved too, so that a restart does not settle it in favour of whoever is asked first. */
  #encode(): Uint8Array {
    const [x, id] = [this.#conflict, ({ height, hash }: BlockId) => concat(u64(height), hash)];
    const conflict = x ? concat(Uint8Array.of(1), u64(x.generation), id(x.first), id(x.retiring)) : Uint8Array.of(0);
    const body = concat(utf8("QWk1"), this.#chainId, encodeLineage(this.#known), conflict);
    return concat(body, sha256(body));
  }

  async knowledge(): Promise<Uint8Array> {
    await this.#settled;
    return this.#encode();
  }

  async id(): Promise<string> {
    await this.#settled;
    this.#demandNoConflict();
    return idOf(this.#known);
  }

  /** Throws if a proof has shown that nothing new can be proven. */
  checkRunning(): void {
    this.#demandNoConflict();
    checkRules(this.#ruleVersion);
  }

  /** Stops at a rule version that a proof has shown, if it is too new. */
  meetRules(version: number): void {
    this.#ruleVersion = Math.max(this.#ruleVersion, version);
    checkRules(version);
  }

  #demandNoConflict(): void {
    if (this.#conflict) throw conflictError(this.#conflict);
  }

  below(height: number): SwitchBlock[] {
    return this.#known.filter((block) => block.header.height < height);
  }

  async successorsAt(height: number): Promise<Uint8Array> {
    await this.#settled;
    return this.below(height).at(-1)?.header.nextSigners ?? new Uint8Array(32);
  }

  /** The set that signs the block after a checked header. */
  signersAfter({ height, nextSigners }: Header): SignerSet {
    const { set, hash } = this.#signersAt(height + 1);
    demand(equal(hash, nextSigners), `no switch that is known or shown leads to the signers after block ${height}`);
    return set;
  }

  /** The base blocks whose heights the known switch blocks give. */
  landmarks(): Map<string, number> {
    const marks = this.#known.flatMap(({ mark }) => (mark?.baseHeight ? [mark] : []));
    return new Map(marks.map(({ baseHash, baseHeight }) => [toHex(baseHash), baseHeight]));
  }

  #signersAt(height: number) {
    const last = this.below(height).at(-1);
    return last
      ? { set: last.next, hash: last.header.nextSigners }
      : { set: this.#genesis.signers, hash: this.#genesis.signers.hash };
  }

  /** Reads the newest signers' keys, and prepares the pairing, in the background. */
  warmUp(): void {
    this.#warming ??= this.#settled
      .then(() => this.#signersAt(Infinity).set.readKeys())
      .then(preparePairing)
      .catch(() => undefined); // the check itself meets what is wrong
  }

  /** Takes the switch blocks of a proof. */
  learn(shown: SwitchBlock[]): Promise<void> {
    const learning = this.#settled.then(async () => {
      this.#demandNoConflict();
      const before = this.#known.length;
      try {
        for (const [i, block] of shown.entries()) {
          demand(block.header.height > (shown[i - 1]?.header.height ?? 0), "the switch blocks do not rise");
          await this.#learnOne(block, this.#known.length > before);
        }
      } finally {
        if (this.#cache && (this.#known.length > before || this.#conflict)) {
          await yieldIfDue();
          await this.#save(this.#cache).catch(() => {}); // see SignerCache
        }
      }
    });
    this.#settled = learning.catch(() => {});
    return learning;
  }

  /** `isEarnest` says that the same proof has already shown a true switch that was new. */
  async #learnOne(block: SwitchBlock, isEarnest: boolean): Promise<void> {
    const { header, certificate, next } = block;
    await yieldIfDue();
    demand(
      equal(header.extras, hashOf("extras", block.extras)),
      `the header of block ${header.height} does not name its switch`,
    );
    const signers = this.#signersOf(header);
    const { generation } = signers;
    const known = this.#known[generation];
    if (known && equal(known.header.hash, header.hash)) {
      // Another certificate must hold too, if the proof is to convince anyone else.
      if (!equal(known.bytes, block.bytes)) await this.#checkCertificate(signers, header, certificate);
      return;
    }
    demand(
      generation >= this.#trusted,
      `switch block ${header.height} is forged, by the list of signers that you trust`,
    );
    await yieldIfDue();
    demand(
      equal(header.nextSigners, next.hash) && equal(header.nextSettings, block.settings.hash),
      `the header of block ${header.height} names other signers or settings than its switch does`,
    );
    demand(
      block.epoch === header.epoch.number + 1 && next.generation === generation + 1,
      `switch block ${header.height} skips or repeats an epoch or a generation`,
    );
    let claims = [
      await signers.claim(signing(this.#chainId, header.height, header.hash), certificate),
      await signers.claim(approving(this.#chainId, block.terms), block.approval),
    ];
    // One batch is quicker than two. But a stranger's switch must cost no proofs of possession, so its votes go alone.
    if (!isEarnest) {
      demand(await allHold(claims), `signer set ${generation} did not approve and sign switch block ${header.height}`);
      claims = [];
    }
    claims.push(...(await next.claimsAfter(signers)));
    demand(
      claims.length === 0 || (await allHold(claims)),
      `a vote or a proof of possession in switch block ${header.height} is false`,
    );

    const first = known?.header ?? this.#highest;
    if (first && (known || (first.height >= header.height && !equal(first.hash, header.hash)))) {
      this.#conflict = { generation, first, retiring: header };
      throw conflictError(this.#conflict);
    }
    this.#known.push(block);
    this.#highest = undefined;
  }

  /** Returns the set that a header names as its own, if that had taken office by the header's height. */
  #signersOf({ height, epoch }: Header): SignerSet {
    const set = this.below(height).find((block) => equal(block.header.nextSigners, epoch.signers))?.next;
    demand(
      set || (height > 0 && equal(epoch.signers, this.#genesis.signers.hash)),
      `no switch that is known or shown leads to the signers of block ${height}`,
    );
    return set ?? this.#genesis.signers;
  }

  /** Checks that the signers of a header's height certified it, and returns them. */
  async checkHeader(header: Header, certificate: Certificate): Promise<SignerSet> {
    const signers = this.#signersOf(header);
    demand(
      signers === this.#signersAt(header.height).set,
      `block ${header.height} is forged: signer set ${signers.generation} had retired`,
    );
    await this.#checkCertificate(signers, header, certificate);
    return signers;
  }

  async #checkCertificate(signers: SignerSet, { height, hash }: Header, certificate: Certificate): Promise<void> {
    const all = toHex(concat(hash, certificate.bitmap, certificate.signature)); // a header names its signers
    const holds =
      this.#certified.get(all) ??
      signers.claim(signing(this.#chainId, height, hash), certificate).then((claim) => allHold([claim]));
    this.#certified.delete(all);
    if (this.#certified.set(all, holds).size > REMEMBERED_CERTIFICATES)
      this.#certified.delete(this.#certified.keys().next().value!);
    demand(await holds, `the certificate of block ${height} does not match`);
  }

  /**
   * The last step of every proof, which decides whether to take the word of those who certified its highest
   * block. It goes by what is known now, which another proof may have added to since the certificate was
   * checked. It returns the switch blocks that the proof rests on. The base chain may have shown when the block was final.
   */
  believe(top: Header, retirement: Uint8Array[], final?: Finality): SwitchBlock[] {
    this.#demandNoConflict();
    const count = this.below(top.height).length;
    const last = this.#known[count]?.header;
    if (!equal(top.epoch.signers, this.#signersAt(top.height).hash)) throw new RetiredError(top.height);
    if (!last || equal(last.hash, top.hash)) {
      demand(retirement.length === 0, `block ${top.height} has a path to a later switch block, and needs none`);
    } else if (retirement.length === 0) {
      const { mark } = this.#known[count]!;
      const wasInOffice = mark
        ? (final?.baseHeight ?? Infinity) <= mark.baseHeight
        : final && final.byMs <= last.timeMs;
      if (!wasInOffice) throw new RetiredError(top.height);
    } else {
      demand(
        onPath(last.history, leafHash(top.hash), top.height, last.height, retirement),
        `block ${top.height} is forged: it is not in the history of block ${last.height}, in which its signers retired`,
      );
    }
    if (!last && top.height > (this.#highest?.height ?? 0)) this.#highest = top;
    // Rule versions come last, so that retired keys cannot tell anyone to upgrade.
    this.meetRules(top.epoch.ruleVersion);
    return this.#known.slice(0, count + 1);
  }

  /** Throws for a header that lies below a known change of signers. */
  checkCurrent({ height }: Header): void {
    if (height < (this.#known.at(-1)?.header.height ?? 0)) throw new RetiredError(height);
  }
}

/** The base block that made a receipt final: its height, if that is known, and a date by which it was mined. */
export interface Finality {
  baseHeight?: number;
  byMs: number;
}

export function checkRules(version: number): void {
  if (version >= FIRST_UNREADABLE_VERSION)
    throw new UnknownRulesError(
      `the network follows rule version ${version}, which this client does not know; upgrade it`,
    );
}
