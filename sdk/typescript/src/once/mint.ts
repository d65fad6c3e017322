// The text of a new ref, such as qr1-5120-7-RANDOM-MAC-CHECKSUM. It carries a proven height and nonce, before which nobody
// could have known its random bytes. A wallet counts the account's transfers from there, so a nonce that is too high would
// let a gateway hide the transfer that has paid the ref. The MAC rules that out.

import { equalBytes } from "@noble/curves/utils.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { fromHex, hashOf, tagged, toHex, utf8 } from "../codec.js";
import { type Checkpoint, ORIGIN } from "./book.js";

/** The groups are: the text before the checksum, the text before the MAC, the height, the nonce, the MAC and the checksum. */
const FORM = /^((qr1-(\d+)-(\d+)-[0-9a-f]{32}-)([0-9a-f]{32})-)([0-9a-f]{16})$/;

/** What an account's keys sign to get its mint key. The signatures are as secret as that key. */
export const mintKeyMessage = (chainId: string, account: Uint8Array) => tagged("newref-key", fromHex(chainId), account);

/** Takes signatures of `mintKeyMessage`, in any order, by as many keys as the account needs. */
export const mintKeyOf = (signatures: Uint8Array[]): Uint8Array =>
  sha256(fromHex(signatures.map(toHex).sort().join("")));

const macOf = (key: Uint8Array, text: string) => hmac(sha256, key, utf8(text)).subarray(0, 16);

const checksumOf = (chainId: string, account: Uint8Array, text: string) =>
  toHex(hashOf("newref", fromHex(chainId), account, utf8(text)).subarray(0, 8));

export function mint(
  chainId: string,
  account: Uint8Array,
  key: Uint8Array,
  at: Checkpoint,
  random: Uint8Array,
): string {
  const head = `qr1-${at.height}-${at.nonce}-${toHex(random)}-`;
  const text = `${head}${toHex(macOf(key, head))}-`;
  return text + checksumOf(chainId, account, text);
}

/**
 * Whether a text has `mint`'s form, for this account and network. Anybody can write such a text. But every wallet agrees on
 * the answer, whatever keys it has, so none pays with a tag a ref that another takes for minted.
 */
export function looksMinted(chainId: string, account: Uint8Array, text: string): boolean {
  const parts = FORM.exec(text);
  return parts !== null && parts[6] === checksumOf(chainId, account, parts[1]!);
}

/** The checkpoint in a text that `mint` gave under this key. Any other text is an ordinary name. */
export function mintedAt(chainId: string, account: Uint8Array, key: Uint8Array, text: string): Checkpoint | undefined {
  if (!looksMinted(chainId, account, text)) return undefined;
  const parts = FORM.exec(text)!;
  const [height, nonce] = [Number(parts[3]), Number(parts[4])];
  const isGood = [height, nonce].every(Number.isSafeInteger) && equalBytes(fromHex(parts[5]!), macOf(key, parts[2]!));
  return isGood ? { ...ORIGIN, height, nonce } : undefined;
}
