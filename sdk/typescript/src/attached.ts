// Replies whose proof comes as bytes: one line of JSON, a newline, and the proof.

import { toHex } from "./codec.js";

export const ATTACHED_TYPE = "application/vnd.quillway.attached";
const NEWLINE = 0x0a;

/** Yields such a reply as it arrives, with its proof in hex, so that it is bounded just as its JSON form is. */
export async function* readAttached(response: Response): AsyncGenerator<string> {
  const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
  let inProof = false;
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
