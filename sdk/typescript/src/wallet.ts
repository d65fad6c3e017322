import { MAX_BATCH } from "./api.js";
import type { Client } from "./client.js";
import { demand, equal, utf8 } from "./codec.js";
import { type Deadline, sleep, within } from "./deadline.js";
import { parseAddress, type Signer, toAddress } from "./keys.js";
import { addTo, type Outcome, type SendOptions } from "./outcome.js";
import type { Prover } from "./prover.js";
import type { Settings } from "./settings.js";
import type { Signed, Store } from "./store.js";
import { post, pursue } from "./submit.js";
import { memoBytes, newTag, type Terms, Transfer } from "./transfer.js";
import type { Account } from "./verifier.js";

const MAX_REF_BYTES = 256;
/** How many transfers are signed before timers and the page get a turn. */
const SIGNATURES_PER_TASK = 128;

/** An order to a wallet. With no fee it pays the least in force; any other is raised to that only within `maxFee`. */
export interface Payment extends Terms {
  /**
   * Your own name for the payment, such as an order number. It is not sent. A wallet gives each ref
   * one nonce, ever: ordering it again only finds out what became of the first.
   */
  ref?: string;
}

export class InsufficientFundsError extends Error {
  override name = "InsufficientFundsError";
}

export class FeeAboveLimitError extends Error {
  override name = "FeeAboveLimitError";
}

/** The first payment to an account does not cover the reserve. */
export class BelowReserveError extends Error {
  override name = "BelowReserveError";
}

/** The ref already names another payment. */
export class RefReusedError extends Error {
  override name = "RefReusedError";
}

const larger = (a: bigint, b: bigint) => (a > b ? a : b);

/**
 * Pays from one account, writing each transfer down before it leaves. Calls may overlap. It must be the
 * only wallet that uses its key: two would sign the same nonces. `Client.wallet` makes one.
 */
export class Wallet {
  readonly address: string;
  /**
   * The most that the wallet may pay for one transfer. Up to that, it answers a rise of the least fee by
   * signing its open transfers again at the same nonces, so that only one of each pair can be confirmed.
   * With no limit it signs a new payment at the fee in force, and replaces nothing.
   */
  maxFee?: bigint;
  readonly #client: Client;
  readonly #prover: Prover;
  readonly #key: Signer;
  readonly #store: Store;

  /** The newest that was proven. */
  #account: Account = { balance: 0n, nonce: 0, height: 0 };
  /** Proven, and no older than #account. */
  #settings: Settings;
  /** By nonce, what was signed and could still be confirmed. A nonce has a second transfer only after `cancel`, or a rise of the fee. */
  readonly #open = new Map<number, Transfer[]>();
  /** Whether #open has all that the store has. */
  #loaded = false;
  /** The store held open transfers, which may never have been sent. */
  #leftOver = false;
  #unblocking = false;
  #lastTurn: Promise<unknown> = Promise.resolve();

  constructor(client: Client, prover: Prover, key: Signer, store: Store) {
    this.address = toAddress(key.publicKey);
    this.#client = client;
    this.#prover = prover;
    this.#key = key;
    this.#store = store;
    this.#settings = prover.genesis.settings;
  }

  /**
   * Pays, and waits until the payment is proven confirmed or rejected, or the deadline comes.
   *
   * If it throws, it sent nothing. A timeout does not throw: the outcome is then `pending`, and `send`
   * with the same ref takes it up again.
   */
  async send(payment: Payment, options: SendOptions = {}): Promise<Outcome> {
    return (await this.sendAll([payment], options))[0]!;
  }

