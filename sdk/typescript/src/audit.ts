// Holding an account's movements to its proven balances.

import type * as api from "./api.js";
import { demand, equal, fromHex, InvalidError, Reader } from "./codec.js";
import { within } from "./deadline.js";
import { type Earning, feesEarned, supplyRises } from "./earnings.js";
import { isRefusal, isUnavailable, ProblemError } from "./errors.js";
import {
  after,
  BUNDLE_TRANSFERS,
  compare,
  type Cursor,
  Feed,
  HOLE_PATIENCES,
  holeAt,
  HoledOmissionError,
  HoleError,
  NoOpeningError,
  OmissionError,
  TURN_MS,
} from "./incoming.js";
import { parseAddress, toAddress } from "./keys.js";
import { isMarked, isNetworkAccount, isSwept } from "./policy.js";
import { readAccountProof } from "./proofs.js";
import { accountPath, type Prover } from "./prover.js";
import type { Transfer } from "./transfer.js";
import { type Account, checkAccount, type Paid, type Receipt } from "./verifier.js";

/** One line of a statement. It changes the balance by `in - out - fee`. */
export interface Movement {
  /**
   * `self` is a payment to the account itself, and `fees` its share of those of a block that it produced. `seized` was
   * taken from this account, and `seizure` from another for this one. A `freeze`, `unfreeze`, `admit` or `rekey` is of this
   * account, or by it. `supply` is a rise of the currency's supply, which goes to the issuer. A `hold` goes from a
   * pocket's home to the pocket, a `take` or an `exchange` from there to its payee, and a `refund` back home. A `bulk`
   * transfer moves nothing itself, and each of its rows has a line after it. Of one that was `skipped`, only the fee moves.
   */
  kind:
    | "received"
    | "sent"
    | "self"
    | "fees"
    | "seized"
    | "seizure"
    | "freeze"
    | "unfreeze"
    | "admit"
    | "rekey"
    | "supply"
    | "hold"
    | "take"
    | "exchange"
    | "refund"
    | "bulk"
    | "skipped";
  timeMs: number;
  height: number;
  in: bigint;
  out: bigint;
  /** What this account paid. */
  fee: bigint;
  /** After it. */
  balance: bigint;
  /** These are absent for `fees` and `supply`, which are no transfers. */
  id?: string;
  counterparty?: string;
  memo?: Uint8Array;
}

/** An audit holds at most so many receipts, or else movements without their receipts. It reads a longer backlog twice. */
const MAX_HELD_RECEIPTS = 1 << 15;
const MAX_HELD_MOVEMENTS = 1 << 18;
/** How long an audit goes on without the word of a gateway that has failed to give it. */
export const EXCUSED_MS = 60_000;

/** The chain does not bear a cursor out. Either it was mistyped, or blocks before it have been replaced. */
export class CursorError extends InvalidError {
  override name = "CursorError";
  constructor(more = "") {
    super(`the cursor's balance and nonce are not the account's at that place${more}`);
  }
}

/** The movements do not lead to the proven balance. */
class ShortfallError extends OmissionError {}

const missing = (nonce: number) =>
  new ShortfallError(`the history lacks some payments from the account: nonce ${nonce}`);

/** A movement, and what an audit needs to know of it. */
export interface Entry {
  movement: Movement;
  /** Just after it. */
  next: Cursor;
  /** Of a payment from the account: the least that it can have used. */
  nonce?: number;
  /** It used just that one. A transfer with a ref need not say which it used. */
  isExact?: boolean;
  /** Fees too small to create the account. */
  belowReserve?: boolean;
  /** Of a credit, if the audit keeps them. */
  receipt?: Receipt;
}

/** What the gateways have given of an account's transfers, from one place to another. */
interface Stretch {
  from: Cursor;
  end: Cursor;
  entries: Entry[];
  /** That no gateway has filled, in order. */
  holes: HoleError[];
  /** The gateways. */
  sources: Set<number>;
}

