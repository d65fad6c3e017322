import { HEAD_BYTES, Listing, MAX_LISTING_BYTES, MAX_MEMO_BYTES, NETWORK_BYTES, u16, withoutRows } from "./bulk.js";
import {
  concat,
  demand,
  equal,
  fromHex,
  hashOf,
  hashParts,
  Reader,
  recallingLast,
  tagged,
  toHex,
  u32,
  u64,
  utf8,
} from "./codec.js";
import { MAX_DEADLINE_MS } from "./expiry.js";
import { onlyFields } from "./fields.js";
import { parseAddress, PrivateKey, type Signer, toAddress, verifyQuickly, verifySignature } from "./keys.js";
import { MAX_HOLD_SECONDS, Pocket } from "./pocket.js";
import {
  currencyOf,
  isMarked,
  isNetworkAccount,
  isPocket,
  MAX_CURRENCIES,
  MAX_NEEDED,
  MAX_POLICY_KEYS,
  namesPolicy,
  Policy,
} from "./policy.js";
import { type Claim, NO_REF, REF_BYTES } from "./ref.js";
import { Approval, checkGeneration, checkLast, isSameChange, type SignatureCheck } from "./rekey.js";

/** The first byte is the kind, counted from 1, plus a bit for each of a tag, a claim and a deadline that follows the memo. */
const KINDS = [
  "pay",
  "freeze",
  "unfreeze",
  "seize",
  "admit",
  "hold",
  "take",
  "return",
  "exchange",
  "rekey",
  "bulk",
  "skipped",
] as const;
const [TAGGED, CLAIMING, DATED] = [0x80, 0x40, 0x20];
/** One more bit says that it is a row of a bulk transfer, which has a mark in place of any policy and signature. */
const [ROW, KIND_BITS, MARK_BYTES] = [0x10, 0x0f, 32];
/** The top bit of the memo's length says that a generation follows those fields, and a policy the body. */
const [MEMO_LENGTH_AT, KEYED] = [97, 0x80];
const FEE_AT = 73;
const NONCE_AT = 81;
const VALID_UNTIL_AT = 89;
const TAG_BYTES = 8;
export const SIGNATURE_BYTES = 64;
/** In a leg of an exchange: 0 for the first or 1 for the second, and then the other's `legHash`. */
const LINK_BYTES = 1 + 32;
export const MAX_PLAIN_BYTES = 98 + MAX_MEMO_BYTES + TAG_BYTES + SIGNATURE_BYTES;
const MAX_POLICY_BYTES = 2 + 32 * MAX_POLICY_KEYS;
const MAX_SIGNED_BYTES = MAX_POLICY_BYTES + 1 + MAX_NEEDED * SIGNATURE_BYTES;
/** That of a rekey, whose approval has two policies and is signed under a third. */
export const MAX_SINGLE_BYTES =
  98 + MAX_MEMO_BYTES + (REF_BYTES + 8 + 8 + 4) + (4 + 2 * MAX_POLICY_BYTES + MAX_SIGNED_BYTES) + MAX_SIGNED_BYTES;
export const MAX_TRANSFER_BYTES = MAX_SINGLE_BYTES + MAX_LISTING_BYTES;

const chainBytes = recallingLast(fromHex);

/**
 * Every kind moves its amount. A freeze also stops the owner of `to` from sending, and an unfreeze lets it again.
 * In a seizure the seizer sends from a frozen account, in its owner's place. An admit lets a new account of a closed
 * currency send, and undoes no freeze.
 *
 * A hold brings money from a pocket's home to the pocket. In a take the pocket's takers pay its payee or its home, and
 * an exchange is a take that happens only together with another. A return sends all home after the deadline.
 *
 * A rekey gives `to` the keys that its master has approved, from the next block on.
 *
 * A bulk transfer pays nothing itself. Its rows follow it in its block, each as a payment or else as `skipped`, which costs only its fee.
 */
export type TransferKind = (typeof KINDS)[number];

