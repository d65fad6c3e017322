// Lets the replicas of a service share one account. Any of them can order a payment, and each ref is paid once. All of them
// can credit deposits, and each is credited once. docs/services.md is the guide.

import {
  type Client,
  ConflictError,
  type Cursor,
  type Deadline,
  fromHex,
  InvalidError,
  OtherChainError,
  type Paid,
  parseAddress,
  type Store,
  StoreBehindError,
  toAddress,
  UnknownRulesError,
  type Wallet,
} from "@tallyport/quillway";
import type { Pool } from "pg";

import { Database, RETRY_MS, sleep } from "./database.js";
import { type Order, Orders, type Result } from "./orders.js";
import { payOrders } from "./pay.js";
import { type Credit, receive, skip } from "./receive.js";
import { Lease, OtherSchemaError } from "./store.js";

export type { Order, Result } from "./orders.js";
export type { Credit, Deposit } from "./receive.js";

class OtherWalletError extends InvalidError {}

const NEED_A_PERSON = [StoreBehindError, ConflictError, UnknownRulesError, OtherWalletError, OtherSchemaError];

/** One account's part of a database. */
export class Account {
  /** Told of each failure that `pay` or `send` will try to get past. */
  onError?: (error: unknown) => void;
  readonly address: string;
  readonly #client: Client;
  readonly #database: Database;
  readonly #orders: Orders;

  private constructor(database: Database, client: Client, address: string) {
    [this.#database, this.#client, this.address] = [database, client, address];
    this.#orders = new Orders(database, address, (error) => this.onError?.(error));
  }

  /**
   * Makes the tables, or upgrades those of an earlier release. It refuses an account that another schema of the database has
   * too. The pool stays the caller's, to use and to end. Give it a `connectionTimeoutMillis`.
   */
  static async open(pool: Pool, client: Client, address: string): Promise<Account> {
    const key = parseAddress(address);
    const database = await Database.open(pool, fromHex(client.genesis.chainId), key, !!client.genesis.file.opening.dev);
    return new Account(database, client, toAddress(key));
  }

  /**
   * Places an order, and waits until some replica's `pay` has decided it or the deadline comes. It waits out a database that
   * is down. If it throws, the order was not placed.
   */
  async send(order: Order, deadline: Deadline = {}): Promise<Result> {
    const result = (await this.sendAll([order], deadline))[0]!;
    if (result.error) throw result.error;
    return result;
  }

  /** `send` for many orders. Each is paid or rejected by itself. Overlapping calls share their statements, so it is no faster. */
  sendAll(orders: Order[], deadline: Deadline = {}): Promise<Result[]> {
    return this.#orders.sendAll(orders, deadline);
  }

  /**
   * Pays the account's orders, whichever replica placed them. Run it in every replica that has the key. One pays at a time,
   * and if that one dies or freezes, another takes over within 4 s. It calls `newWallet` each time that it takes over.
   *
   * It resolves when the signal aborts. It throws when a person must act: a `StoreBehindError`, a `ConflictError` or an
   * `UnknownRulesError`, or if a restore has taken this release's tables away.
   */
  async pay(newWallet: (store: Store) => Wallet, { signal }: { signal?: AbortSignal } = {}): Promise<void> {
    do {
      await Lease.hold(this.#database, signal, (lease) => {
        const wallet = newWallet(lease);
        if (wallet.address !== this.address) throw new OtherWalletError("the wallet is of another account");
        return payOrders(this.#database, lease, wallet, this.#client.genesis.chainId);
      }).catch((error) => {
        if (NEED_A_PERSON.some((kind) => error instanceof kind)) throw error;
        if (!signal?.aborted) this.onError?.(error);
      });
    } while (await sleep(2 * RETRY_MS, signal)); // longer than the others, so that one of them is next
  }

  /**
   * Waits for the account's lease, and gives work the wallet's store. `pay` does this itself; call it to cancel a transfer
   * or to reconcile, while no replica runs `pay`. The signal that work gets aborts if the lease is lost.
   */
  withStore<T>(work: (store: Store, signal: AbortSignal) => Promise<T>, { signal }: { signal?: AbortSignal } = {}) {
    return Lease.hold(this.#database, signal, (lease) => work(lease, lease.signal));
  }

  /**
   * Credits each payment to the account exactly once, in the chain's order, however many replicas run it under one name. It
   * calls `credit` in the transaction that moves the name's cursor. That transaction may yet fail, so `credit` must change
   * nothing outside it. Other replicas wait for it, so the server ends it if it is idle for 5 s.
   *
   * It runs until the signal aborts or something fails, with the errors of `Client.incoming` too. Then call it again.
   * A restore may have lost the cursor, so a new one credits no history that is over an hour old until a person allows it.
   * A restored cursor may lack a `skip`, so it credits nothing until a person has run the statement in the error.
   */
  async receive(name: string, credit: Credit, { wait, signal }: { wait?: Paid; signal?: AbortSignal } = {}) {
    const ending = new AbortController();
    const options = { wait, signal: AbortSignal.any([ending.signal, signal ?? ending.signal]) };
    const incoming = (from: Cursor) => this.#client.incoming(this.address, { ...options, from });
    await receive(this.#database, name, incoming, credit).finally(() => ending.abort());
  }

  /**
   * Moves a cursor, unless that is beyond the place, and credits nothing on the way. Give it an account's `next` to start
   * from today's balance, or a `HoleError`'s `next` to accept a gap. Then call `receive` again.
   */
  async skip(name: string, to: Cursor): Promise<void> {
    const { chainId } = this.#client.genesis;
    if ((to.chain_id ?? chainId) !== chainId) throw new OtherChainError("the cursor is of another network");
    return skip(this.#database, name, to);
  }
}
