// The layouts of receipts and balance proofs. Nothing here checks what they claim.

import { MAX_CARRIER_BYTES } from "./base.js";
import { demand, equal, hashOf, type Reader } from "./codec.js";
import { readSettings } from "./settings.js";
import { MAX_ADDRESS_BYTES, MAX_SIGNERS, readCertificate, SignerSet, TURN_BYTES } from "./signers.js";
import { MAX_TRANSFER_BYTES, Transfer } from "./transfer.js";

export const FINAL_DEPTH = 6;
export const ACCOUNT_BYTES = 32 + 8 + 8;
export const ACCOUNTS_PER_LEAF = 8;
export const STATE_DEPTH = 28;

const MAX_SWITCHES = 1 << 16;
export const MAX_BUNDLE_BLOCKS = 64;
const MAX_BUNDLED_IN_BLOCK = 8192;
const readPath = (r: Reader) => r.list(64, r.hash);

export function readHeader(r: Reader) {
  const [fields, bytes] = r.spanned(() => ({
    height: r.count(),
    parent: r.hash(),
    turn: r.take(TURN_BYTES),
    producer: r.hash(),
    timeMs: r.count(),
    count: r.u32(),
    transferRoot: r.hash(),
    stateRoot: r.hash(),
    history: r.hash(),
    /** What the block was made under. */
    epoch: { number: r.count(), ruleVersion: r.u32(), signers: r.hash(), settings: r.hash() },
    nextSigners: r.hash(),
    nextSettings: r.hash(),
    extras: r.hash(),
  }));
  return { ...fields, hash: hashOf("header", bytes) };
}
export type Header = ReturnType<typeof readHeader>;

/** A mandate matters to a client only through the header's hash of it. */
function skipMandate(r: Reader): void {
  r.take(TURN_BYTES);
  r.list(8, () => [r.hash(), r.bytes(MAX_ADDRESS_BYTES)]);
  r.take(8 + 32 + 1);
  readCertificate(r);
}

/** From this rule version, every head says how much is anchored and final. */
export const SIGNED_STATUS_VERSION = 4;

/** The end of a head. The head's own certificate vouches for the mark, so a client skips the mark's. */
function readMark(r: Reader, header: Header) {
  if (header.epoch.ruleVersion < SIGNED_STATUS_VERSION) return undefined;
  const mark = { baseHeight: r.count(), baseHash: r.hash(), anchored: r.count(), final: r.count() };
  r.optional(readCertificate);
  return mark;
}

/** All of a switch but its approval. Only those that change the signers concern a client. */
function readTerms(r: Reader) {
  const [epoch, next] = [r.count(), r.optional(() => new SignerSet(r))];
  demand(next, "a switch block changes no signer");
  return { epoch, next, settings: readSettings(r) };
}

/** A switch block, with the bytes that its approval and its header's `extras` cover, and all its own. */
function readSwitchBlock(r: Reader) {
  const [block, bytes] = r.spanned(() => {
    const header = readHeader(r);
    const [{ change, mark }, extras] = r.spanned(() => {
      r.optional(skipMandate);
      const change = r.optional(() => ({ spanned: r.spanned(readTerms), approval: readCertificate(r) }));
      return { change, mark: readMark(r, header) };
    });
    demand(change, "a switch block carries no switch");
    const [fields, terms] = change.spanned;
    return { header, ...fields, terms, approval: change.approval, mark, extras, certificate: readCertificate(r) };
  });
  return { ...block, bytes };
}
export type SwitchBlock = ReturnType<typeof readSwitchBlock>;

export const readLineage = (r: Reader) => r.list(MAX_SWITCHES, readSwitchBlock);

export function readHeaderProof(r: Reader) {
  r.mark("QWh1");
  return { header: readHeader(r), certificate: readCertificate(r), retirement: readPath(r), switches: readLineage(r) };
}
export type HeaderProof = ReturnType<typeof readHeaderProof>;