/** What a sender decides about a transfer, but for its nonce. */
export interface Terms {
  /** `pay` by default. */
  kind?: TransferKind;
  to: string;
  /** In the smallest unit of the sender's currency, as the fee is. */
  amount: bigint;
  fee?: bigint;
  /** Public; at most 64 bytes. Text is taken as UTF-8. */
  memo?: Uint8Array | string;
  /** The last height that may include the transfer, or 0 for no limit. */
  validUntil?: number | bigint;
  /** The receiver of a hold, or the sender of a take. */
  pocket?: Pocket;
  /** How long a hold keeps its pocket open to the takers: from a second to 30 days. */
  holdSeconds?: number;
  /** In a rekey: see `Client.keyOrder`. */
  approval?: Approval;
  /** Pays a receiver, or holds for a payee, that is frozen or not admitted. It is not signed. */
  evenIfFrozen?: boolean;
}

export const TERMS_FIELDS = Object.keys({
  kind: true,
  to: true,
  amount: true,
  fee: true,
  memo: true,
  validUntil: true,
  pocket: true,
  holdSeconds: true,
  approval: true,
  evenIfFrozen: true,
} satisfies Record<keyof Terms, true>);

/** For a caller's own `Body`. A wallet's `Payment` will do: its `ref` is not sent, and here the nonce pays it once. */
export function checkBody(body: Body): void {
  // A transfer that was spread, to be signed again, also has what followed from its bytes.
  const derived =
    "unsigned" in body
      ? [
          "fromKey",
          "toKey",
          "currency",
          "policy",
          "link",
          "listing",
          "isRow",
          "unsigned",
          "bytes",
          "signedBy",
          "chainId",
        ]
      : [];
  onlyFields(body, "a transfer", [
    ...TERMS_FIELDS,
    "nonce",
    "tag",
    "claim",
    "deadlineMs",
    "generation",
    "ref",
    ...derived,
  ]);
}

/** All that is signed, but for the sender. */
export interface Body extends Terms {
  nonce: number;
  /** From `newTag`, or none. An account that has sent a claim can send no tag. */
  tag?: Uint8Array;
  /** Takes the place of a tag, from rule version 4. A false claim can pay a ref twice, so leave it to a wallet. */
  claim?: Claim;
  /** The latest date of a block that may include the transfer, in Unix milliseconds, or 0 for none. From rule version 4. */
  deadlineMs?: number;
  /** How often the sender's keys have changed. Above 0, it is signed under the policy that was named last. */
  generation?: number;
}

/**
 * The random bytes that tell one payment from every other. Without them, a wallet that is misled about its nonce
 * signs the very bytes of an earlier, equal payment, and takes that one's receipt for its own. A payment keeps its
 * tag when it is signed again with a higher fee.
 */
export const newTag = (): Uint8Array => newTags(1)[0]!;

/** Many tags cost little more than one, if they are drawn together. */
export function newTags(count: number): Uint8Array[] {
  const drawn = crypto.getRandomValues(new Uint8Array(count * TAG_BYTES));
  return Array.from({ length: count }, (_, i) => drawn.subarray(i * TAG_BYTES, (i + 1) * TAG_BYTES));
}

export const memoBytes = ({ memo = "" }: Pick<Terms, "memo">): Uint8Array =>
  typeof memo === "string" ? utf8(memo) : memo;

/** A Buffer's own `slice` would share the bytes. */
export const copyMemo = (memo: Terms["memo"]): Terms["memo"] =>
  memo && typeof memo !== "string" ? Uint8Array.prototype.slice.call(memo) : memo;

