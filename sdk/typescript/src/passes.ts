// What a client shows to a private network, so that it may read an account.

import type * as api from "./api.js";
import { concat, demand, equal, fromHex, Reader as Bytes, tagged, toHex, u32, u64 } from "./codec.js";
import { NeedsPassError } from "./errors.js";
import { onlyFields } from "./fields.js";
import { parseAddress, PrivateKey, type Signer, toAddress, verifySignature } from "./keys.js";
import type { Pocket } from "./pocket.js";
import { currencyOf, isMarked, isPocket, MAX_POLICY_KEYS, Policy } from "./policy.js";
import { keyRecordOf, keysIn } from "./rekey.js";

/** The most that one request shows. */
const MAX_PASSES = 32;
/** Of the passes that a client signs for itself. A phone in the wrong time zone is out by less. */
const LIFE_MS = 24 * 3_600_000;
/** How often it signs another. */
const RENEWAL_MS = 3_600_000;

/** One key of an account, with which a client signs its own passes. */
export interface Reader {
  signer: Signer;
  /** By default the signer's plain one. */
  account?: string;
  /** The one that spends from the account. A plain key has none. */
  policy?: Policy;
  /** How often the account's keys have changed. If it is wrong, the client spends a request to find out. */
  generation?: number;
}

export interface PassConfig {
  /** On a private network, these read accounts whose keys the client does not have. Each is what `Client.pass` gave. */
  passes?: string[];
}

const accountOf = ({ account, signer }: Reader) => (account ? parseAddress(account) : signer.publicKey);

/** Returns a pass, in hex. */
export async function signPass(chainId: string, reader: Reader, expiresMs: number, wide: boolean): Promise<string> {
  const [{ signer, generation = 0 }, account] = [reader, accountOf(reader)];
  const policy = reader.policy ?? (generation > 0 ? Policy.of(1, [account]) : undefined);
  const place = policy ? policy.indexOf(signer.publicKey) : equal(signer.publicKey, account) ? 0 : -1;
  demand(place >= 0, `the signer is no key of ${toAddress(account)}, so it cannot sign a pass for that account`);
  const keys = policy?.bytes ?? new Uint8Array();
  const terms = concat(account, u64(Math.floor(expiresMs)), u32(generation), Uint8Array.of(+wide));
  const signed = concat(terms, u32(keys.length), keys, Uint8Array.of(place));
  const message = tagged("pass", fromHex(chainId), signed);
  const signature = await signer.sign(message);
  demand(
    signer instanceof PrivateKey || verifySignature(signer.publicKey, message, signature),
    "the signer's signature does not match its public key",
  );
  return toHex(concat(signed, signature));
}

function readPass(text: string) {
  try {
    return Bytes.whole(fromHex(text), (r) => {
      const [account, , wide] = [r.hash(), r.take(8 + 4), r.u8() === 1];
      r.bytes(2 + 32 * MAX_POLICY_KEYS);
      r.take(1 + 64);
      return { account, wide };
    });
  } catch {
    throw new TypeError("that is not a pass; `quillway pass` and `Client.pass` make one"); // which must not quote a secret
  }
}

/** Keeps a wallet's promise to its signer, which the client now calls too. */
export function oneAtATime(signer: Signer): Signer {
  if (signer instanceof PrivateKey) return signer;
  let last: Promise<unknown> = Promise.resolve();
  return {
    publicKey: signer.publicKey,
    sign(message) {
      const signing = last.then(() => signer.sign(message));
      last = signing.catch(() => {});
      return signing;
    },
  };
}

/** A pass that the client was given, or a reader and its last pass. */
interface Source {
  reader?: Reader;
  text: string;
  generation: number;
  renewAtMs: number;
  signing?: Promise<string>;
}

/** What of a request chooses its passes. One with an account in its path needs no more. */
export interface Reading {
  path: string;
  body?: string;
  /** The accounts that it reads. By id, any one of them will do. */
  reads?: string[];
  isForFollowers?: boolean;
}

/** The path at which a private network gives anyone the generation of an account's keys, with no proof. */
export const generationPath = (account: Uint8Array) =>
  `/v1/accounts/${toHex(keyRecordOf("keys", account))}?proof=false&keys_of=${toHex(account)}`;

/** The parameter that says whose key record a request reads. */
export const KEYS_OF = /&keys_of=[^&]*/;

/** Asks one gateway for an account, with no proof. */
type AskAccount = (path: string) => Promise<api.Account>;

export class Passes {
  readonly #chainId: string;
  /** Those of the config that are wide. */
  readonly #given: Source[] = [];
  /** Up to MAX_PASSES, newest first. */
  #latest: Source[] = [];
  readonly #sources = new Map<string, Source>();
  readonly #pockets = new Map<string, Pocket>();

  constructor(chainId: string, { passes = [] }: PassConfig) {
    this.#chainId = chainId;
    for (const text of passes.map((pass) => pass.trim())) {
      const [{ account, wide }, source] = [readPass(text), { text, generation: 0, renewAtMs: Infinity }];
      this.#add(account, source);
      if (wide) this.#given.push(source);
    }
  }

