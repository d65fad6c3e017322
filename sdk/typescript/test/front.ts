// A client whose requests pass a function on their way to a real devnet.

import { baseNode, Client, Transfer } from "../src/index.js";
import { type Devnet, fetchJSON } from "./devnet.js";

export interface Passing {
  url: URL;
  /** Of a post. */
  transfers: Transfer[];
  /** Aborts when the client gives the request up. */
  signal: AbortSignal;
  /** Sends the request on, or one for another address. */
  forward(url?: URL): Promise<Response>;
}

/** Answers in a gateway's place, or returns nothing to let the gateway answer. */
export type Trick = (request: Passing) => Response | undefined | void | Promise<Response | undefined | void>;

/** Gives each transfer of a post the same result. */
export const answering = (result: object, transfers: Transfer[]) =>
  Response.json({ results: transfers.map(() => result) });

/** Keeps the posts that have any transfer which passes a test, and says that they are pending. */
export const withholding =
  (kept: Map<string, Transfer>, passes = (_: Transfer) => true): Trick =>
  ({ transfers }) => {
    if (!transfers.some(passes)) return;
    for (const t of transfers) kept.set(t.hex, t);
    return answering({ status: "pending", waiting_for: "block" }, transfers);
  };

export function through(devnet: Devnet, trick: Trick, gateways: string[] = devnet.gateways, patienceMs = 1000): Client {
  const front: typeof fetch = async (input, init) => {
    const url = new URL(String(input));
    const posted: string[] = url.pathname.endsWith("/batch") ? JSON.parse(init!.body as string).transfers : [];
    const forward = (to = url) => fetchJSON(to, init);
    return (
      (await trick({ url, transfers: posted.map((hex) => Transfer.parse(hex)), signal: init!.signal!, forward })) ??
      forward()
    );
  };
  return new Client({ gateways, genesis: devnet.genesis, base: baseNode(devnet.base), patienceMs, fetch: front });
}

/** A client whose posts reach no gateway, and a signal that aborts at the first. */
export function stranding(devnet: Devnet, kept = new Map<string, Transfer>()) {
  const posted = new AbortController();
  const client = through(devnet, (request) => {
    if (request.transfers.length > 0) posted.abort();
    return withholding(kept)(request);
  });
  return { client, signal: posted.signal };
}