export function bodyOf(from: Uint8Array, terms: Body, link?: Uint8Array): Uint8Array {
  const memo = memoBytes(terms);
  demand(memo.length <= MAX_MEMO_BYTES, `a memo has at most ${MAX_MEMO_BYTES} bytes`);
  const numbers = [terms.amount, terms.fee ?? 0n, terms.nonce, terms.validUntil ?? 0].map(u64);
  const { tag = new Uint8Array(), kind = "pay", claim, deadlineMs, generation } = terms;
  demand(!claim || claim.ref.length === 2 * REF_BYTES, `a ref has ${2 * REF_BYTES} hex digits`);
  demand(tag.length === 0 || tag.length === TAG_BYTES, `a tag has ${TAG_BYTES} bytes`);
  demand(KINDS.includes(kind), `a transfer's kind is one of ${KINDS.join(", ")}`);
  const options = (tag.length > 0 ? TAGGED : 0) | (claim ? CLAIMING : 0) | (deadlineMs ? DATED : 0);
  return concat(
    Uint8Array.of((KINDS.indexOf(kind) + 1) | options),
    from,
    parseAddress(terms.to),
    ...numbers,
    Uint8Array.of(memo.length | (generation ? KEYED : 0)),
    memo,
    tag,
    ...(claim ? [fromHex(claim.ref), u64(claim.since)] : []),
    ...(deadlineMs ? [u64(deadlineMs)] : []),
    ...(generation ? [u32(checkGeneration(generation))] : []),
    ...extensionOf(terms, link),
  );
}

/** Whether a body names a generation of its sender's keys, so that a policy must follow it. */
export const isKeyed = (body: Uint8Array) => (body[MEMO_LENGTH_AT]! & KEYED) !== 0;

/** In a take or an exchange the takers' policy is left to follow the body, as any policy does. */
function extensionOf({ kind, to, pocket, holdSeconds = 0, approval }: Terms, link?: Uint8Array): Uint8Array[] {
  checkRekey({ kind, to, approval });
  demand(
    !pocket !== (kind === "hold" || kind === "take" || kind === "exchange") && (kind === "hold" || !holdSeconds),
    "a hold, a take or an exchange needs a pocket, no other transfer has one, and only a hold lasts for a time",
  );
  if (!pocket) return approval ? [approval.bytes] : [];
  if (kind !== "hold") return [link ?? new Uint8Array(), pocket.bytes.subarray(0, -pocket.takers.bytes.length)];
  checkHoldSeconds(holdSeconds);
  return [u32(holdSeconds), pocket.bytes];
}

export function checkRekey({ kind, to, approval }: Pick<Terms, "kind" | "to" | "approval">): void {
  demand(
    kind === "rekey"
      ? approval instanceof Approval && equal(parseAddress(to), parseAddress(approval.change.account))
      : !approval,
    "a rekey needs an approval, and goes to the account that it changes; no other transfer has one",
  );
}

const checkHoldSeconds = (seconds: number) =>
  demand(
    Number.isInteger(seconds) && seconds > 0 && seconds <= MAX_HOLD_SECONDS,
    "a hold lasts from a second to 30 days, in whole seconds",
  );

export const bodyAtFee = ({ unsigned, policy }: Unsigned, fee: bigint): Uint8Array =>
  concat(
    unsigned.subarray(0, FEE_AT),
    u64(fee),
    unsigned.subarray(FEE_AT + 8, unsigned.length - (policy?.bytes.length ?? 0)),
  );

/** The nonce as it is signed, which a number would round above 2^53. */
export const exactNonce = ({ unsigned }: Unsigned): bigint =>
  BigInt(`0x${toHex(unsigned.subarray(NONCE_AT, NONCE_AT + 8))}`);

/** Mends what `JSON.parse` has rounded in a gateway's description of a transfer. */
export function mendValidUntil(described: { transfer: string; valid_until: number | string }): void {
  if (Number(described.valid_until) > Number.MAX_SAFE_INTEGER)
    described.valid_until = String(
      BigInt(`0x${described.transfer.slice(2 * VALID_UNTIL_AT, 2 * (VALID_UNTIL_AT + 8))}`),
    );
}

