// A web wallet that pays, reloads, orders the same payment again, and sees it credited.

import { baseNode, browserSignerCache, BrowserStore, Client, Link, PrivateKey } from "../src/index.js";

async function main(): Promise<object | undefined> {
  const { gateways, chainId, base, to, pass, link } = Object.fromEntries(
    new URLSearchParams(location.search),
  ) as Record<"gateways" | "chainId" | "base" | "to" | "pass" | "link", string>;
  const config = {
    gateways: gateways.split(","),
    chainId,
    signerCache: browserSignerCache(chainId),
    passes: pass ? [pass] : [],
  };
  let keptBook = true;
  const watching: typeof fetch = (url, init) => {
    keptBook &&= !String(url).includes("sent=true");
    if (new URL(String(url)).searchParams.has("pass")) throw new Error("a proxy would log this pass");
    return fetch(url, init);
  };
  const client = await Client.connect({ ...config, base: baseNode(base), fetch: watching });
  const wallet = client.wallet(PrivateKey.dev(9), await BrowserStore.open(chainId));
  const { id } = await wallet.send(link ? Link.parse(link, chainId).payment() : { ref: "order-1", to, amount: 250n });
  const first = sessionStorage.getItem("id");
  if (!first) {
    sessionStorage.setItem("id", id);
    await browserSignerCache(chainId).save(await client.verifier.knowledge());
    return void location.reload();
  }
  for await (const { status, transfer } of client.incoming(to, { wait: "final" })) {
    const { balance } = await client.account(to);
    return {
      status,
      sameTransfer: id === first,
      keptBook,
      credited: `${transfer.amount}`,
      balance: `${balance}`,
      keptSigners: `${await browserSignerCache(chainId).load()}` === `${await client.verifier.knowledge()}`,
      withNoBase: (await (await Client.connect(config)).receipt(id)).status,
      hasToken: client.token !== "",
    };
  }
}

const report = await main().catch((error) => ({ error: String(error) }));
if (report) await fetch("/", { method: "POST", body: JSON.stringify(report) });
