import { concat, fromHex, hashOf, InvalidError, Reader, text, toHex, u32, u64 } from "./codec.js";
import { onlyFields, parseJson } from "./fields.js";
import { merkleRoot } from "./merkle.js";
import { readSettings, type Settings } from "./settings.js";
import { SignerSet, TURN_BYTES } from "./signers.js";

interface Member {
  name: string;
  key: string;
  address: string;
}

/** The contents of genesis.json. */
export interface GenesisFile {
  name: string;
  time_ms: number;
  block_interval_ms: number;
  settings: {
    rule_version: number;
    max_block_bytes: number;
    min_fee: string;
    reserve: string;
    promised_rate: number;
    standing: Member[];
    gateways: Member[] | null;
    more?: string;
  };
  base: { header: string; height: number; easiest_bits: number; interval_ms: number };
  opening: { accounts: number; supply: string; root: string; dev?: { keyed: number; balance: string } };
  ranking: { key: string; address: string }[];
  signer_set: {
    generation: number;
    signers: { name: string; key: string; vote_key: string; possession: string; weight: number; address: string }[];
  };
}

/** Fixed sizes keep a forged file from shifting bytes between fields under the same chain id. */
function fixed(hex: string, size: number): Uint8Array {
  if (hex.length !== 2 * size) throw new Error(`want ${2 * size} hex digits, got ${hex.length}`);
  return fromHex(hex);
}

const list = <T>(items: T[], encode: (item: T) => Uint8Array[]) => concat(u32(items.length), ...items.flatMap(encode));

function encodeSigners({ generation, signers }: GenesisFile["signer_set"]): Uint8Array {
  return concat(
    u64(generation),
    list(signers, (s) => [
      text(s.name),
      fixed(s.key, 32),
      fixed(s.vote_key, 96),
      fixed(s.possession, 48),
      u64(s.weight),
      text(s.address),
    ]),
  );
}

function encodeSettings(s: GenesisFile["settings"]): Uint8Array {
  const members = (all: Member[]) => list(all, (m) => [text(m.name), fixed(m.key, 32), text(m.address)]);
  const limits = [s.max_block_bytes, s.min_fee, s.reserve].map(u64);
  const [named, more] = [[s.standing, s.gateways ?? []].map(members), fromHex(s.more ?? "")];
  return concat(u32(s.rule_version), ...limits, u32(s.promised_rate), ...named, u32(more.length), more);
}

function encode({ base, opening, opening: { dev }, ...g }: GenesisFile): Uint8Array {
  return concat(
    text(g.name),
    ...[g.time_ms, g.block_interval_ms].map(u64),
    encodeSettings(g.settings),
    concat(fixed(base.header, 80), u64(base.height), u32(base.easiest_bits), u64(base.interval_ms)),
    concat(u64(opening.accounts), u64(opening.supply), fixed(opening.root, 32)),
    dev ? concat(Uint8Array.of(1), u64(dev.keyed), u64(dev.balance)) : Uint8Array.of(0),
    list(g.ranking, (producer) => [fixed(producer.key, 32), text(producer.address)]),
    encodeSigners(g.signer_set),
  );
}

/** A field that the chain id leaves out would look as if it counted. */
function checkFields(g: GenesisFile): void {
  const only = (what: string, names: string, ...parts: object[]) => {
    for (const part of parts) onlyFields(part, what, names.split(" "));
  };
  const { settings, opening } = g;
  only("a genesis", "name time_ms block_interval_ms settings base opening ranking signer_set", g);
  only("settings", "rule_version max_block_bytes min_fee reserve promised_rate standing gateways more", settings);
  only("a member", "name key address", ...settings.standing, ...(settings.gateways ?? []));
  only("base", "header height easiest_bits interval_ms", g.base);
  only("opening", "accounts supply root dev", opening);
  only("dev", "keyed balance money gap private", opening.dev ?? {});
  only("a producer", "key address", ...g.ranking);
  only("signer_set", "generation signers", g.signer_set);
  only("a signer", "name key vote_key possession weight address", ...g.signer_set.signers);
}

/** What founds a network, and all that a client trusts. */
export class Genesis {
  readonly file: GenesisFile;
  /** The hash of the genesis, in hex. Every signed message names it. */
  readonly chainId: string;
  readonly settings: Settings;
  readonly signers: SignerSet;
  /** Of block 0, which needs no certificate. */
  readonly blockHash: Uint8Array;

  /** Takes the text of genesis.json, or what it parses to. */
  constructor(file: string | GenesisFile) {
    try {
      const g = (this.file = typeof file === "string" ? (parseJson(file) as GenesisFile) : file);
      checkFields(g);
      const chainId = hashOf("genesis", encode(g));
      const [zeros, empty] = [(n: number) => new Uint8Array(n), merkleRoot([])];
      this.chainId = toHex(chainId);
      this.settings = Reader.whole(encodeSettings(g.settings), readSettings);
      this.signers = Reader.whole(encodeSigners(g.signer_set), (r) => new SignerSet(r));
      const inForce = concat(this.signers.hash, this.settings.hash);
      const epoch = concat(u64(0), u32(this.settings.ruleVersion), inForce);
      const roots = concat(empty, fromHex(g.opening.root), empty, epoch, inForce, zeros(32));
      this.blockHash = hashOf("header", u64(0), chainId, zeros(TURN_BYTES + 32), u64(g.time_ms), u32(0), roots);
    } catch (cause) {
      throw new InvalidError(`this is not a genesis file: ${cause}`, { cause });
    }
  }
}
