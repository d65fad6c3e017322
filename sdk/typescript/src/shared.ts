// Stores that several wallets use at once.

import type { Signed, Store } from "./store.js";
import type { Transfer } from "./transfer.js";

/**
 * A store that several wallets of one account use at once, such as the replicas of a service. `PostgresStore` is one.
 * Calls may overlap.
 *
 * A wallet chooses nonces, signs and saves under one lock. So a nonce is never taken without its signed transfer being
 * in the store, where every other wallet finds it and can send it.
 */
export interface SharedStore extends Store {
  /** The transfers saved under any of these refs. */
  findAll(refs: string[], signal: AbortSignal): Promise<Map<string, Transfer>>;
  /**
   * Waits until no other wallet holds the account, or the signal aborts. The caller gives the account's proven next
   * nonce, and the last transfer that it has seen in the store.
   */
  lock(nonce: number, last: Transfer | undefined, signal: AbortSignal): Promise<Lock>;
}

/** One wallet's turn at a shared store. The store may end the turn of a wallet that stalls. `save` must then fail. */
export interface Lock {
  /** The transfers that were saved after `last`, in order, leaving out those below `nonce`. */
  readonly saved: Transfer[];
  findAll(refs: string[]): Promise<Map<string, Transfer>>;
  /** Says that the wallet is still at work. It comes before each signature, so it must usually cost nothing. */
  renew(): Promise<void>;
  /** Saves all the records or none. Only `unlock` may follow it. */
  save(records: Signed[]): Promise<void>;
  /** It never throws. */
  unlock(): Promise<void>;
}

export type Locks = Pick<SharedStore, "findAll" | "lock">;

/** Lets a wallet treat an ordinary store as a shared one that nobody else uses. */
export function share(store: Store | SharedStore): Locks {
  if ("lock" in store && "findAll" in store) return store;
  const inOrder = oneAtATime();
  /** Whether the wallet has been given all that the store holds. */
  let loaded = false;
  const findAll = (refs: string[]) =>
    inOrder(async () => {
      const found = new Map<string, Transfer>();
      for (const ref of refs) {
        const transfer = await store.find(ref);
        if (transfer) found.set(ref, transfer);
      }
      return found;
    });
  const save = async (records: Signed[]) => {
    loaded = false; // one that fails may have kept some, whose nonces are then taken
    await inOrder(() => store.save(records));
    loaded = true;
  };
  return {
    findAll,
    async lock(nonce) {
      const saved = loaded ? [] : await inOrder(() => store.since(nonce));
      loaded = true;
      return { saved, findAll, save, renew: async () => {}, unlock: async () => {} };
    },
  };
}

/** Returns a function that runs work once all the work that it was given before has ended. */
export function oneAtATime(): <T>(work: () => Promise<T>) => Promise<T> {
  let last: Promise<unknown> = Promise.resolve();
  return (work) => {
    const turn = last.then(work);
    last = turn.catch(() => undefined);
    return turn;
  };
}
