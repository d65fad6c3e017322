import { hashOf, type Reader } from "./codec.js";
import { MAX_ADDRESS_BYTES } from "./signers.js";

const MAX_STANDING = 4;
const MAX_LISTED_GATEWAYS = 64;
const MAX_MORE_BYTES = 64 << 10;

function readMember(r: Reader) {
  const text = (limit: number) => new TextDecoder().decode(r.bytes(limit));
  return { name: text(64), key: r.hash(), address: text(MAX_ADDRESS_BYTES) };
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
  return { ...fields, hash: hashOf("settings", bytes) };
}

/** The rules that a network chooses for itself. Only a switch changes them. */
export type Settings = ReturnType<typeof readSettings>;