/** What a transfer says: all of it that is signed. It is well formed. */
export class Unsigned {
  readonly kind: TransferKind;
  readonly fromKey: Uint8Array;
  readonly toKey: Uint8Array;
  /** The number of its currency. Under rule version 1 that was 0, whatever the addresses say. */
  readonly currency: number;
  readonly amount: bigint;
  /** That of a bulk transfer is for all its rows until a block has it. It is then 0, and each row has its own. */
  readonly fee: bigint;
  /** Its number among its sender's transfers if `isExact`, and otherwise only the least that it can be. */
  readonly nonce: number;
  /** The last height that may include it, or 0 for none. It is a bigint only above 2^53, which no chain reaches. */
  readonly validUntil: number | bigint;
  readonly memo: Uint8Array;
  /** Tells this payment from an equal one. It is empty if the transfer has none. */
  readonly tag: Uint8Array;
  readonly claim?: Claim;
  /** The latest date of a block that may include it, or 0 for none. */
  readonly deadlineMs: number;
  /** How often the sender's keys had changed. Above 0, only the state shows whether `policy` is the sender's. */
  readonly generation: number;
  /** What a rekey carries. */
  readonly approval?: Approval;
  /** Who must sign: the sender's policy, the seizer's or the takers'. It is absent for a plain key, and in a return. */
  readonly policy?: Policy;
  /** The terms that a hold, a take or a leg of an exchange carries. */
  readonly pocket?: Pocket;
  /** It is 0 but in a hold. */
  readonly holdSeconds: number;
  /** What ties a leg of an exchange to the other. */
  readonly link?: Uint8Array;
  /** The rows of a bulk transfer, and what a block made of them. */
  readonly listing?: Listing;
  /** Whether it is one row of a bulk transfer. It then has no signature of its own, and cannot be sent. */
  readonly isRow: boolean;
  /** The body, and then any policy. */
  readonly unsigned: Uint8Array;

  /** Reads from the start of `bytes`. */
  protected constructor(bytes: Uint8Array, r: Reader) {
    const first = r.u8();
    const kind = KINDS[(first & KIND_BITS) - 1];
    demand(kind, "unknown kind of transfer");
    [this.kind, this.fromKey, this.toKey] = [kind, r.hash(), r.hash()];
    [this.amount, this.fee, this.nonce, this.validUntil] = [r.u64(), r.u64(), r.count(), r.exact()];
    const memoLength = r.u8();
    this.memo = r.take(memoLength & ~KEYED);
    demand(!(first & TAGGED && first & CLAIMING), "a ref takes the place of a tag, so a transfer cannot have both");
    this.tag = r.take(first & TAGGED ? TAG_BYTES : 0);
    this.claim = first & CLAIMING ? { ref: toHex(r.take(REF_BYTES)), since: r.exact() } : undefined;
    demand(!this.claim || mayHaveRef(kind), `only an account's owner can give a ref, so a ${kind} has none`);
    demand(this.ref !== NO_REF, "a ref is never all zeros");
    this.deadlineMs = first & DATED ? r.count() : 0;
    demand(
      !(first & DATED) || (this.deadlineMs > 0 && this.deadlineMs <= MAX_DEADLINE_MS),
      `a deadline is in Unix milliseconds, from 1 to ${MAX_DEADLINE_MS}`,
    );
    this.generation = memoLength & KEYED ? checkGeneration(r.u32()) : 0;
    demand(
      !this.generation || mayHaveRef(kind),
      `only an account's owner signs with its keys, so a ${kind} has no generation`,
    );
    this.isRow = (first & ROW) !== 0;
    demand(
      this.isRow ? (kind === "pay" || kind === "skipped") && !(first & TAGGED) : kind !== "skipped",
      "only a row of a bulk transfer can be skipped, and any other row is a payment with no tag",
    );
    if (this.isRow) r.take(MARK_BYTES);
    this.listing = kind === "bulk" ? new Listing(r) : undefined;
    if (this.listing) {
      const fees = this.fee * BigInt(this.listing.rows.length);
      demand(
        this.claim && fees < 2n ** 63n,
        "a bulk transfer needs a ref, and the fees of its rows must fit in 63 bits",
      );
      this.fee = this.listing.number ? 0n : fees;
    }
    demand(
      (kind !== "bulk" && kind !== "skipped") || (!this.amount && !this.memo.length && equal(this.toKey, this.fromKey)),
      "a bulk transfer, or a skipped row, is of 0 to its own sender, and has no memo",
    );
    this.approval = kind === "rekey" ? Approval.read(r, this.toKey) : undefined;
    this.holdSeconds = kind === "hold" ? r.u32() : 0;
    this.link = kind === "exchange" ? r.take(LINK_BYTES) : undefined;
    const isTaken = kind === "take" || kind === "exchange";
    this.pocket = isTaken || kind === "hold" ? Pocket.read(r) : undefined;
    // Rule version 1 knew no mark, so a payment from a marked address has a policy only if that address's own follows.
    const rest = bytes.subarray(r.offset);
    const ownsSender = isMarked(this.fromKey) && namesPolicy(this.fromKey, rest.subarray(0, 2 + 32 * (rest[1] ?? 0)));
    this.policy = isTaken
      ? this.pocket!.takers
      : !this.isRow && (kind === "seize" || ownsSender || this.generation)
        ? Policy.read(r)
        : undefined;
    this.unsigned = bytes.subarray(0, r.offset);
    this.currency = this.policy || this.isRow || kind === "return" ? currencyOf(this.fromKey) : 0;
    demand(this.amount > 0n || !needsAmount(kind) || (this.isClose && !this.isRow), "the amount must be above 0");
    demand(this.memo.length <= MAX_MEMO_BYTES, `a memo has at most ${MAX_MEMO_BYTES} bytes`);
    demand(!(kind === "seize" && ownsSender), "a policy cannot seize from its own account");
    if (!this.isRow && (this.policy || kind !== "pay")) checkSecondVersion(this);
  }

