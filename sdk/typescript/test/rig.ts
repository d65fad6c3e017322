// For tests that share one healthy devnet. Each has an account of its own, and its own gateway to blame.

import assert from "node:assert/strict";
import { it } from "node:test";

import { baseNode, Client, type Outcome, PrivateKey } from "../src/index.js";
import { type Devnet, fetchJSON, PATIENCE_MS } from "./devnet.js";

/** Answers a request in the first gateway's place, or returns nothing to let that gateway answer. */
export type Trick = (
  path: string,
  forward: () => Promise<Response>,
) => Response | undefined | Promise<Response | undefined>;

export function rigOf(devnet: Devnet) {
  const [honest, { gateways, genesis }] = [devnet.connect(), devnet];

  /**
   * A client whose first gateway plays a trick. Its signal aborts when it posts for the n-th time, by when
   * it has drawn every conclusion from the replies to the others. That post goes nowhere.
   */
  function tricked(trick: Trick = () => undefined, timesOutAtPost = Infinity, listed: string[] = gateways) {
    const timeout = new AbortController();
    const front: typeof fetch = async (url, init) => {
      if (init?.method === "POST" && --timesOutAtPost === 0) timeout.abort();
      const forward = () => fetchJSON(url, init);
      const { origin, pathname } = new URL(String(url));
      return (
        (origin === gateways[0] && !timeout.signal.aborted && (await trick(pathname, forward))) || fetch(url, init)
      );
    };
    // If it gave up on a slow reply, it would use up a post without having heard the trick.
    const patienceMs = timesOutAtPost === Infinity ? 1000 : 30_000;
    return {
      client: new Client({ gateways: listed, genesis, base: baseNode(devnet.base), patienceMs, fetch: front }),
      signal: timeout.signal,
    };
  }

  async function holds(address: string, balance: bigint, nonce: number, last?: Outcome): Promise<void> {
    if (last) await honest.receipt(last.id, { wait: "confirmed" });
    const account = await honest.account(address);
    assert.deepEqual([account.balance, account.nonce], [balance, nonce]);
  }

  let accounts = 10; // the guide uses the first few

  /** Defines a test with a funded key, and an address that nobody has paid. */
  function promise(name: string, body: (me: PrivateKey, to: string) => Promise<void>): void {
    const me = PrivateKey.dev(accounts++);
    it(name, { timeout: PATIENCE_MS }, () => body(me, PrivateKey.generate().address));
  }

  return { honest, tricked, holds, promise };
}
