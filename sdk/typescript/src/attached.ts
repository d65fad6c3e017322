// Replies whose proof comes as bytes: one line of JSON, a newline, and the proof; or a balance proof alone.

import { concat, demand, fromHex, Reader, toHex } from "./codec.js";
import { readBalanceProof } from "./proofs.js";

export const ATTACHED_TYPE = "application/vnd.quillway.attached";
export const SHORT_PROOF_TYPE = "application/vnd.quillway.short-proof";
const NEWLINE = 0x0a;
/** The part of a balance proof that has a fixed size. It ends with two hashes of an epoch, two of the next, and one more. */
const PACKED_BYTES = 1704;

/** Yields such a reply as it arrives, with its proof in hex, so that it is bounded just as its JSON form is. */
export async function* readAttached(response: Response): AsyncGenerator<string> {
  const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
  let inProof = response.headers.get("Content-Type") === SHORT_PROOF_TYPE;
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

/** Gives a short balance proof, in hex, its runs of zeros and its repeated hashes back. It checks nothing. */
export function parseShortProof(text: string): { height: number; proof: string } {
  const [short, packed] = [fromHex(text), new Uint8Array(PACKED_BYTES)];
  const rest = Reader.whole(short, (r) => {
    for (let at = 0; at < PACKED_BYTES;) {
      const [kept, zeros] = [r.take(r.u8()), r.u8()];
      demand(at + kept.length + zeros <= PACKED_BYTES, "its runs are too long");
      packed.set(kept, at);
      at += kept.length + zeros;
    }
    return r.take(short.length - r.offset);
  });
  for (let i = PACKED_BYTES - 96; i < PACKED_BYTES - 32; i++) packed[i]! ^= packed[i - 64]!;
  const proof = concat(packed, rest);
  return { height: Reader.whole(proof, readBalanceProof).header.height, proof: toHex(proof) };
}