  get from(): string {
    return toAddress(this.fromKey);
  }

  get to(): string {
    return toAddress(this.toKey);
  }

  /** The 32 hex digits that stand for its payment, which the ledger pays once. See `namedRef`. */
  get ref(): string | undefined {
    return this.claim?.ref;
  }

  /** The height up to which the sender has proven its ref unused. With 0 the transfer needs its exact nonce. */
  get since(): number {
    return Number(this.claim?.since ?? 0);
  }

  /** Whether `nonce` is its number among its sender's transfers. */
  get isExact(): boolean {
    return this.since === 0 && !(this.isRow && this.claim);
  }

  /** Whether it only uses its ref up. Its receipt proves that the ref will never be paid. */
  get isClose(): boolean {
    return this.claim !== undefined && this.kind === "pay" && this.amount === 0n && equal(this.toKey, this.fromKey);
  }

  /** Whether a pocket pays its own home, at the deadline or because its takers cancel. That is no deposit. */
  get isRefund(): boolean {
    return this.kind === "return" || (this.pocket !== undefined && this.to === this.pocket.home);
  }

  get cost(): bigint {
    return this.amount + this.fee;
  }

  /** Whether a block at this height is too late for it, whatever its date. */
  expiredAt(height: number): boolean {
    return this.validUntil !== 0 && height > this.validUntil;
  }

  /** Whether the two were signed for one payment. Only a tag or a ref can show that. */
  isSamePayment(other: Unsigned): boolean {
    if (this.ref) return this.ref === other.ref && equal(this.fromKey, other.fromKey) && this.hasTermsOf(other);
    return this.tag.length > 0 && this.equalButForFee(other);
  }

  /** Compares what a ref stands for. The rest may change each time that its transfer is signed. */
  hasTermsOf({ kind, toKey, amount, holdSeconds, memo, approval, listing }: Unsigned): boolean {
    if (this.listing?.hash !== listing?.hash) return false;
    const isAlike = this.kind === kind && this.amount === amount && this.holdSeconds === holdSeconds;
    return isAlike && equal(this.toKey, toKey) && equal(this.memo, memo) && isSameChange(this.approval, approval);
  }

