// Pays new peso accounts with sendAll, and tries twice. Usage: payroll.mjs STORE COUNT DEADLINE_MS
import { readFileSync } from "node:fs";
const { Client, Genesis, PrivateKey, reached } = await import(`${process.env.SDK}/index.js`);
const { FileStore } = await import(`${process.env.SDK}/node.js`);
const [path, count, deadline] = process.argv.slice(2);
const client = new Client({ gateways: process.env.GATEWAYS.split(","), genesis: new Genesis(readFileSync(process.env.GENESIS, "utf8")) });
const currency = Object.values((await client.settings()).currencies).find((c) => c?.code === "MXN");
const store = await FileStore.open(path);
const wallet = client.wallet({ currency, signers: [PrivateKey.dev(40)] }, store);
const newAddress = () => client.wallet({ currency, signers: [PrivateKey.generate()] }).address;
const rows = Array.from({ length: +count }, (_, i) => ({ ref: `${count}-${i}`, to: newAddress(), amount: 2500n }));
let paid = 0;
for (let tries = 0; tries < 2 && paid < +count; tries++) {
  const began = Date.now();
  paid = await wallet.sendAll(rows, { timeoutMs: +deadline }).then((all) => all.filter((o) => reached(o.status)).length, (e) => (console.error(`${e}`), 0));
  console.error(`${paid} of ${count} after ${Date.now() - began} ms`);
}
console.log(paid);
await store.close();
process.exit(0);
