// What a client remembers of the signers, and what that saves it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { parseKey, parseTrustedKey } from "../src/bls.js";
import { Reader } from "../src/codec.js";
import {
  Client,
  type ClientConfig,
  ConflictError,
  fromHex,
  Genesis,
  InvalidError,
  PrivateKey,
  RetiredError,
  type SignerCache,
  toHex,
  UnknownRulesError,
  Verifier,
  verifyReceipt,
} from "../src/index.js";
import { Gateways } from "../src/gateways.js";
import { encodeLineage } from "../src/lineage.js";
import { fileSignerCache } from "../src/node.js";
import { readReceipt } from "../src/proofs.js";
import { Survey } from "../src/survey.js";
import { here, outwait, PATIENCE_MS, run, startDevnet, fetchJSON } from "./devnet.js";

const vectors = JSON.parse(readFileSync(here("../../client/testdata/vectors.json"), "utf8"));
const genesis = new Genesis(vectors.genesis);
const named = (name: string): string => vectors.proofs.find((p: { name: string }) => p.name === name).proof;
const [truth, forgedSwitch] = [named("after two switches"), named("a forged switch, unbeknown")];
const [short, shipped] = [named("it leaves out the switches that are known"), fromHex(vectors.knowledge)];

function memory(saved?: Uint8Array): SignerCache {
  return { load: async () => saved, save: async (knowledge) => void (saved = knowledge) };
}

test("it names and saves what it knows as the Go client does", async () => {
  const signerCache = memory();
  const verifier = new Verifier(genesis, { signerCache });
  assert.equal(await verifier.knownSigners(), "");
  await verifier.receipt(truth);
  assert.deepEqual(
    [await verifier.knownSigners(), toHex(await verifier.knowledge()), toHex((await signerCache.load())!)],
    [vectors.known_signers, vectors.knowledge, vectors.knowledge],
  );
});

test("with a saved or a shipped list it needs no switch, and hands on a whole receipt", async () => {
  await assert.rejects(verifyReceipt(short, genesis), InvalidError);
  for (const config of [{ signerCache: memory(shipped) }, { trustedSigners: shipped }]) {
    const verifier = new Verifier(genesis, config);
    await verifyReceipt((await verifier.receipt(short)).bytes, genesis);
    await assert.rejects(verifier.receipt(named("forged by a retired set, below its last block")), RetiredError);
  }
});

test("changes of signers that no proof can hold are fetched by themselves, from a gateway that has pages", async () => {
  const switches = toHex(encodeLineage(Reader.whole(fromHex(truth), readReceipt).switches));
  const fetch = async (url: unknown) => {
    const { host, pathname, searchParams } = new URL(String(url));
    if (pathname === "/v1/lineage")
      return host === "old" ? Response.json({ code: "not_found" }, { status: 404 }) : Response.json({ switches });
    const fits = searchParams.get("known_signers") === vectors.known_signers;
    return fits ? Response.json({ receipt: short }) : new Response(",".repeat(200_000));
  };
  const [gateways, verifier] = [new Gateways({ gateways: ["http://old", "http://new"], fetch }), new Verifier(genesis)];
  const request = await new Survey(gateways, verifier).withKnownSigners({ path: "/receipt" });
  const { signal } = new AbortController();
  await assert.rejects(gateways.ask(0, request, signal), /too large/);
  assert.deepEqual(await gateways.ask(1, request, signal), { receipt: short });
  await verifier.receipt(short);
});

test("it asks for another page of changes only after a whole one that was new", async () => {
  const news = [32, 32, 31, 32];
  const verifier = {
    generation: 0,
    knownSigners: () => "",
    learn: (): number => (verifier.generation += news.shift()!),
  };
  const gateways = new Gateways({ gateways: ["http://gateway"], fetch: async () => Response.json({}) });
  await new Survey(gateways, verifier as unknown as Verifier).fetchLineage(0, new AbortController().signal);
  assert.deepEqual(news, [32]);
});