  /** Whether the two bodies differ in nothing but the fee. No leg of an exchange stands for another, since its partner differs. */
  equalButForFee(other: Unsigned): boolean {
    return !this.link && equal(bodyAtFee(this, 0n), bodyAtFee(other, 0n));
  }

  /** The hash of the signed message. It leaves out the signatures, so it is the same whoever signed, and in a forged copy. */
  id(chainId: string): string {
    return toHex(hashOf("transfer", chainBytes(chainId), signedPart(this.unsigned)));
  }
}

function signedPart(unsigned: Uint8Array): Uint8Array {
  const [first, memoLength] = [unsigned[0]!, unsigned[MEMO_LENGTH_AT]];
  if (KINDS[(first & (ROW | KIND_BITS)) - 1] !== "bulk") return unsigned;
  return withoutRows(unsigned, MEMO_LENGTH_AT + 1 + REF_BYTES + 8 + (first & DATED ? 8 : 0) + (memoLength ? 4 : 0));
}

export const isByFreezer = (kind?: TransferKind) => kind === "freeze" || kind === "unfreeze" || kind === "admit";
/** Whether a transfer of this kind would do nothing if it paid nothing. */
export const needsAmount = (kind?: TransferKind) =>
  !isByFreezer(kind) && kind !== "rekey" && kind !== "bulk" && kind !== "skipped";
export const mayHaveRef = (kind: TransferKind = "pay") =>
  kind === "pay" || kind === "hold" || (!needsAmount(kind) && kind !== "skipped");
/** Whether an account refuses a transfer once it has sent a ref. */
export const isFencedOff = ({ tag, kind }: Unsigned) => tag.length > 0 && mayHaveRef(kind);

/** Checks what rule version 2 asks of every transfer, beyond what version 1 did. */
export function checkSecondVersion(t: Unsigned): void {
  const { kind, fromKey, toKey, currency, policy, pocket } = t;
  demand(
    policy || !isMarked(fromKey) || kind === "return",
    "the sender is the address of a policy, and that policy does not follow the body",
  );
  demand(currency < MAX_CURRENCIES, `there is no currency ${currency}`);
  checkReceiver(kind, fromKey, toKey, t.amount);
  demand(!isPocket(fromKey) || !(kind === "pay" || !needsAmount(kind)), "the sender is a pocket, which has no owner");
  if (kind === "return")
    demand(
      isPocket(fromKey) && ![t.fee, t.validUntil, t.deadlineMs, t.memo.length, t.tag.length].some(Boolean),
      NOT_A_RETURN,
    );
  if (!pocket) return;
  demand(!t.link || t.link[0]! <= 1, "a leg of an exchange is the first, 0, or the second, 1");
  demand(pocket.address === (kind === "hold" ? t.to : t.from), "the terms are not those of the pocket");
  demand(t.validUntil, "a hold, a take or an exchange must expire");
  if (kind !== "hold") return demand(t.isRefund || t.to === pocket.payee, "a pocket pays only its payee or its home");
  demand(t.from === pocket.home, "only a pocket's home can hold money in it");
  checkHoldSeconds(t.holdSeconds);
}

const NOT_A_RETURN = "a return is from a pocket, has no fee, expiry, memo or tag, and has zeros for a signature";

/** Covers all that is signed in a leg of an exchange, but for the hash of its partner. */
export function legHash({ unsigned, pocket }: Unsigned): Uint8Array {
  const termsAt = unsigned.length - pocket!.bytes.length;
  return hashOf("leg", unsigned.subarray(0, termsAt - 32), unsigned.subarray(termsAt));
}

