// credit.go, with the TypeScript client.

import { openSync, readFileSync, writeSync } from "node:fs";

import { baseNode, Client, Genesis, PrivateKey, reached } from "../../sdk/typescript/dist/src/index.js";

const [path, wait, gateway, base, genesis] = process.argv.slice(2);
const client = new Client({ gateways: [gateway], base: baseNode(base), genesis: new Genesis(readFileSync(genesis, "utf8")) });
const books = openSync(path, "a");
const [height, index = 0, known, balance, nonce] = readFileSync(path, "utf8").slice(-128).split(" ");
const from = { height: Number(height), index: Number(index), chain_id: client.genesis.chainId, ...(known === "true" && { balance, nonce: Number(nonce) }) };

for await (const { id, status, transfer, next } of client.incoming(PrivateKey.dev(0).address, { from, wait })) {
  if (!reached(status, wait)) throw new Error(`a deposit came while ${status}`);
  writeSync(books, `${next.height} ${next.index} ${"balance" in next} ${next.balance ?? 0} ${next.nonce ?? 0} ${id} ${transfer.amount}`.padEnd(127) + "\n");
}
