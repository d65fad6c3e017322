// Replies whose proof comes as bytes: one line of JSON, a newline, and the proof; or a proof alone, in its short form.

import { sha256 } from "@noble/hashes/sha2.js";

import type * as api from "./api.js";
import { concat, demand, equal, fromHex, Reader, toHex, u32, utf8 } from "./codec.js";
import { readBalanceProof, readReceipt } from "./proofs.js";

export const ATTACHED_TYPE = "application/vnd.quillway.attached";
export const SHORT_PROOF_TYPE = "application/vnd.quillway.short-proof";
export const SHORT_RECEIPT_TYPE = "application/vnd.quillway.short-receipt";
const HEADER_BYTES = 404;
const NEWLINE = 0x0a;
/** The part of a balance proof that has a fixed size. It ends with two hashes of an epoch, two of the next, and one more. */
const PACKED_BYTES = 1704;
/** The offsets and lengths of what a short form may leave out, for each bit of its first byte: the leaf's keys, and the tenure. */
const PARTS: [at: number, bytes: number][][] = [
  Array.from({ length: 8 }, (_, i) => [20 + 48 * i, 32]),
  [
    [1340, 84],
    [1532, 76],
  ],
];

/** The Accept header of a client that takes proofs as bytes. Its length stays within what a browser sends without asking. */
export const accept = (short: string, offer = "", prices = "") =>
  `${ATTACHED_TYPE}, ${short}${offer}, application/json${prices}`;

/** Names the settings from which a post's fees were remembered. A gateway that has others keeps nothing of that post. */
export const pricesMark = (settingsHash: Uint8Array) => `;prices=${toHex(settingsHash.subarray(0, 8))}`;

/** What a client keeps of a balance proof, so that the next can leave that out. It is not trusted: the whole is checked again. */
export class Held {
  readonly parts: Uint8Array[][];

  constructor(proofHex: string) {
    this.parts = PARTS.map((part) => part.map(([at, bytes]) => fromHex(proofHex.slice(2 * at, 2 * (at + bytes)))));
  }

  /** Says what a proof for this account may leave out. The keys of a leaf that is not full may yet change. */
  offer(account: Uint8Array): string {
    const [keys = [], tenure = []] = this.parts;
    const hasKeys = keys.at(-1)!.some(Boolean) && keys.some((key) => equal(key, account));
    return `;tenure=${toHex(sha256(concat(...tenure)).subarray(0, 8))}${hasKeys ? ";keys=1" : ""}`;
  }
}

/** Yields such a reply as it arrives, with its proof in hex, so that it is bounded just as its JSON form is. */
export async function* readAttached(response: Response): AsyncGenerator<string> {
  const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
  let inProof = response.headers.get("Content-Type") !== ATTACHED_TYPE;
  for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
    const bytes = chunk.value;
    const text: Uint8Array = bytes.subarray(0, inProof ? 0 : bytes.indexOf(NEWLINE) + 1 || bytes.length);
    inProof ||= text.at(-1) === NEWLINE;
    yield decoder.decode(text, { stream: true }) + toHex(bytes.subarray(text.length));
  }
}

/** Returns the JSON form of what readAttached gave. */
export function parseAttached(text: string): unknown {
  const [line = "", proof = ""] = text.split("\n");
  const { attached, ...reply } = JSON.parse(line);
  if (!["proof", "receipt", "bundle"].includes(attached)) throw new Error("the reply does not say what is attached");
  return { ...reply, [attached]: proof };
}

function readRuns(r: Reader, bytes: number): Uint8Array {
  const packed = new Uint8Array(bytes);
  for (let at = 0; at < bytes;) {
    const [kept, zeros] = [r.take(r.u8()), r.u8()];
    demand(at + kept.length + zeros <= bytes, "its runs are too long");
    packed.set(kept, at);
    at += kept.length + zeros;
  }
  return packed;
}

/** Gives bytes that end with a header the hashes of its next epoch back. */
function withNextEpoch(packed: Uint8Array): Uint8Array {
  for (let i = packed.length - 96; i < packed.length - 32; i++) packed[i]! ^= packed[i - 64]!;
  return packed;
}

/** Gives a short balance proof, in hex, all that it leaves out back. It checks nothing. */
export function parseShortProof(text: string, held?: Held): { height: number; proof: string } {
  const short = fromHex(text);
  const proof = Reader.whole(short, (r) => {
    const lacks = r.u8();
    demand(lacks < 1 << (held?.parts.length ?? 0), "it leaves out what the client does not hold");
    const packed = readRuns(r, PACKED_BYTES);
    for (const [bit, part] of PARTS.entries())
      if (lacks & (1 << bit)) part.forEach(([at], i) => packed.set(held!.parts[bit]![i]!, at));
    return concat(withNextEpoch(packed), r.take(short.length - r.offset));
  });
  return { height: Reader.whole(proof, readBalanceProof).header.height, proof: toHex(proof) };
}

/** Returns the reply that a short receipt, in hex, stands for, to a batch of one transfer. It checks nothing. */
export function parseShortReceipt(text: string, sent: Uint8Array): api.BatchReply {
  const short = fromHex(text);
  const receipt = Reader.whole(short, (r) => {
    const [header, position, hashes] = [withNextEpoch(readRuns(r, HEADER_BYTES)), r.take(4), r.u32()];
    const start = concat(utf8("QWr1"), u32(sent.length), sent, position, u32(hashes), r.take(32 * hashes));
    return concat(start, header, r.take(short.length - r.offset));
  });
  const { height } = Reader.whole(receipt, readReceipt).header;
  return { results: [{ status: "confirmed", height, receipt: toHex(receipt) }] };
}
