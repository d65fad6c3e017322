// A client whose gateways are functions, in simulated time.

import { readFileSync } from "node:fs";
import type { TestContext } from "node:test";
import { setImmediate } from "node:timers";

import { Client, Genesis, PrivateKey, Transfer } from "../src/index.js";
import { here } from "./devnet.js";

const vectors = JSON.parse(readFileSync(here("../../client/testdata/vectors.json"), "utf8"));
export const genesis = new Genesis(vectors.genesis);

export const proofNamed = (name: string): string => vectors.proofs.find((p: { name: string }) => p.name === name).proof;

export const signed = (from: number, nonce: number) =>
  Transfer.sign(genesis.chainId, PrivateKey.dev(from), { to: PrivateKey.dev(9).address, amount: 1n, nonce });

export interface Heard {
  host: string;
  path: string;
  query: URLSearchParams;
  atMs: number;
  transfers: Transfer[];
  headers: Headers;
}

/** With no response, the request hangs. */
export type Gateway = (request: Heard) => Response | Promise<Response> | undefined;

export const eachResult =
  (result: object): Gateway =>
  ({ transfers }) =>
    Response.json({ results: transfers.map(() => result) });

export const refusing =
  (code: string, retryAfter: string): Gateway =>
  () =>
    Response.json({ code, detail: "no", retry: true }, { status: 429, headers: { "Retry-After": retryAfter } });

export const hanging: Gateway = () => undefined;

export function simulate(t: TestContext, gateways: Record<string, Gateway>, nowMs = 0) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"], now: nowMs });
  const now = t.mock.method(performance, "now", () => Date.now() - nowMs);
  const [heard, errorsAtMs, end] = [[] as Heard[], [] as number[], new AbortController()];
  /** The requests of surveys, which go to every gateway, are kept apart from the rest. */
  const surveyed: Heard[] = [];
  const client = new Client({
    genesis,
    gateways: Object.keys(gateways).map((host) => `http://${host}`),
    onError: () => errorsAtMs.push(Date.now()),
    fetch: async (url, { body, signal, headers } = {}) => {
      const { host, pathname: path, searchParams: query } = new URL(String(url));
      const transfers = body ? JSON.parse(body as string).transfers.map((hex: string) => Transfer.parse(hex)) : [];
      const request = { host, path, query, atMs: Date.now(), transfers, headers: new Headers(headers) };
      const isSurvey =
        path === "/v1/lineage"
          ? query.has("limit")
          : (path === "/v1/settings" || query.has("known_settings")) && query.has("allow_stale");
      (isSurvey ? surveyed : heard).push(request);
      const hang = () =>
        new Promise<never>((_, reject) => signal!.addEventListener("abort", () => reject(signal!.reason)));
      const reply = gateways[host]!(request);
      return reply instanceof Promise ? Promise.race([reply, hang()]) : (reply ?? hang());
    },
  });
  // A timer that is cleared during the next test would take one of that test's with it.
  t.after(() => (end.abort(), new Promise(setImmediate)));
  const signal = () => AbortSignal.any([end.signal]);
  return {
    client,
    heard,
    surveyed,
    errorsAtMs,
    signal,
    submit: (...transfers: Transfer[]) => void client.submit(transfers, { signal: signal() }),
    async pass(ms: number) {
      for (const until = Date.now() + ms; ; t.mock.timers.tick(10)) {
        await new Promise(setImmediate);
        now.mock.resetCalls();
        if (Date.now() >= until) return;
      }
    },
  };
}
