// shop/main.go in TypeScript's client.
import { readFileSync } from "node:fs";
const { Client, Genesis, PrivateKey } = await import(`${process.env.SDK}/index.js`);
const { FileStore } = await import(`${process.env.SDK}/node.js`);
const [path, key, to, count, gap, deadline] = process.argv.slice(2);
const client = new Client({ gateways: process.env.GATEWAYS.split(","), genesis: new Genesis(readFileSync(process.env.GENESIS, "utf8")) });
const store = await FileStore.open(path);
const [wallet, calls, address] = [client.wallet(PrivateKey.dev(+key), store), [], PrivateKey.dev(+to).address];
for (let i = 0; i < +count; i++) {
  calls.push(wallet.send({ ref: `order-${i}`, to: address, amount: 1n }, { timeoutMs: +deadline }).then((o) => o.status[0], () => "E"));
  await new Promise((resolve) => setTimeout(resolve, +gap));
}
console.log((await Promise.all(calls)).join(""));
await store.close();
process.exit(0);
