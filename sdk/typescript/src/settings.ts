import { demand, hashOf, Reader, toHex } from "./codec.js";
import { currenciesOf, Currency, readCurrencies } from "./currency.js";
import { hasRefs } from "./ref.js";
import { MAX_ADDRESS_BYTES } from "./signers.js";

/** The last version of the rules that this client knows. */
export const NEWEST_RULE_VERSION = 4;
/** Later versions below this one change nothing that a wallet signs or reads. */
export const FIRST_UNREADABLE_VERSION = 50;

const MAX_STANDING = 4;
const MAX_LISTED_GATEWAYS = 64;
const MAX_JOINING = 1024 + MAX_LISTED_GATEWAYS;
const MAX_MORE_BYTES = 64 << 10;

function readMember(r: Reader) {
  const text = (limit: number) => new TextDecoder().decode(r.bytes(limit));
  return { name: text(64), key: r.hash(), address: text(MAX_ADDRESS_BYTES) };
}

const MAX_FOLLOWERS = 256;
const MAX_OPENERS = 64 * 16;

/** The settings that later rule versions add, each with its reader. Its tag is its place in the list, counted from 1. */
const ADDITIONS = {
  /** The keys of the listed gateways that are not keepers. */
  nonKeepers: (r: Reader) => r.list(MAX_LISTED_GATEWAYS, r.hash),
  /** The key with which the simulated base chain must sign. */
  simulatorKey: (r: Reader) => r.hash(),
  /** The listed gateways that are promised a rate of their own, in place of `promisedRate`. */
  ownRates: (r: Reader) => r.list(MAX_LISTED_GATEWAYS, () => ({ gateway: r.hash(), rate: r.u32() })),
  /** Where they are not 0, these replace the genesis's block interval and the usual slack. */
  pace: (r: Reader) => ({ intervalMs: r.u32(), slackMs: r.u32() }),
  currencies: readCurrencies,
  /** From rule version 3: the keys of the nodes that the next switch may make signers or listed gateways. */
  joining: (r: Reader) => r.list(MAX_JOINING, r.hash),
  /** From rule version 3: what ties a change to its own notice. */
  noticeId: (r: Reader) => r.hash(),
  /** From rule version 4: the network, and its last block, whose balances and nonces this one opened with. */
  earlierChain: (r: Reader) => ({ chainId: toHex(r.hash()), height: r.count() }),
  /** From rule version 4: where they are not 0, these shrink the window in which the ledger remembers refs. */
  refWindow: (r: Reader) => ({ blocks: r.u32(), stubs: r.u32() }),
  /** From rule version 4: how many keepers must have archived a block before signers drop it, in place of all. */
  copies: (r: Reader) => r.u8(),
  /** From rule version 4: most keepers' buckets may stand in for a dead member at a cold start. */
  standIns: (r: Reader) => r.u8() === 1,
  /** From rule version 4: for how long nearly all must have known the next version before it switches on by itself. */
  selfUpgradeSeconds: (r: Reader) => r.u32(),
  /** From rule version 4: reads need a pass, and these keys may read everything, as the members may. */
  privacy: (r: Reader) => ({ isPrivate: r.u8() === 1, followers: r.list(MAX_FOLLOWERS, r.hash) }),
  /** From rule version 4: those of all currencies. Each currency has its own among its fields. */
  openers: (r: Reader) => r.list(MAX_OPENERS, r.hash),
};

type Additions = { [Name in keyof typeof ADDITIONS]?: ReturnType<(typeof ADDITIONS)[Name]> };

/** Reads the tag and the value of each addition that is not zero. Those of a later rule version come last. */
function readAdditions(more: Uint8Array, ruleVersion: number): Additions {
  return Reader.whole(more, (r) => {
    const additions: Record<string, unknown> = {};
    let at = 0;
    for (const [i, [name, read]] of Object.entries(ADDITIONS).entries()) {
      if (more[at] !== i + 1) continue;
      r.u8();
      const [value, bytes] = r.spanned<unknown>(read);
      additions[name] = value;
      at += 1 + bytes.length;
    }
    const isLater = ruleVersion > NEWEST_RULE_VERSION && (more[at] ?? 0) > Object.keys(ADDITIONS).length;
    demand(at === more.length || isLater, `no setting has the tag ${more[at]} at that place`);
    r.take(more.length - at);
    return additions;
  });
}

export function readSettings(r: Reader) {
  const [fields, bytes] = r.spanned(() => ({
    ruleVersion: r.u32(),
    maxBlockBytes: r.count(),
    minFee: r.u64(),
    reserve: r.u64(),
    promisedRate: r.u32(),
    standing: r.list(MAX_STANDING, readMember),
    gateways: r.list(MAX_LISTED_GATEWAYS, readMember),
    /** What later versions of the rules add. */
    more: r.bytes(MAX_MORE_BYTES),
  }));
  // A switch to an unreadable version must still be read, so that the client can stop there and say why.
  const known = fields.ruleVersion >= 2 && fields.ruleVersion < FIRST_UNREADABLE_VERSION;
  const additions = known ? readAdditions(fields.more, fields.ruleVersion) : {};
  demand(!additions.joining || fields.ruleVersion >= 3, "no setting has the tag 6 under rule version 2");
  demand(!additions.noticeId || fields.ruleVersion >= 3, "no setting has the tag 7 under rule version 2");
  const [newer] = Object.keys(ADDITIONS)
    .slice(7)
    .filter((name) => name in additions);
  demand(!newer || hasRefs(fields), "no setting has a tag above 7 below rule version 4");
  const others = new Set(additions.nonKeepers?.map(toHex));
  /** The listed gateways that must all have archived a block before signers drop it. Rule version 1 names none. */
  const keepers = known ? fields.gateways.filter((gateway) => !others.has(toHex(gateway.key))) : [];
  /** By their numbers. */
  const currencies = currenciesOf(additions.currencies ?? [], fields, additions.openers);
  return { ...fields, ...additions, keepers, currencies, hash: hashOf("settings", bytes) };
}

/** The rules that a network chooses for itself. Only a switch changes them. */
export type Settings = ReturnType<typeof readSettings>;

/** A currency that is not listed has zeros, and nobody holds any of it. */
export const currencyIn = ({ currencies }: Settings, number: number): Currency =>
  currencies[number] ?? new Currency(number);