export type Proven = Required<Account>;

export const isKnown = ({ balance, nonce }: Cursor) => balance != null && nonce != null;
/** Whether nothing can have moved between a cursor and a later proven balance. */
const isLevel = (at: Cursor, later: Cursor) =>
  isKnown(at) && isKnown(later) && BigInt(at.balance!) === BigInt(later.balance!) && at.nonce === later.nonce;

/** Accounts never move, so a proven position tells. */
export const isInGenesis = (prover: Prover, latest: Account) => latest.position < prover.genesis.file.opening.accounts;

/**
 * Where to begin an audit that must cover all from a cursor on: at a known balance. With `patient`, it throws a
 * `NoOpeningError` only once every gateway has refused.
 */
export async function knownBefore(
  prover: Prover,
  address: string,
  from: Cursor,
  latest: Proven,
  { patient, signal }: { patient: boolean; signal: AbortSignal },
): Promise<Cursor> {
  if (from.height === 0) from = { ...from, height: 1, index: 0 };
  if (isKnown(from) || from.gap) return from;
  if (compare(from, latest.next) >= 0) return latest.next;
  const beginning = (balance: bigint | string, nonce = 0) => ({ height: 1, index: 0, balance: String(balance), nonce });
  const { dev } = prover.genesis.file.opening;
  const isLaterCurrency = isSwept(address) && prover.genesis.settings.ruleVersion === 1;
  if (!isInGenesis(prover, latest) || isLaterCurrency) return beginning(0n);
  if (dev) return beginning(dev.balance);
  const { balance, nonce } = await openingOf(prover, address, patient, signal);
  return beginning(balance, nonce);
}

/** An account of the genesis as it was there. Its nonce is above 0 only on a refounded network. */
export function openingOf(prover: Prover, address: string, patient: boolean, signal: AbortSignal) {
  const { root } = prover.genesis.file.opening;
  const request = {
    path: `${accountPath(address)}/opening`,
    tokenless: true,
    goal: patient ? "fetch" : "search",
  } as const;
  const check = ({ proof }: api.Opening) =>
    checkAccount(Reader.whole(fromHex(proof), readAccountProof), fromHex(root), address);
  return prover.gateways.call(request, signal, check).catch((error) => {
    throw isRefusal(error) || isUnavailable(error) ? new NoOpeningError(error) : error;
  });
}

/**
 * Each payment from the account raises its nonce by 1, so the nonce shows any that is missing. All other movements add to
 * the balance, and each is proven. So if those that a gateway gave lead from a known balance to a proven one, it has left
 * none out.
 *
 * No movement is given on before that is shown. A backlog that is too long to hold is first only added up. Once the sum
 * is right, so is each balance on the way, and the backlog is read again from one such balance to the next.
 */
export class Audit {
  /** All before it has been given on. */
  at: Cursor = { height: 0, index: 0 };
  /** Movements at a time. */
  most: number;
  /** What the last movements that followed no known balance were worked back to. */
  workedBack?: { opening: bigint; complete: boolean };
  /** The known balances ahead, in a backlog that has been added up. */
  waypoints: Cursor[] = [];
  /** Those may change neither the balance nor the nonce. */
  wantsFreezes = false;
  readonly #prover: Prover;
  readonly #key: Uint8Array;
  readonly #feed: Feed;
  readonly #keepsReceipts: boolean;
  readonly #isForCredits: boolean;
  readonly #excused: number[];

  get stock() {
    return this.#feed.stock;
  }

