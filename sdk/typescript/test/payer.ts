// Pays 5 for each ref with a file store, and prints a line for each: its id if it is paid, or else what stopped it.
// test/twins runs it beside the Go wallet.
//
//	node payer.js GENESIS_FILE GATEWAY STORE TO REF...

import { readFileSync } from "node:fs";

import { Client, Genesis, PrivateKey, reached } from "../src/index.js";
import { FileStore } from "../src/node.js";

const [genesis = "", gateway = "", path = "", to = "", ...refs] = process.argv.slice(2);
const client = new Client({ genesis: new Genesis(readFileSync(genesis, "utf8")), gateways: [gateway] });
const store = await FileStore.open(path);
const lines = await client
  .wallet(PrivateKey.dev(1), store)
  .sendAll(refs.map((ref) => ({ ref, to, amount: 5n })))
  .then(
    (outcomes) => outcomes.map(({ status, id, reason }) => (reached(status) ? id : `${status}: ${reason}`)),
    (error: Error) => [error.name],
  );
await store.close();
console.log(lines.join("\n"));