  readAs(reader: Reader): void {
    onlyFields(reader, "a reader", ["signer", "account", "policy", "generation"]);
    demand(reader.account || !reader.policy, "a reader with a policy must name its account");
    const known = this.#sources.get(toHex(accountOf(reader)));
    // To keep what is known saves a signature. A given pass spares a key service one that it may not know.
    const keeps =
      known &&
      (!known.reader || (known.reader.signer === reader.signer && known.reader.policy?.hex === reader.policy?.hex));
    this.#add(
      accountOf(reader),
      keeps ? known : { reader, text: "", generation: reader.generation ?? 0, renewAtMs: 0 },
    );
  }

  #add(account: Uint8Array, source: Source): void {
    const known = this.#sources.get(toHex(account));
    this.#sources.set(toHex(account), source);
    this.#latest = [source, ...this.#latest.filter((other) => other !== known)].slice(0, MAX_PASSES);
  }

  /** With its terms, a pocket's parties can read it before its first hold. */
  knowPocket(terms?: Pocket): void {
    if (terms) this.#pockets.set(toHex(parseAddress(terms.address)), terms);
  }

  /**
   * Sends a request with its passes. If they are refused, an account's keys may have changed, and the signer may be among
   * the new ones.
   */
  async show<T>(request: Reading, ask: AskAccount, send: (query: string[][], passes: string) => Promise<T>) {
    const { query, sources, isSure } = this.#choose(request);
    const attempt = async (wasRefused: boolean) => {
      const texts = await Promise.all(
        sources.map((source) => this.#passOf(source, ask, wasRefused).catch((e) => (isSure ? Promise.reject(e) : ""))),
      );
      return send(query, [...new Set(texts.filter(Boolean))].slice(0, MAX_PASSES).join(","));
    };
    return attempt(false).catch((error) =>
      error instanceof NeedsPassError && !error.isNotYours && sources.some(({ reader }) => reader)
        ? attempt(true)
        : Promise.reject(error),
    );
  }

  /** If the client has nothing that is made for what is read, it shows all that it has, since one may be a follower's. */
  #choose({ path, body, reads, isForFollowers }: Reading) {
    const [isById, inPath] = [path.startsWith("/v1/transfers/") && !body, /^\/v1\/accounts\/(\w{64})/.exec(path)?.[1]];
    const isNamed = inPath && (reads ? isPocket(inPath) : !KEYS_OF.test(path)); // a pocket always is, for its terms
    const named = [...(isNamed ? [inPath] : []), ...(reads ?? [])];
    const [accounts, query, sources] = [named.map((a) => toHex(parseAddress(a))), [] as string[][], [] as Source[]];
    if (accounts.length === 0 && !isById && !isForFollowers) return { query, sources, isSure: true };
    for (const account of accounts) {
      const terms = this.#pockets.get(account);
      if (terms && query.length === 0) query.push(["pocket", terms.hex]);
      const parties = terms ? [parseAddress(terms.home), parseAddress(terms.payee), ...terms.takers.keys] : [];
      const source = [account, ...parties.map(toHex)].map((party) => this.#sources.get(party)).find(Boolean);
      if (source && isById) return { query: [...query, ["account", account]], sources: [source], isSure: true };
      if (source) sources.push(source);
    }
    if (accounts.length > 0 && sources.length === accounts.length && sources.length <= MAX_PASSES)
      return { query, sources, isSure: true };
    return { query, sources: [...this.#given, ...sources.slice(0, MAX_PASSES / 2), ...this.#latest], isSure: false };
  }

  /** Keeps the last pass for as long as it lasts, if a key service cannot sign another. */
  async #passOf(source: Source, ask: AskAccount, wasRefused: boolean): Promise<string> {
    const { reader } = source;
    if (!reader) return source.text;
    const [account, { policy }] = [accountOf(reader), reader];
    const isFirst = !policy || (isMarked(account) && equal(policy.account(currencyOf(account)), account));
    // This takes the gateway's word, since a lie can only have the pass refused.
    const generation =
      wasRefused || (source.generation === 0 && !isFirst)
        ? keysIn((await ask(generationPath(account))).nonce).generation
        : source.generation;
    while (source.signing) await source.signing.catch(() => {});
    const nowMs = Date.now();
    if (generation === source.generation && nowMs < source.renewAtMs && nowMs >= source.renewAtMs - RENEWAL_MS)
      return source.text;
    try {
      source.signing = signPass(this.#chainId, { ...reader, generation }, nowMs + LIFE_MS, true);
      [source.text, source.generation, source.renewAtMs] = [await source.signing, generation, nowMs + RENEWAL_MS];
    } catch (error) {
      if (nowMs >= source.renewAtMs + LIFE_MS - 2 * RENEWAL_MS)
        throw new NeedsPassError(`no pass could be signed for ${toAddress(account)}: ${error}`);
    } finally {
      source.signing = undefined;
    }
    return source.text;
  }
}