  constructor(prover: Prover, address: string, wantedFrom: number, wait?: Paid) {
    this.#prover = prover;
    this.#key = parseAddress(address);
    demand(!isNetworkAccount(this.#key), "the network's account has no list of credits");
    this.#feed = new Feed(prover, { address, wait: "confirmed", incoming: false });
    this.#feed.wantedFrom = wantedFrom;
    this.#keepsReceipts = wait === "confirmed";
    this.most = this.#keepsReceipts ? MAX_HELD_RECEIPTS : MAX_HELD_MOVEMENTS;
    this.#isForCredits = wait !== undefined;
    if (wait && wait !== "confirmed") [this.stock.status, this.stock.room] = [wait, MAX_HELD_RECEIPTS];
    this.#excused = prover.gateways.urls.map(() => -Infinity);
  }

  /**
   * Returns the next movements up to a proven balance, and goes past them. If they do not add up, and no hole explains
   * that, it gives every gateway its turn, and one that lags some time.
   */
  async next(latest: Proven, signal: AbortSignal): Promise<Entry[]> {
    const mayHideFreezes = this.wantsFreezes && compare(this.at, latest.next) < 0;
    if (isLevel(this.at, latest.next) && !mayHideFreezes) return (([this.at, this.waypoints] = [latest.next, []]), []);
    const [{ gateways }, count] = [this.#prover, this.#excused.length];
    const [first, began] = [this.#feed.gateway, performance.now()];
    this.#feed.earlyHole = undefined;
    for (let tries = 1; ; tries++) {
      try {
        return await this.#try(latest, signal);
      } catch (error) {
        const waited = performance.now() - began >= HOLE_PATIENCES * gateways.patienceMs;
        if (!(error instanceof OmissionError)) throw error;
        const { earlyHole } = this.#feed;
        if (count === 1 || (tries > count && waited))
          throw earlyHole ? new HoledOmissionError(error, earlyHole) : error;
        gateways.report(this.#feed.gateway, error);
        if (tries >= count) await gateways.pause(tries, signal);
        if (signal.aborted) throw error;
        gateways.preferred = (first + tries) % count; // the list of tenures comes from it too
        this.#feed.turnTo(gateways.preferred);
        this.#feed.keptUntil = performance.now() + TURN_MS; // or a liar could take over from a slow gateway every time
      }
    }
  }

  async #try(latest: Proven, signal: AbortSignal): Promise<Entry[]> {
    if (!isKnown(this.at)) return this.#tryUnproven(latest, signal);
    [this.#feed.mayGuess, this.#feed.guessed] = [!this.wantsFreezes, false];
    return this.#addUpAll(latest, false, signal)
      .finally(() => (this.#feed.mayGuess = false))
      .catch((error) => {
        if (!this.#feed.guessed || signal.aborted) throw error;
        return this.#addUpAll(latest, false, signal); // a gateway that is silent may have what is missing
      });
  }

  /**
   * Adds up every stretch as far as the next known balance, and returns the first one's movements. Few accounts earn
   * fees or issue money, so it looks for those in every stretch only once the sum has fallen short.
   */
  async #addUpAll(latest: Proven, fellShort: boolean, signal: AbortSignal): Promise<Entry[]> {
    const [goal = latest.next, ...later] = this.waypoints;
    const most = this.waypoints.length > 0 ? Infinity : this.most; // no gateway can prove more than were added up
    const passed: Cursor[] = [];
    let [first, hole]: [Entry[]?, HoleError?] = [];
    for (let at = this.at; at !== goal; passed.push(at)) {
      const stretch = await this.#read(at, goal, most, signal);
      // A caller that accepts only what is lost for good must not pass a hole that may yet be filled.
      for (const met of stretch.holes) if (!hole || (hole.lost && !met.lost)) hole = met;
      const books = await this.#addUp(stretch, latest, fellShort, signal).catch((error) => {
        if (error instanceof ShortfallError && passed.length > 0 && !fellShort) return undefined;
        throw (error instanceof ShortfallError && hole) || error;
      });
      if (!books) return this.#addUpAll(latest, true, signal);
      [first, at] = [first ?? books.entries, books.at];
    }
    [this.at, this.waypoints] = [passed[0]!, passed.slice(1).concat(later)];
    return first!;
  }

  /** Gives balances to a stretch that begins at a known one. If it ends at a known one too, the movements must lead there. */
  async #addUp(
    stretch: Stretch,
    latest: Proven,
    fellShort: boolean,
    signal: AbortSignal,
  ): Promise<{ entries: Entry[]; at: Cursor }> {
    const { from, end } = stretch;
    let books = pass(from, stretch.entries);
    if (books instanceof Error || (isKnown(end) ? !isLevel(books.at, end) : fellShort))
      books = pass(from, await this.#withEarnings(stretch, latest, signal));
    if (books instanceof Error) throw books;
    if (!isKnown(end)) return books;
    const [nonce, short] = [books.at.nonce!, BigInt(end.balance!) - BigInt(books.at.balance!)];
    if (nonce < end.nonce!) throw missing(nonce);
    if (nonce > end.nonce! || short < 0n) throw new CursorError();
    if (short > 0n) throw new ShortfallError(`credits of ${short} are missing up to block ${end.height - 1}`);
    return { entries: books.entries, at: end };
  }

  /** A stretch's transfers together with the rises of supply or the fees that the account got in it. */
  async #withEarnings(stretch: Stretch, latest: Proven, signal: AbortSignal): Promise<Entry[]> {
    const [{ from, end }, kind] = [stretch, isMarked(this.#key) ? "supply" : "fees"] as const;
    const search =
      kind === "supply"
        ? supplyRises(this.#prover, this.#key, from.height, end.height - 1, latest.header, signal)
        : this.#feesIn(stretch, signal);
    const earned = await search.catch((error) => {
      // It may be a liar's, while the others were busy.
      throw isRefusal(error)
        ? new OmissionError(`the search for fees earned or supply issued was refused (${error})`)
        : error;
    });
    const entries = earned.map(({ header: { timeMs, height }, amount, belowReserve }) => ({
      movement: { kind, timeMs, height, in: amount, out: 0n, fee: 0n, balance: 0n },
      next: { height: height + 1, index: 0 },
      belowReserve,
    }));
    return stretch.entries.concat(entries).sort((a, b) => a.movement.height - b.movement.height); // both follow transfers
  }

  /** The fees that the account earned in a stretch, outside its holes. */
  async #feesIn({ from, end, holes }: Stretch, signal: AbortSignal): Promise<Earning[]> {
    let [fees, first] = [[] as Earning[], from.height];
    for (const hole of [...holes, { firstHeight: end.height, lastHeight: end.height }]) {
      fees = fees.concat(await feesEarned(this.#prover, this.#key, first, hole.firstHeight - 1, signal));
      first = hole.lastHeight + 1;
    }
    return fees;
  }

  /**
   * Returns the next movements after a place with no known balance: in a gap that the caller of `incoming` has accepted,
   * or for a statement that will not be complete. All that can be done for them is to ask every gateway.
   */
  async #tryUnproven(latest: Proven, signal: AbortSignal): Promise<Entry[]> {
    const [began, { gap }] = [performance.now(), this.at];
    const stretch = await this.#read(this.at, gap ? { ...gap, index: 0 } : latest.next, this.most, signal);
    if (!gap && stretch.holes[0]) throw stretch.holes[0]; // no balance can be worked back through a hole
    await this.#corroborate(stretch, performance.now() - began, signal);
    signal.throwIfAborted();
    const entries = gap ? stretch.entries : this.#workBack(await this.#withEarnings(stretch, latest, signal), latest);
    if (gap) for (const entry of entries) entry.next.gap = gap;
    this.at = isKnown(stretch.end) ? stretch.end : { ...stretch.end, gap };
    return entries;
  }

  /** Gives balances to movements that follow no known one. */
  #workBack(entries: Entry[], latest: Proven): Entry[] {
    const fill = (some: Entry[]) => {
      let { balance, nonce } = latest;
      for (let i = some.length - 1; i >= 0 && balance >= 0n; i--) {
        const entry = some[i]!;
        [entry.movement.balance, entry.next] = [balance, { ...entry.next, balance: String(balance), nonce }];
        if (entry.nonce !== undefined && (entry.nonce > --nonce || (entry.isExact && entry.nonce < nonce)))
          throw missing(nonce);
        balance += entry.movement.out + entry.movement.fee - entry.movement.in;
      }
      return { balance, nonce };
    };
    // Fees below the reserve are earned only by an account that exists. If it existed, counting them
    // leaves a balance of at least 0 to start from. If not, they went to the network, and it started at 0.
    let doubtful = 0;
    while (entries[doubtful]?.belowReserve) doubtful++;
    let start = fill(entries);
    if (start.balance < 0n) {
      start = fill((entries = entries.slice(doubtful)));
      if (start.balance !== 0n) throw new OmissionError("the history does not add up to the proven balance");
    }
    const opensAtZero = !this.#prover.genesis.settings.earlierChain;
    if (compare(this.at, { height: 1, index: 0 }) === 0 && start.nonce > 0 && opensAtZero)
      throw missing(start.nonce - 1);
    // Had a credit been left out, working back would have ended above 0. Had a payment, a nonce would be missing.
    this.workedBack = { opening: start.balance, complete: start.balance === 0n && start.nonce === 0 && doubtful === 0 };
    return entries;
  }

  /** Returns the account's transfers from one place to another, going past holes. It stops early once it has `most`. */
  async #read(from: Cursor, end: Cursor, most: number, signal: AbortSignal): Promise<Stretch> {
    const [stretch, feed]: [Stretch, Feed] = [{ from, end, entries: [], holes: [], sources: new Set() }, this.#feed];
    feed.sources = stretch.sources;
    for (let at = from; ;) {
      feed.rewind(at, end.index > 0 ? end.height : end.height - 1);
      try {
        for await (const receipts of feed.blocks(signal)) {
          stretch.entries.push(...this.#entriesOf(receipts, end));
          if (compare(feed.proven, end) >= 0) break;
          if (stretch.entries.length >= most) return { ...stretch, end: feed.proven };
        }
        return stretch;
      } catch (error) {
        if (!(error instanceof HoleError)) throw error;
        stretch.holes.push(error);
        at = error.next;
      }
    }
  }

  #entriesOf(receipts: Receipt[], end: Cursor): Entry[] {
    // Rule version 1 paid any address in currency 0, and the network took that money at the switch.
    const wasSwept = ({ kind, policy }: Transfer) => kind === "pay" && !policy && isSwept(this.#key);
    return receipts
      .filter((receipt) => compare(receipt, end) < 0 && !wasSwept(receipt.transfer))
      .map((receipt) => {
        const { transfer: t, timeMs, height, id } = receipt;
        const [pays, isPaid] = [equal(t.fromKey, this.#key), equal(t.toKey, this.#key)];
        const movement: Movement = {
          kind: kindOf(t, pays, isPaid),
          timeMs,
          height,
          in: isPaid ? t.amount : 0n,
          out: pays ? t.amount : 0n,
          fee: pays ? t.fee : 0n,
          balance: 0n,
          id,
          counterparty: this.#isForCredits ? undefined : toAddress(pays ? t.toKey : t.fromKey),
          memo: t.memo.slice(),
        };
        const more = pays ? { nonce: t.nonce, isExact: t.isExact } : this.#keepsReceipts && { receipt };
        return { movement, next: after(receipt), ...more };
      });
  }

  /** Adds what other gateways prove in the same part of the chain. One that fails or lags is soon left out. */
  async #corroborate(stretch: Stretch, tookMs: number, signal: AbortSignal): Promise<void> {
    const [{ gateways }, { sources }] = [this.#prover, stretch];
    for (const gateway of this.#excused.keys()) {
      if ((sources.size === 1 && sources.has(gateway)) || performance.now() < this.#excused[gateway]!) continue;
      const [theirs, timeoutMs] = [[] as Entry[], gateways.patienceMs + 2 * tookMs];
      await within({ signal, timeoutMs }, (limit) => this.#readAt(gateway, stretch.end, theirs, limit)).catch(
        (error) => {
          this.#excused[gateway] = performance.now() + EXCUSED_MS;
          if (!signal.aborted) gateways.report(gateway, error);
        },
      );
      const all = stretch.entries.concat(theirs).sort((a, b) => compare(a.next, b.next));
      stretch.entries = all.filter((entry, i) => i === 0 || compare(entry.next, all[i - 1]!.next) !== 0);
      if (stretch.entries.length > this.most + BUNDLE_TRANSFERS) {
        stretch.entries.length = this.most;
        stretch.end = stretch.entries.at(-1)!.next;
      }
    }
  }

  /** `#read` from one gateway. It passes over that gateway's holes, and waits for one that is busy or behind. */
  async #readAt(gateway: number, end: Cursor, entries: Entry[], signal: AbortSignal): Promise<void> {
    for (let [from, misses] = [this.at, 0]; compare(from, end) < 0 && entries.length <= this.most + BUNDLE_TRANSFERS;) {
      signal.throwIfAborted();
      let more = false;
      try {
        const page = await this.#feed.page(gateway, from, BUNDLE_TRANSFERS, signal);
        entries.push(...this.#entriesOf(page.receipts, end));
        [from, more] = [page.next, page.more];
      } catch (error) {
        const hole = holeAt(error, from);
        if (hole) [from, more] = [{ height: hole.last_height + 1, index: 0 }, true];
        else if (!(error instanceof ProblemError && error.retry)) throw error;
      }
      if (!more && compare(from, end) < 0) await this.#prover.gateways.pause(misses++, signal);
    }
  }

  /**
   * Asks a gateway for a receipt beyond the audit. If it has one, no older balance is taken from any other, since every
   * receipt raises the floor.
   */
  async probe(gateway: number, signal: AbortSignal): Promise<void> {
    this.#feed.proven = this.at;
    const deadline = { signal, timeoutMs: this.#prover.gateways.patienceMs / 2 };
    await within(deadline, (limit) => this.#feed.hasReceipt(gateway, limit)).catch(() => undefined); // one that fails has proven nothing
  }
}

function kindOf({ kind, isRefund }: Transfer, pays: boolean, isPaid: boolean): Movement["kind"] {
  if (kind === "return" || isRefund) return "refund";
  if (kind === "seize") return pays ? "seized" : "seizure";
  if (kind !== "pay") return kind;
  return !pays ? "received" : isPaid ? "self" : "sent";
}

/** Whether it is a deposit. Nothing else that brings money is a customer's payment. */
export const isCredit = ({ movement, nonce }: Entry) =>
  nonce === undefined && movement.in > 0n && ["received", "take", "exchange"].includes(movement.kind);

/** Works forward from a cursor. Returns the movements that took place, with their balances, and the cursor after them. */
function pass(at: Cursor, all: Entry[]): { entries: Entry[]; at: Cursor } | Error {
  let [balance, nonce] = [BigInt(at.balance!), at.nonce!];
  const entries: Entry[] = [];
  for (const entry of all) {
    const { movement: m } = entry;
    if (entry.belowReserve && balance === 0n && nonce === 0) continue; // those fees went to the network
    if (entry.nonce !== undefined) {
      if (entry.nonce > nonce) return missing(nonce);
      if (entry.nonce < nonce++ && entry.isExact) return new CursorError();
    }
    m.balance = balance += m.in - m.out - m.fee;
    if (balance < 0n) return new ShortfallError(`credits are missing before block ${m.height}`);
    at = entry.next = { ...entry.next, balance: String(balance), nonce };
    entries.push(entry);
  }
  return { entries, at };
}