/** Checks that two transfers are the legs of one exchange, in this order. */
export function checkPair(first: Unsigned, second: Unsigned): void {
  const names = (leg: Unsigned, place: number, other: Unsigned) =>
    equal(leg.link!, concat(Uint8Array.of(place), legHash(other)));
  demand(
    first.link && second.link && names(first, 0, second) && names(second, 1, first),
    "the two legs of an exchange must be side by side, the first before the second",
  );
  demand(first.from !== second.from, "an exchange is between two pockets, and both legs are from one");
  demand(equal(first.policy!.bytes, second.policy!.bytes), "both pockets of an exchange must have the same takers");
  demand(
    first.validUntil === second.validUntil && first.deadlineMs === second.deadlineMs,
    "both legs of an exchange must expire at the same height and time",
  );
}

export function checkReceiver(kind: TransferKind | undefined, from: Uint8Array, to: Uint8Array, amount = 1n): void {
  demand(
    !isPocket(to) || kind === "hold" || !amount,
    "the receiver is a pocket, to which only its home can bring money, by a hold",
  );
  demand(
    currencyOf(to) === currencyOf(from),
    "the receiver holds another currency than the sender; ask for an address in the sender's",
  );
  demand(
    kind !== "freeze" || !(equal(to, from) || isNetworkAccount(to)),
    "neither the freezer nor the network's account can be frozen",
  );
}

/** `checkReceiver` for what is yet to be signed. The rules allow the address of zeros, but its money is lost. */
export function checkNewReceiver(kind: TransferKind | undefined, from: Uint8Array, to: Uint8Array, amount = 1n): void {
  demand(to.some(Boolean), "the address of zeros is nobody's");
  checkReceiver(kind, from, to, amount);
}

/** The bytes that each key signs. */
export const messageOf = (chainId: string, unsigned: Uint8Array) =>
  tagged("transfer", chainBytes(chainId), signedPart(unsigned));

/** Has a signer sign. It checks the signature, since a wallet that stored a wrong one would never get past that nonce. */
export async function signatureOf(signer: Signer, message: Uint8Array): Promise<Uint8Array> {
  const signature = await signer.sign(message);
  demand(
    signer instanceof PrivateKey || (await verifyQuickly(signer.publicKey, message, signature)),
    "the signer's signature does not match its public key",
  );
  return signature;
}

/** Signs the body of a transfer from a plain key. */
export const signBody = async (chainId: string, signer: Signer, body: Uint8Array): Promise<Transfer> =>
  Transfer.parse(concat(body, await signatureOf(signer, messageOf(chainId, body))));

/** A well-formed transfer. Its signatures may still be wrong. */
export class Transfer extends Unsigned {
  readonly bytes: Uint8Array;
  /** The keys that are said to have signed. Other keys of the policy would make a transfer with the same id. */
  readonly signedBy: readonly Uint8Array[];

  private constructor(bytes: Uint8Array, r: Reader) {
    super(bytes, r);
    this.bytes = bytes;
    this.signedBy = this.kind === "return" || this.isRow ? [] : [this.fromKey];
    if (this.kind === "return") demand(!r.take(SIGNATURE_BYTES).some(Boolean), NOT_A_RETURN);
    if (this.policy) this.signedBy = this.policy.readSigners(r);
    r.take(this.signedBy.length * SIGNATURE_BYTES);
  }

  /** Reads the wire format, or its hex. */
  static parse(data: Uint8Array | string): Transfer {
    const bytes = typeof data === "string" ? fromHex(data) : data;
    return Reader.whole(bytes, (r) => new Transfer(bytes, r));
  }

  /** Signs for a plain key's account, with a nonce of the caller's choosing. A Wallet chooses them safely. */
  static sign(chainId: string, key: PrivateKey, terms: Body): Transfer {
    checkBody(terms);
    const body = bodyOf(key.publicKey, terms);
    return Transfer.parse(concat(body, key.sign(messageOf(chainId, body))));
  }

  /** `sign` for any signer. */
  static async signWith(chainId: string, signer: Signer, terms: Body): Promise<Transfer> {
    checkBody(terms);
    return signBody(chainId, signer, bodyOf(signer.publicKey, terms));
  }

