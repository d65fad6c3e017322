// What a client sends gets through a proxy that limits sizes.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, PrivateKey, type Transfer } from "../src/index.js";
import { inPieces } from "../src/pieces.js";
import { genesis, signed, simulate } from "./simulated.js";

const refusals: Record<string, [most: number, () => Promise<Response>]> = {
  "413": [20, async () => new Response("", { status: 413 })],
  "403": [20, async () => new Response("", { status: 403 })],
  "a hang-up": [256, () => Promise.reject(new TypeError("Failed to fetch"))],
};
const transfers = Array.from({ length: 300 }, (_, nonce) => signed(1, nonce));

for (const [name, [most, refuse]] of Object.entries(refusals))
  test(`a batch gets through a limit on size that answers with ${name}`, async (t) => {
    const { submit, pass, heard } = simulate(t, {
      gateway: ({ transfers }) => (transfers.length > most ? refuse() : undefined),
    });
    submit(...transfers);
    await pass(3000);
    const arrived = heard.filter((post) => post.transfers.length <= most).flatMap((post) => post.transfers);
    assert.equal(new Set(arrived.map(({ nonce }) => nonce)).size, most === 20 ? 300 : 256);
  });

test("no limit on size parts the legs of an exchange", () => {
  const [plain, leg] = [{ weight: 1 }, { weight: 2, link: new Uint8Array(33) }] as Transfer[];
  const lengths = inPieces([plain!, leg!, leg!, leg!, leg!, plain!], 3).map(({ length }) => length);
  assert.deepEqual(lengths, [3, 2, 1]);
});

for (const method of ["POST", "GET"])
  test(`a stream of a thousand accounts opens where only a ${method} gets through`, async () => {
    const client = new Client({
      genesis,
      gateways: ["http://gateway"],
      fetch: async (url, init) => {
        if (init!.method !== method)
          return method === "POST"
            ? new Response("", { status: 414 })
            : Response.json({ code: "not_found", retry: false }, { status: 404 });
        const named = init!.body
          ? JSON.parse(init!.body as string).accounts
          : new URL(String(url)).searchParams.getAll("account");
        return new Response(`id: 1.1.1\nevent: block\ndata: {"height":${named.length}}\n\n`);
      },
    });
    const accounts = Array<string>(1000).fill(PrivateKey.dev(1).address);
    const events = client.events({ accounts, signal: AbortSignal.timeout(60_000) });
    assert.deepEqual((await events.next()).value?.data, { height: 1000 });
    await events.return(undefined);
  });