test("it carries on without a cache that is damaged or fails, and refuses such a list", async () => {
  const damaged = shipped.with(60, shipped[60]! ^ 1);
  const fail = () => Promise.reject(new Error("no room"));
  for (const signerCache of [memory(damaged), { load: fail, save: fail }])
    await new Verifier(genesis, { signerCache }).receipt(truth);
  assert.throws(() => new Verifier(genesis, { trustedSigners: damaged }), InvalidError);
  const other = new Genesis({ ...vectors.genesis, name: "another" });
  assert.throws(() => new Verifier(other, { trustedSigners: shipped }), /another chain/);
});

test("two switches from one set stop it, through a restart, until a shipped list settles them", async () => {
  for (const [first, second] of [
    [forgedSwitch, truth],
    [truth, forgedSwitch],
  ] as const) {
    const signerCache = memory();
    await new Verifier(genesis, { signerCache }).receipt(first);
    await assert.rejects(new Verifier(genesis, { signerCache }).receipt(second), ConflictError);
    await assert.rejects(new Verifier(genesis, { signerCache }).receipt(first), ConflictError);
    const disputed = await signerCache.load();
    assert.throws(() => new Verifier(genesis, { trustedSigners: disputed }), ConflictError);

    const updated = new Verifier(genesis, { signerCache, trustedSigners: shipped });
    await assert.rejects(updated.receipt(forgedSwitch), /forged/);
    await updated.receipt(truth);
  }
});

test("a tab that opened earlier cannot make a shared cache forget a switch or a conflict", async () => {
  const signerCache = memory();
  const [informed, fooled, late] = [1, 2, 3].map(() => new Verifier(genesis, { signerCache }));
  await informed!.receipt(truth);
  await fooled!.receipt(forgedSwitch);
  assert.equal(await new Verifier(genesis, { signerCache }).knownSigners(), vectors.known_signers);

  await assert.rejects(informed!.receipt(forgedSwitch), ConflictError);
  await late!.receipt(truth);
  await assert.rejects(new Verifier(genesis, { signerCache }).knownSigners(), ConflictError);
});

test("proofs that are checked at the same time learn each switch once", async () => {
  const verifier = new Verifier(genesis);
  await Promise.all([truth, truth].map((receipt) => verifier.receipt(receipt)));
  assert.equal(await verifier.knownSigners(), vectors.known_signers);
});

test("a proof of possession is checked only when its key joins", async () => {
  const [before, after] = Reader.whole(fromHex(truth), readReceipt).switches.map((block) => block.next);
  assert.equal((await after!.claimsAfter(genesis.signers)).length, 9);
  assert.equal((await after!.claimsAfter(before!)).length, 8);
});

test("the quick reading of a trusted key is the library's", () => {
  let key = parseKey(fromHex(vectors.genesis.signer_set.signers[0].vote_key));
  for (let i = 0; i < 100; i++, key = key.double()) assert.ok(parseTrustedKey(key.toBytes()).equals(key), `key ${i}`);
});

test("checking gives way to other work between its steps", async (t) => {
  let [clockMs, turns, done] = [performance.now(), 0, false];
  t.mock.method(performance, "now", () => (clockMs += 100)); // so that every step seems long
  const spin = () => void (done || (turns++, setImmediate(spin)));
  setImmediate(spin);
  await new Verifier(genesis).receipt(truth).finally(() => (done = true));
  assert.ok(turns > 3 * 10, `only ${turns} turns for ten new keys`);
});

test("a client says at once that it cannot go on", { timeout: 20_000 }, async () => {
  const { id, transfer } = await verifyReceipt(truth, genesis);
  for (const [receipts, error] of [
    [[forgedSwitch, truth], ConflictError],
    [[truth, named("under rule version 99")], UnknownRulesError],
  ] as const) {
    let asked = 0;
    const fetch = async (url: unknown) =>
      Response.json(String(url).includes("/receipt") ? { receipt: receipts[Math.min(asked++, 1)] } : {});
    const client = new Client({ gateways: ["http://a", "http://b"], genesis, fetch });
    await client.receipt((await verifyReceipt(receipts[0], genesis)).id);
    await assert.rejects(client.receipt(id), error);
    await assert.rejects(client.submit([transfer]), error);
    assert.equal(asked, 2);
  }
});

