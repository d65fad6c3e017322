// Links that ask to be paid. docs/reference/formats.md has their text.

import { demand, InvalidError, utf8 } from "./codec.js";
import { onlyFields } from "./fields.js";
import { parseAddress, toAddress } from "./keys.js";
import type { Payment } from "./payment.js";
import { isPocket } from "./policy.js";

const SCHEME = "quillway:";
const CHAIN_DIGITS = 16;
const MAX_BYTES = 512;
const MAX_MEMO_BYTES = 64;
const LAST_SECOND = 253402300799; // of the year 9999
const LONGEST_LIFE_MS = 86_400_000;

/** It says nothing of whether the link was paid in time. `closeRefs` of the link's `ref` proves that, either way. */
export class LinkExpiredError extends Error {
  override name = "LinkExpiredError";
  override message = "the link has expired; a payment that was made for it in time stands";
}

export interface LinkTerms {
  to: string;
  /** Of the smallest unit of the receiver's currency. */
  amount: bigint;
  /**
   * The receiver's name for the bill, which comes with the payment. An account pays each receiver's memo once, so every bill
   * needs its own.
   */
  memo: string;
  /** It is cut to whole seconds. */
  expires?: Date;
}

/** Asks to be paid. Nobody signs one, so show a person its receiver and amount before paying it. */
export class Link implements LinkTerms {
  readonly to: string;
  readonly amount: bigint;
  readonly memo: string;
  readonly expires?: Date;

  constructor(terms: LinkTerms) {
    onlyFields(terms, "a link", ["to", "amount", "memo", "expires"]);
    const { amount, memo, expires } = terms;
    [this.to, this.amount, this.memo] = [toAddress(parseAddress(terms.to)), amount, memo];
    demand(!isPocket(this.to), "a link cannot ask to pay a pocket");
    demand(
      typeof amount === "bigint" && amount > 0n && amount < 2n ** 63n,
      "a link's amount counts the currency's smallest unit, and is above 0",
    );
    demand(
      typeof memo === "string" &&
        /^[^\p{Cc}\p{Cs}\p{Bidi_Control}]+$/u.test(memo) &&
        utf8(memo).length <= MAX_MEMO_BYTES,
      `a link's memo names the bill, in 1 to ${MAX_MEMO_BYTES} bytes of plain text`,
    );
    if (expires === undefined) return;
    const second = Math.floor(Number(expires) / 1000);
    demand(expires instanceof Date && second >= 1 && second <= LAST_SECOND, "a link expires at a time in Unix seconds");
    this.expires = new Date(1000 * second);
  }

  /** Refuses a link for another network, one that does not end with its network, and one with an unknown field. */
  static parse(text: string, chainId: string): Link {
    const [, address, query = ""] = /^quillway:([^?]*)(?:\?(.*))?$/is.exec(text.trim()) ?? [];
    demand(
      address !== undefined && utf8(text.trim()).length <= MAX_BYTES,
      `a link begins with "${SCHEME}", and has at most ${MAX_BYTES} bytes`,
    );
    demand(/^qw1/i.test(address), "a link's address begins with qw1, since hex has no checksum");
    const { amount, memo = "", expires, chain = "" } = fieldsOf(query);
    demand(
      /^[0-9a-f]+$/.test(chain) && chain.length === CHAIN_DIGITS,
      "the link names no network, so it may be cut short",
    );
    demand(
      query.endsWith(`&chain=${chain}`),
      "the link does not end with its chain, so it may be cut short; ask for one that does",
    );
    demand(
      chainId.startsWith(chain),
      `the link is for another network: chain ${chain.slice(0, 8)}, and not ${chainId.slice(0, 8)}`,
    );
    const number = (digits = "") => (/^\d+$/.test(digits) ? BigInt(digits) : 0n); // which no field may be
    const ending = expires === undefined ? undefined : new Date(1000 * Number(number(expires)));
    return new Link({ to: address, amount: number(amount), memo, expires: ending });
  }

  /** The link for one network. That comes last, so a link which is cut short is refused. */
  text(chainId: string): string {
    const escape = (mark: string) => `%${mark.charCodeAt(0).toString(16).toUpperCase()}`;
    const memo = encodeURIComponent(this.memo).replace(/[!'()*]/g, escape);
    const expires = this.expires ? `&expires=${Number(this.expires) / 1000}` : "";
    return `${SCHEME}${this.to}?amount=${this.amount}&memo=${memo}${expires}&chain=${chainId.slice(0, CHAIN_DIGITS)}`;
  }

  /** The payer's name for the payment. It leaves out the amount and the expiry, so a bill that is issued again is not paid again. */
  get ref(): string {
    return `link/${this.to}/${this.memo}`;
  }

  /** What a wallet sends, which expires with the link however late it is sent. */
  payment(): Payment {
    const { ref, to, amount, memo, expires } = this;
    if (!expires) return { ref, to, amount, memo };
    const leftMs = Number(expires) - Date.now();
    if (leftMs <= 0) throw new LinkExpiredError();
    return { ref, to, amount, memo, expiresMs: Math.min(leftMs, LONGEST_LIFE_MS), endsAtMs: Number(expires) };
  }
}

/** `URLSearchParams` would mend bad escapes without a word. */
function fieldsOf(query: string): Record<string, string | undefined> {
  const fields: Record<string, string> = {};
  for (const pair of query.split("&").filter(Boolean)) {
    let [name, value] = /^([^=]*)=?(.*)$/s.exec(pair.replaceAll("+", " "))!.slice(1) as [string, string];
    try {
      demand(!pair.includes(";"), "it has a semicolon");
      [name, value] = [decodeURIComponent(name), decodeURIComponent(value)];
    } catch (error) {
      throw new InvalidError(`the link is damaged: ${(error as Error).message}`);
    }
    demand(
      ["amount", "memo", "expires", "chain"].includes(name) && !(name in fields),
      `the link's field ${JSON.stringify(name.slice(0, 20))} is unknown, or given twice`,
    );
    fields[name] = value;
  }
  return fields;
}
