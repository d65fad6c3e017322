// The text of a new ref, such as qr1-5120-7-RANDOM-CHECKSUM. It carries a proven height and nonce, before which nobody
// could have known its random bytes. The checksum ties it to one account on one network.

import { fromHex, hashOf, toHex, utf8 } from "../codec.js";
import { type Checkpoint, ORIGIN } from "./book.js";

const withChecksum = (chainId: string, account: Uint8Array, text: string) =>
  text + toHex(hashOf("newref", fromHex(chainId), account, utf8(text)).subarray(0, 8));

export const mint = (chainId: string, account: Uint8Array, at: Checkpoint, random: Uint8Array): string =>
  withChecksum(chainId, account, `qr1-${at.height}-${at.nonce}-${toHex(random)}-`);

/** The checkpoint in a text that `mint` gave for this account and network. Any other text is an ordinary name. */
export function mintedAt(chainId: string, account: Uint8Array, text: string): Checkpoint | undefined {
  const parts = /^(qr1-(\d+)-(\d+)-[^-]*-)[^-]*$/.exec(text);
  if (!parts || text !== withChecksum(chainId, account, parts[1]!)) return undefined;
  const [height, nonce] = [Number(parts[2]), Number(parts[3])];
  return Number.isSafeInteger(height) && Number.isSafeInteger(nonce) ? { ...ORIGIN, height, nonce } : undefined;
}
