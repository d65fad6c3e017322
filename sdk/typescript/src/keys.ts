import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bech32m } from "@scure/base";

import { demand, equal, fromHex, InvalidError, toHex, utf8 } from "./codec.js";

const PREFIX = "qw";

/** The form of a public key that people see: bech32m with the prefix qw. */
export const toAddress = (key: Uint8Array): string => bech32m.encode(PREFIX, bech32m.toWords(key));

/** Reads a bech32m address, or 64 hex digits. */
export function parseAddress(address: string): Uint8Array {
  if (/^[0-9a-f]{64}$/i.test(address)) return fromHex(address);
  const decoded = bech32m.decodeUnsafe(address);
  const key = decoded?.prefix === PREFIX ? bech32m.fromWordsUnsafe(decoded.words) : undefined;
  if (key?.length === 32) return key;
  throw new InvalidError(
    `"${address.slice(0, 80)}" is not an address: check for a typo; it should be qw1... or 64 hex digits`,
  );
}

/** Signs for an account, with a key that may be kept elsewhere: in WebCrypto, or in a hardware module. */
export interface Signer {
  readonly publicKey: Uint8Array;
  /** Returns the plain ed25519 signature of the whole message. A wallet makes one call at a time. */
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** Signs with an Ed25519 key pair of WebCrypto, whose private half need not be extractable. */
export async function webCryptoSigner(pair: CryptoKeyPair): Promise<Signer> {
  demand(pair.privateKey.algorithm.name === "Ed25519", "an account's key is one of Ed25519");
  return {
    publicKey: new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey)),
    sign: async (message) => new Uint8Array(await crypto.subtle.sign("Ed25519", pair.privateKey, message.slice())),
  };
}

/** Signs with Node's own Ed25519 where there is one. It gives the same bytes as the library, in a fraction of the time. */
function signerOf(seed: Uint8Array): Pick<PrivateKey, "sign" | "signAside"> {
  const node = globalThis.process?.getBuiltinModule?.("node:crypto");
  const sign = (message: Uint8Array) => ed25519.sign(message, seed);
  if (!node) return { sign, signAside: async (message) => sign(message) };
  const pkcs8 = Buffer.concat([fromHex("302e020100300506032b657004220420"), seed]);
  const key = node.createPrivateKey({ key: pkcs8, format: "der", type: "pkcs8" });
  return {
    sign: (message) => new Uint8Array(node.sign(null, message, key)),
    signAside: (message) =>
      new Promise((resolve, reject) =>
        node.sign(null, message, key, (error, bytes) => (error ? reject(error) : resolve(new Uint8Array(bytes)))),
      ),
  };
}

/** An account's private key. Logging it, or turning it into JSON, shows only what is public. */
export class PrivateKey implements Signer {
  readonly #seed: Uint8Array;
  #signer?: ReturnType<typeof signerOf>;
  readonly publicKey: Uint8Array;
  readonly address: string;

  /** Takes the 32-byte seed, or its hex as a key file holds it. */
  constructor(seed: Uint8Array | string) {
    this.#seed = typeof seed === "string" ? fromHex(seed.trim()) : Uint8Array.from(seed);
    demand(this.#seed.length === 32, "a private seed has 32 bytes");
    this.publicKey = ed25519.getPublicKey(this.#seed);
    this.address = toAddress(this.publicKey);
  }

  static generate(): PrivateKey {
    return new PrivateKey(ed25519.utils.randomSecretKey());
  }

  /** The key of devnet account i. Everyone knows it. */
  static dev(i: number): PrivateKey {
    return new PrivateKey(sha256(utf8(`quillway/dev/${i}`)));
  }

  exportSeed(): Uint8Array {
    return this.#seed.slice();
  }

  sign(message: Uint8Array): Uint8Array {
    return (this.#signer ??= signerOf(this.#seed)).sign(message);
  }

  /** `sign`, on another thread where there is one, so that many messages can be signed side by side. */
  signAside(message: Uint8Array): Promise<Uint8Array> {
    return (this.#signer ??= signerOf(this.#seed)).signAside(message);
  }
}

/** The nodes' rule: ZIP-215, but with no small-order keys, for which anyone can sign. */
export function verifySignature(key: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  return (
    ed25519.verify(signature, message, key, { zip215: true }) && !ed25519.Point.fromBytes(key, true).isSmallOrder()
  );
}

/** Whether any signature can be good for a key. None can for one that was never set. */
export const canSign = (key: Uint8Array): boolean =>
  ed25519.utils.isValidPublicKey(key, true) && !ed25519.Point.fromBytes(key, true).isSmallOrder();

/** The y of each point of small order, without the sign of x. */
const SMALL_ORDER = new Set(ED25519_TORSION_SUBGROUP.map((point) => yOf(fromHex(point))));

function yOf(point: Uint8Array): bigint {
  return BigInt.asUintN(255, bytesToNumberLE(point)) % ed25519.Point.Fp.ORDER;
}

/** A busy sender's transfers come in runs, and to import a key costs this thread more than a check does. */
let last: { key: Uint8Array; imported: Promise<CryptoKey> } | undefined;

/**
 * `verifySignature`, many times faster where WebCrypto has Ed25519. That accepts less than ZIP-215 does,
 * small-order keys aside, so only its refusals need a second opinion.
 */
export async function verifyQuickly(key: Uint8Array, message: Uint8Array, signature: Uint8Array): Promise<boolean> {
  try {
    if (!last || !equal(last.key, key))
      last = {
        key: Uint8Array.from(key),
        imported: crypto.subtle.importKey("raw", key.slice(), "Ed25519", false, ["verify"]),
      };
    const imported = await last.imported;
    if (await crypto.subtle.verify("Ed25519", imported, signature.slice(), message.slice()))
      return !SMALL_ORDER.has(yOf(key));
  } catch {
    // There is no WebCrypto here, or it has no Ed25519.
  }
  return verifySignature(key, message, signature);
}

export const NETWORK_ACCOUNT = toHex(utf8("quillway/network-account")).padEnd(64, "0");