  /** `send` for many payments, with outcomes in their order. It signs all or none. */
  sendAll(payments: Payment[], options: SendOptions = {}): Promise<Outcome[]> {
    return within(options, async (signal) => {
      this.#prover.checkGoal(options.wait);
      const transfers = await this.#sign(payments, signal);
      if (this.#leftOver) await this.#unblock(signal);
      return pursue(this.#prover, transfers, options, signal, (pending) => this.#whenStuck(pending, signal));
    });
  }

  /**
   * Races a pending transfer with a payment of 1 to the wallet itself, under the same nonce, and returns
   * what became of the transfer: rejected, or confirmed after all.
   */
  cancel(transfer: Transfer, deadline: Deadline = {}): Promise<Outcome> {
    return within(deadline, async (signal) => {
      demand(transfer.from === this.address, "only a transfer's sender can cancel it");
      const before = await this.#client.check(transfer, { signal });
      if (before.status !== "pending") return before;
      const view = await this.#look(signal);
      const rival = await this.#inTurn(() => this.#review(view).then(() => this.#filler(transfer.nonce)));
      await this.#inTurn(() => this.#save([{ transfer: rival }]));
      await pursue(this.#prover, [rival], {}, signal, (pending) => this.#whenStuck(pending, signal));
      return this.#client.check(transfer, { signal }).catch(() => before);
    });
  }

  /** Runs work once all earlier work has ended. The store, #account and #open are used only in a turn. */
  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const turn = this.#lastTurn.then(work);
    this.#lastTurn = turn.catch(() => undefined);
    return turn;
  }

  /** Returns each payment's transfer, which is in the store by then. */
  async #sign(payments: Payment[], signal: AbortSignal): Promise<Transfer[]> {
    checkRefs(payments);
    // If every payment was signed before, no gateway is needed here, so a retry ends pending at worst.
    const earlier = await this.#inTurn(() => this.#recall(payments));
    if (earlier.every((transfer) => transfer !== undefined)) return earlier;
    const view = await this.#look(signal);
    await this.#checkReceivers(
      payments.filter((_, i) => !earlier[i]),
      view.settings.reserve,
      signal,
    );
    return this.#inTurn(async () => {
      await this.#review(view);
      // Again, since an overlapping call may have signed for the same refs.
      return this.#signMissing(payments, await this.#recall(payments));
    });
  }

  /** Reads the account, and the settings if its proof names others. */
  async #look(signal: AbortSignal): Promise<View> {
    const account = await this.#prover.account(this.address, true, signal);
    const [known, { header }] = [this.#settings, account];
    const current = !header || equal(header.nextSettings, known.hash);
    return {
      account,
      settings: current ? known : await this.#prover.settingsAt(header.height + 1, header.nextSettings, signal),
    };
  }

  /** Refuses a payment that would open an account below the reserve, since it would hold up every later nonce. */
  async #checkReceivers(payments: Payment[], reserve: bigint, signal: AbortSignal): Promise<void> {
    const seen = new Set<string>();
    for (const { to, amount } of payments) {
      if (!seen.has(to) && amount < reserve && !(await this.#prover.isOpen(to, signal))) {
        throw new BelowReserveError(`the first payment to ${to} must be at least ${reserve}`);
      }
      seen.add(to);
    }
  }

  /** What to pay for a transfer, given any fee that was asked for. */
  #feeFor(asked = 0n): bigint {
    const [fee, limit] = [larger(asked, this.#settings.minFee), this.maxFee ?? (asked || this.#settings.minFee)];
    if (fee > limit) throw new FeeAboveLimitError(`the fee would be ${fee}, and the limit is ${limit}`);
    return fee;
  }

  async #recall(payments: Payment[]): Promise<(Transfer | undefined)[]> {
    const transfers = [];
    for (const p of payments) {
      const t = p.ref ? await this.#store.find(p.ref) : undefined;
      if (
        t &&
        !(
          equal(t.fromKey, this.#key.publicKey) &&
          equal(t.toKey, parseAddress(p.to)) &&
          t.amount === BigInt(p.amount) &&
          equal(t.memo, memoBytes(p))
        )
      ) {
        throw new RefReusedError(`the ref "${p.ref}" already names another payment, of ${t.amount} to ${t.to}`);
      }
      transfers.push(t);
    }
    return transfers;
  }

  /**
   * Gives each new payment the lowest free nonce. It signs nothing that the balance does not cover, since
   * that would hold up every later nonce, and go through whenever funds came.
   */
  async #signMissing(payments: Payment[], transfers: (Transfer | undefined)[]): Promise<Transfer[]> {
    const { chainId } = this.#prover.genesis;
    const records: Signed[] = [];
    let { nonce, height } = this.#account;
    for (const [i, p] of payments.entries()) {
      if (transfers[i]) continue;
      demand(
        !p.validUntil || p.validUntil > height,
        `payment ${i + 1} is valid until block ${p.validUntil}, and the chain is at ${height}`,
      );
      while (this.#open.has(nonce)) nonce++;
      const transfer = await Transfer.signWith(chainId, this.#key, {
        ...p,
        fee: this.#feeFor(p.fee),
        nonce: nonce++,
        tag: newTag(),
      });
      transfers[i] = transfer;
      if (records.push({ ref: p.ref, transfer }) % SIGNATURES_PER_TASK === 0) await sleep(0);
    }
    const [cost, free] = [records.reduce((sum, r) => sum + r.transfer.cost, 0n), this.#spendable()];
    if (cost > free)
      throw new InsufficientFundsError(
        `${this.address} has ${free} to spend beyond the reserve of ${this.#settings.reserve}, and this needs ${cost}`,
      );
    await this.#save(records);
    return transfers as Transfer[];
  }

  /** The balance less the reserve, and less what open transfers may take. */
  #spendable(): bigint {
    let free = this.#account.balance - this.#settings.reserve;
    for (const rivals of this.#open.values()) free -= rivals.map((t) => t.cost).reduce(larger);
    return larger(free, 0n);
  }

  /** Brings the open transfers up to date. A nonce is freed only by proof that its transfer expired. */
  async #review({ account, settings }: View): Promise<void> {
    if (account.proof && account.height >= this.#account.height) [this.#account, this.#settings] = [account, settings];
    const { nonce: next, height } = this.#account;
    if (!this.#loaded) {
      const stored = await this.#store.since(next);
      for (const transfer of stored) this.#hold(transfer);
      [this.#loaded, this.#leftOver] = [true, stored.length > 0];
    }
    for (const [nonce, rivals] of this.#open) {
      const live = rivals.filter((transfer) => nonce >= next && !transfer.expiredAt(height + 1));
      if (live.length > 0) this.#open.set(nonce, live);
      else this.#open.delete(nonce);
    }
  }

  #hold(transfer: Transfer): void {
    if (!this.#open.get(transfer.nonce)?.some((held) => equal(held.bytes, transfer.bytes)))
      addTo(this.#open, transfer.nonce, transfer);
  }

  /** Must succeed before a transfer may leave. */
  async #save(records: Signed[]): Promise<void> {
    if (records.length === 0) return;
    try {
      await this.#store.save(records);
    } catch (cause) {
      this.#loaded = false; // it may have kept some, whose nonces are then taken
      throw new Error(`the payment may have been stored, so try again only with the same ref: ${cause}`, { cause });
    }
    for (const { transfer } of records) this.#hold(transfer);
  }

  /** Uses up a nonce and moves no money, but for the least fee. */
  #filler(nonce: number): Promise<Transfer> {
    const { chainId } = this.#prover.genesis;
    return Transfer.signWith(chainId, this.#key, {
      to: this.address,
      amount: 1n,
      fee: this.#feeFor(),
      nonce,
      tag: newTag(),
    });
  }

  /** Also turns each outcome to the dearest transfer that was signed for its payment. */
  async #whenStuck(pending: Outcome[], signal: AbortSignal): Promise<void> {
    await this.#unblock(signal);
    for (const outcome of pending) {
      for (const t of this.#open.get(outcome.transfer.nonce) ?? []) {
        if (t.fee > outcome.transfer.fee && t.isSamePayment(outcome.transfer)) {
          Object.assign(outcome, this.#prover.newOutcome(t), { reason: undefined });
        }
      }
    }
  }

  /** Sends what a payment may be queued behind: earlier transfers that nobody waits for, and that a gateway may have lost. */
  async #unblock(signal: AbortSignal): Promise<void> {
    if (this.#unblocking) return;
    [this.#unblocking, this.#leftOver] = [true, false];
    try {
      const view = await this.#look(signal);
      const queue = await this.#inTurn(() => this.#review(view).then(() => this.#queue()));
      if (queue.length > 0) await post(this.#prover, queue, undefined, signal);
    } catch {
      // This costs only time: a payment that is still stuck calls it again.
    } finally {
      this.#unblocking = false;
    }
  }

  /**
   * Returns the first batch of open transfers, having filled the gaps that expired ones left, and replaced
   * those whose fee has become too low.
   */
  async #queue(): Promise<Transfer[]> {
    const [queue, signed] = [[] as Transfer[], [] as Signed[]];
    const last = [...this.#open.keys()].reduce((a, b) => Math.max(a, b), -1);
    const fee = this.#settings.minFee;
    const allowed = this.maxFee !== undefined && fee <= this.maxFee;
    let funds = this.#spendable();
    for (let nonce = this.#account.nonce; nonce <= last && queue.length < MAX_BATCH; nonce++) {
      const held = this.#open.get(nonce)?.at(-1);
      let transfer = held;
      if (!held) {
        if (this.maxFee !== undefined && !allowed) break; // all that follows waits for this nonce
        transfer = await this.#filler(nonce);
      } else if (held.fee < fee && allowed && fee - held.fee <= funds) {
        const { to, amount, validUntil, memo, tag } = held;
        const terms = { to, amount, fee, nonce, validUntil, memo, tag };
        transfer = await Transfer.signWith(this.#prover.genesis.chainId, this.#key, terms);
        funds -= fee - held.fee;
      }
      queue.push(transfer!);
      if (transfer !== held && signed.push({ transfer: transfer! }) % SIGNATURES_PER_TASK === 0) await sleep(0);
    }
    await this.#save(signed);
    return queue;
  }
}

/** What a wallet has had proven of the chain. */
interface View {
  account: Account;
  settings: Settings;
}

function checkRefs(payments: Payment[]): void {
  const seen = new Set<string>();
  for (const { ref } of payments) {
    if (!ref) continue;
    demand(
      typeof ref === "string" && utf8(ref).length <= MAX_REF_BYTES,
      `a ref is text of at most ${MAX_REF_BYTES} bytes`,
    );
    if (seen.has(ref)) throw new RefReusedError(`two payments have the ref "${ref}"`);
    seen.add(ref);
  }
}