test("a payment's bytes do not grow, and no change can be hidden", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet();
  t.after(() => devnet.stop());
  const command = (line: string) => run(here("dist/quillway"), line.split(" "), { cwd: devnet.dir, signal: t.signal });
  let changes = 0;
  async function change(flags: string): Promise<void> {
    const file = `change-${changes++}`;
    const { hash } = JSON.parse((await command(`signers propose ${flags} --out ${file} --dir . --json`)).stdout);
    for (const i of [0, 1, 2, 3])
      await command(`signers approve ${file} --config signer-${i}/config.toml --hash ${hash} --out ${file}.${i}`);
    await command(`signers submit ${file} ${[0, 1, 2, 3].map((i) => `${file}.${i}`).join(" ")} --dir .`);
  }
  let [requests, bytes] = [0, 0];
  const counting: typeof fetch = async (url, init) => {
    const body = await (await fetchJSON(url, init)).text();
    [requests, bytes] = [requests + 1, bytes + String(url).length + String(init?.body ?? "").length + body.length];
    return new Response(body);
  };
  const [gateways, signerCache] = [devnet.gateways.slice(0, 1), fileSignerCache(join(devnet.dir, "app", "signers"))];
  const start = (config: Partial<ClientConfig> = {}) =>
    new Client({ gateways, genesis: devnet.genesis, signerCache, fetch: counting, patienceMs: 60_000, ...config });
  /** Starts an app, and returns the requests and bytes of its first two payments. */
  async function use() {
    const wallet = start().wallet(PrivateKey.dev(0));
    const pay = async () => {
      [requests, bytes] = [0, 0];
      const { receipt } = await wallet.send({ to: PrivateKey.dev(1).address, amount: 1n }, { signal: t.signal });
      return { requests, bytes, receipt: receipt! };
    };
    return [await pay(), await pay()] as const;
  }

  const firstDay = await use();
  for (const flags of ["--min-fee 1", "--weight signer-0=999999", "--min-fee 2", "--weight signer-1=999999"])
    await change(flags);
  const [catchingUp, upToDate] = [await use(), await use()];
  t.diagnostic(JSON.stringify([firstDay, catchingUp, upToDate].map((day) => day.map((payment) => payment.bytes))));
  assert.deepEqual(
    [...firstDay, ...catchingUp, ...upToDate].map((payment) => payment.requests),
    [2, 1, 2, 1, 2, 1],
  );
  assert.ok(upToDate[1].bytes < 1.1 * firstDay[1].bytes);
  assert.ok(upToDate[0].bytes < 1.1 * firstDay[0].bytes + 1000, "a first payment also brings the settings");
  assert.ok(catchingUp[0].bytes > upToDate[0].bytes + 4000);

  const [client, old] = [start(), firstDay[0].receipt];
  await assert.rejects(client.verifier.receipt(old.bytes), RetiredError);
  await client.verifier.receipt((await client.receipt(old.id, { signal: t.signal })).bytes);
  assert.equal((await client.settings({ signal: t.signal })).minFee, 2n);

  // The first gateway passes off the settings of the epoch before, when the least fee was 1.
  const { since_height } = await (await outwait(`${gateways[0]}/v1/settings`)).json();
  const { raw } = await (await fetch(`${gateways[0]}/v1/settings?height=${since_height - 1}`)).json();
  const lying: typeof fetch = async (url, init) => {
    const reply = await (await fetchJSON(String(url).replace("http://liar", gateways[0]!), init)).json();
    return Response.json(String(url).startsWith("http://liar") ? { ...reply, raw } : reply);
  };
  const wary = start({ gateways: ["http://liar", ...gateways], fetch: lying });
  const [signal, to] = [t.signal, PrivateKey.dev(1).address];
  assert.equal((await wary.settings({ signal })).minFee, 2n);
  const { receipt } = await client.wallet(PrivateKey.dev(2)).send({ to, amount: 1n, fee: 100n }, { signal });
  const misled = start({ gateways: ["http://liar", ...gateways], fetch: lying });
  const { movements } = await misled.statement(toHex(receipt!.header.producer), { signal });
  assert.deepEqual(
    movements.map((m) => [m.kind, m.in]),
    [["fees", 98n]],
  );
});