/** One signer's signed report. Of its five heights and four flags, a client needs only these. */
function readAttestation(r: Reader) {
  const signer = r.u32();
  const [fields, report] = r.spanned(() => {
    const [height, , lastSigned, catchingUp] = [r.u64(), r.take(3 * 8), r.u64(), r.u8() !== 0, r.take(3)];
    return { highest: height > lastSigned ? height : lastSigned, catchingUp };
  });
  return { signer, ...fields, report, signature: r.take(64) };
}
export type Attestation = ReturnType<typeof readAttestation>;

export function readPresentProof(r: Reader) {
  r.mark("QWp1");
  const question = { root: r.hash(), position: r.u32(), count: r.u32(), path: readPath(r) };
  return { ...question, attestations: r.list(MAX_SIGNERS, readAttestation), block: readHeaderProof(r) };
}

/** A head and its certificate, for the sake of its mark. Nothing checks the certificate, or the switch. */
export function readMarkedHead(r: Reader) {
  const header = readHeader(r);
  const [mark, extras] = r.spanned(() => {
    r.optional(skipMandate);
    r.optional(() => [r.count(), r.optional(() => new SignerSet(r)), readSettings(r), readCertificate(r)]);
    return readMark(r, header);
  });
  readCertificate(r);
  const named = extras.some(Boolean) ? hashOf("extras", extras) : new Uint8Array(32);
  demand(equal(header.extras, named), "the head's mark is not the one in its header");
  return { header, mark };
}

/** An anchor, which its producer may have signed. That signature matters only to nodes. */
export function readPosting(r: Reader) {
  r.mark("QWa");
  const anchor = { height: r.count(), hash: r.hash(), certificate: readCertificate(r) };
  if (!r.done) r.take(32 + 8 + 64);
  return anchor;
}

function readSettlement(r: Reader) {
  return {
    anchored: r.optional(readHeader),
    historyPath: readPath(r),
    transaction: r.bytes(MAX_CARRIER_BYTES),
    position: r.u32(),
    path: readPath(r),
    baseHeaders: r.list(FINAL_DEPTH, () => r.take(80)),
    baseTip: r.hash(),
  };
}
export type Settlement = ReturnType<typeof readSettlement>;

export function readReceipt(r: Reader) {
  r.mark("QWr1");
  return {
    transfer: Transfer.parse(r.bytes(MAX_TRANSFER_BYTES)),
    position: r.u32(),
    path: readPath(r),
    ...readBlockProof(r),
    switches: readLineage(r),
  };
}

/** What a receipt says of its block. */
function readBlockProof(r: Reader) {
  return {
    header: readHeader(r),
    certificate: readCertificate(r),
    settlement: r.optional(readSettlement),
    retirement: readPath(r),
  };
}
export type BlockProof = ReturnType<typeof readBlockProof>;

/** The parts that are kept beside their bytes are those from which each receipt is put together. */
export function readBundle(r: Reader) {
  r.mark("QWu1");
  return {
    switches: readLineage(r),
    blocks: r.list(MAX_BUNDLE_BLOCKS, () => ({
      transfers: r.list(MAX_BUNDLED_IN_BLOCK, () => ({
        position: r.u32(),
        transfer: Transfer.parse(r.bytes(MAX_TRANSFER_BYTES)),
      })),
      hashes: r.list(24 * MAX_BUNDLED_IN_BLOCK, r.hash),
      proof: r.spanned(readBlockProof),
    })),
  };
}

export function readAccountProof(r: Reader) {
  return {
    accounts: r.count(),
    position: r.count(),
    leaf: r.take(ACCOUNTS_PER_LEAF * ACCOUNT_BYTES),
    path: Array.from({ length: STATE_DEPTH }, r.hash),
  };
}

export function readBalanceProof(r: Reader) {
  r.mark("QWb1");
  return {
    ...readAccountProof(r),
    header: readHeader(r),
    certificate: readCertificate(r),
    switches: readLineage(r),
  };
}