  /** What sends all of a due pocket home. It needs no key, and everyone makes the same bytes. */
  static returnOf({ address, home }: Pocket, { balance, nonce }: { balance: bigint; nonce: number }): Transfer {
    const body = bodyOf(parseAddress(address), { kind: "return", to: home, amount: balance, nonce });
    return Transfer.parse(concat(body, new Uint8Array(SIGNATURE_BYTES)));
  }

  /** The rows that follow a bulk transfer in its block. For one that no block has, each is as it would be if it were paid, but for the nonce of one with no ref. */
  rows(): Transfer[] {
    const { bytes, listing, fromKey, validUntil, deadlineMs } = this;
    if (!listing) return [];
    const seed = hashOf("rows", bytes.subarray(0, listing.start + HEAD_BYTES));
    const [network, fee] = [
      bytes.subarray(listing.start, listing.start + NETWORK_BYTES),
      bytes.subarray(FEE_AT, NONCE_AT),
    ];
    const options = bytes.subarray(MEMO_LENGTH_AT + 1 + REF_BYTES + 8, listing.start);
    const [since, nonce, until] = [u64(this.claim!.since), bytes.subarray(NONCE_AT, VALID_UNTIL_AT), u64(validUntil)];
    const first = (kind: TransferKind) => (KINDS.indexOf(kind) + 1) | ROW | (bytes[0]! & DATED);
    return listing.rows.map(({ toKey, amount, memo, ref }, i) => {
      const number = listing.number ? u64(listing.number + i) : nonce;
      const mark = [network, hashParts(seed, u16(i)).subarray(0, MARK_BYTES - NETWORK_BYTES)];
      const parts =
        listing.number && !listing.isPaid(i)
          ? [
              Uint8Array.of(first("skipped")),
              fromKey,
              fromKey,
              u64(0),
              fee,
              number,
              until,
              Uint8Array.of(0),
              options.subarray(0, deadlineMs ? 8 : 0),
            ]
          : [
              Uint8Array.of(first("pay") | (ref ? CLAIMING : 0)),
              fromKey,
              toKey,
              u64(amount),
              fee,
              ref ? nonce : number,
              until,
              Uint8Array.of(memo.length | bytes[MEMO_LENGTH_AT]!),
              memo,
              ...(ref ? [fromHex(ref), since] : []),
              options,
            ];
      return Transfer.parse(concat(...parts, ...mark));
    });
  }

  /** How many plain payments it counts as in a request. A bulk transfer goes by its bytes. */
  get weight(): number {
    return Math.max(
      this.signedBy.length + (this.approval?.signedBy.length ?? 0),
      Math.ceil(this.bytes.length / MAX_PLAIN_BYTES),
    );
  }

  get hex(): string {
    return toHex(this.bytes);
  }

  /** Whether it was signed for this chain. In a seizure, only the settings say whether the signers are the seizer. With a generation, only the state says whether they are the sender's. A row never was: only its receipt shows that. */
  verify(chainId: string): boolean {
    return !this.isRow && this.#checkEach(chainId, verifySignature).every(Boolean);
  }

  /** `verify` for a transfer that its own wallet has kept. Of a row it shows only that its bulk transfer named this chain. */
  isSignedFor(chainId: string): boolean {
    return this.isRow
      ? chainId.startsWith(toHex(this.bytes.subarray(-MARK_BYTES, NETWORK_BYTES - MARK_BYTES)))
      : this.verify(chainId);
  }

  /** `verify`, for many at once. */
  async verifyQuickly(chainId: string): Promise<boolean> {
    return !this.isRow && (await Promise.all(this.#checkEach(chainId, verifyQuickly))).every(Boolean);
  }

  #checkEach<T>(chainId: string, check: SignatureCheck<T>): T[] {
    const own = checkLast(this.bytes, this.signedBy, messageOf(chainId, this.unsigned), check);
    return this.approval ? [...own, ...this.approval.checkEach(chainId, check)] : own;
  }
}
