// Lets the replicas of a service share one account. Any of them can order a payment, and each ref is paid once. All of them
// can credit deposits, and each is credited once. docs/services.md is the guide.

import {
  type Client,
  ConflictError,
  type Cursor,
  type Deadline,
  fromHex,
  InvalidError,
  onlyFields,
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

import { CALL_TIMEOUT_MS, Database, RETRY_MS, sleep } from "./database.js";
import { Lease, SwitchedError } from "./legacy/lease.js";
import { payOrders } from "./legacy/pay.js";
import { Orders, type Result } from "./orders.js";
import { payFromQueue } from "./pay.js";
import { type Credit, Receiver } from "./receive.js";
import { OtherSchemaError, SharedStore } from "./store.js";
import type { Order } from "./terms.js";

export type { Result } from "./orders.js";
export type { Order } from "./terms.js";
export type { Credit, Deposit } from "./receive.js";

class OtherWalletError extends InvalidError {}

/** The code of receive.sql for an outdated plan. */
const LACKS_A_SKIP = "QW001";
const hasRefs = ({ ruleVersion }: { ruleVersion: number }) => ruleVersion >= 4;
const NEED_A_PERSON = [StoreBehindError, ConflictError, UnknownRulesError, OtherWalletError, OtherSchemaError];

/** The account's key on the network from which this one was refounded, if any, and that one's last block. */
function earlierOf({ genesis }: Client, address: string) {
  const { chainId = "00".repeat(32), height = 0 } = genesis.settings.earlierChain ?? {};
  return { key: Buffer.concat([fromHex(chainId), parseAddress(address)]), height };
}

/** One account's part of a database. */
export class Account {
  /** Told of each failure that `pay`, `send` or `receive` will try to get past, and of the server's warnings, at most one a minute. */
  onError?: (error: unknown) => void;
  readonly address: string;
  readonly #client: Client;
  readonly #database: Database;
  readonly #orders: Orders;
  /** By its text, the error of each plan that was found to lack a skip. */
  readonly #outdated = new Map<string, unknown>();
  readonly #failedAt = new Map<string, number>();
  /** The network has been seen under rule version 4. */
  #hasRefs: boolean;

  private constructor(database: Database, client: Client, address: string) {
    [this.#database, this.#client, this.address] = [database, client, address];
    this.#hasRefs = hasRefs(client.genesis.settings);
    this.#orders = new Orders(database, address, (signal) => this.#lookForRefs(signal));
    database.report = (error) => this.onError?.(error);
  }

  /**
   * Makes the tables, or upgrades those of an earlier release. It refuses an account that another schema of the database has
   * too, or whose tables have payments or credits of blocks that a refounding gave up.
   * If a backup or another long transaction keeps an upgrade waiting for 10 s, the error names that process.
   *
   * The pool stays the caller's, to use and to end. If it has no `connectionTimeoutMillis`, it gets 15 s.
   */
  static async open(pool: Pool, client: Client, address: string): Promise<Account> {
    const key = parseAddress(address);
    const { chainId, file, settings } = client.genesis;
    const database = await Database.open(
      pool,
      fromHex(chainId),
      key,
      earlierOf(client, address),
      !!file.opening.dev,
      hasRefs(settings),
    );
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
   * Pays the account's orders, whichever replica placed them. Run it in every replica that has the key. They all pay at once,
   * and the chain takes one transfer for each ref. Below rule version 4 one pays at a time, and if that one dies or freezes,
   * another takes over within 4 s. It calls `newWallet` each time that it starts afresh.
   *
   * An order waits for the earlier freezes, unfreezes, admissions and rekeys of its receiver.
   *
   * If the wallet's signer throws a `NotAllowedError`, the order is rejected, once the signer has signed a close of its
   * ref. After any other failure it stays pending, and is tried again while later orders go on.
   *
   * It resolves when the signal aborts. It throws when a person must act: a `StoreBehindError`, a `ConflictError` or an
   * `UnknownRulesError`, or if a restore has taken this release's tables away.
   */
  async pay(newWallet: (store: Store) => Wallet, options: { signal?: AbortSignal } = {}): Promise<void> {
    onlyFields(options, "the options of pay", ["signal"]);
    const { signal } = options;
    const [database, { chainId }] = [this.#database, this.#client.genesis];
    const walletOf = (store: Store) => {
      const wallet = newWallet(store);
      if (wallet.address !== this.address) throw new OtherWalletError("the wallet is of another account");
      return wallet;
    };
    const lookForRefs = (signal: AbortSignal) => this.#lookForRefs(signal);
    do {
      await this.#withEither(
        signal,
        (lease) => payOrders(database, lease, walletOf(lease), chainId, this.#failedAt, lookForRefs),
        (store) => payFromQueue(database, store, walletOf(store), chainId),
      ).catch((error) => {
        if (NEED_A_PERSON.some((kind) => error instanceof kind)) throw error;
        if (!signal?.aborted) this.onError?.(error);
      });
    } while (await sleep(2 * RETRY_MS, signal)); // longer than those that wait for a lease, so that one of them is next
  }

  /** Says whether the network is known to have switched. */
  async #lookForRefs(signal?: AbortSignal): Promise<boolean> {
    const look = () => this.#client.settings({ signal, timeoutMs: CALL_TIMEOUT_MS }).then(hasRefs, () => false);
    if (!this.#hasRefs && (await look())) this.#hasRefs = true;
    return this.#hasRefs;
  }

  async #withEither<T>(
    signal: AbortSignal | undefined,
    withLease: (lease: Lease) => Promise<T>,
    withShared: (store: SharedStore) => Promise<T>,
  ): Promise<T> {
    try {
      if (!this.#hasRefs) return await Lease.hold(this.#database, signal, withLease);
    } catch (error) {
      if (!(error instanceof SwitchedError)) throw error;
      this.#hasRefs = true;
    }
    return SharedStore.use(this.#database, earlierOf(this.#client, this.address).key, signal, withShared);
  }

  /**
   * Gives work the wallet's store. `pay` does this itself; call it to cancel an order or to reconcile. The signal that work gets
   * aborts if the store fails. Below rule version 4 it first waits for the account's lease, so no replica may run `pay` meanwhile.
   */
  async withStore<T>(work: (store: Store, signal: AbortSignal) => Promise<T>, options: { signal?: AbortSignal } = {}) {
    onlyFields(options, "the options of withStore", ["signal"]);
    await this.#lookForRefs(options.signal);
    const give = (store: Lease | SharedStore) => work(store, store.signal);
    return this.#withEither(options.signal, give, (store) => {
      store.isLent = true;
      return give(store);
    });
  }

  /**
   * Makes a cursor, and resolves with its plan. Keep that in the service's configuration, and give it to `receive`. The start
   * `{ height: 0, index: 0 }` credits all of the account's history, and an account's `next` all after that balance.
   *
   * Call it once, and never when a replica starts: a cursor that is missing then may be in a dump that is still being loaded.
   * It throws if the cursor exists.
   */
  async addCursor(name: string, start: Cursor): Promise<string> {
    if (typeof start !== "object" || !start)
      throw new InvalidError("a new cursor needs a start, such as { height: 0, index: 0 }");
    const { chainId } = this.#client.genesis;
    if ((start.chain_id ?? chainId) !== chainId) throw new OtherChainError("the cursor is of another network");
    const sql = "SELECT quillway_add_cursor(quillway_new_plan($1, $2, $3)) AS plan";
    return (await this.#database.query<{ plan: string }>(sql, [Buffer.from(name), JSON.stringify(start)]))[0]!.plan;
  }

  /**
   * Credits each payment to the account exactly once, however many replicas run it, and after any restore or failover. It
   * calls `credit` in the transaction that moves the plan's cursor.
   *
   * The plan is JSON text from the service's configuration. It names the cursor, its start, and the ranges whose deposits are
   * skipped. `addCursor` makes one. Given the name of a cursor instead, as after an upgrade, it throws an error with its plan.
   *
   * Deposits come in the chain's order. But one whose credit has failed for 10 s is set aside if a later one can be credited,
   * and is tried again until it passes. `onError` is told of those.
   *
   * It runs until the signal aborts or something fails, with the errors of `Client.incoming` too. Then call it again.
   */
  async receive(plan: string, credit: Credit, options: { wait?: Paid; signal?: AbortSignal } = {}): Promise<void> {
    onlyFields(options, "the options of receive", ["wait", "signal"]);
    if (typeof plan !== "string") throw new InvalidError("receiving needs a plan, as the text that addCursor gave");
    const source = { client: this.#client, address: this.address, ...options };
    if (this.#outdated.has(plan)) throw this.#outdated.get(plan);
    await Receiver.run(this.#database, plan, source, credit).catch((error) => {
      if (error?.code === LACKS_A_SKIP) this.#outdated.set(plan, error);
      throw error;
    });
  }
}
