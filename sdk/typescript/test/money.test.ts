// A remittance firm's needs, on one devnet with dollars and pesos.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, describe, it } from "node:test";

import {
  BelowReserveError,
  Client,
  FrozenError,
  InsufficientFundsError,
  InvalidError,
  MemoryStore,
  NotAllowedError,
  Order,
  type OrderTerms,
  type Outcome,
  Policy,
  PrivateKey,
  reached,
  RefReusedError,
  toHex,
} from "../src/index.js";
import { change, here, OPENING, PATIENCE_MS, run, runExamples, startDevnet } from "./devnet.js";

const devnet = await startDevnet("--money");
const { gateways, genesis } = devnet;
const client = devnet.connect();
const [dollars, pesos] = [await client.currency("USD"), await client.currency("MXN")];

const policyOf = (needed: number, keys: PrivateKey[]) =>
  Policy.of(
    needed,
    keys.map((key) => key.publicKey),
  );
const issuerKeys = [201, 202, 203].map((i) => PrivateKey.dev(i));
const issuer = policyOf(2, issuerKeys);
const freezerKeys = [204, 205].map((i) => PrivateKey.dev(i));
const freezer = client.wallet({ currency: pesos, policy: policyOf(1, freezerKeys), signers: [freezerKeys[0]!] });

const inPesos = (key: PrivateKey, through = client, store = new MemoryStore()) =>
  through.wallet({ currency: pesos, signers: [key] }, store);
const newKeys = (count: number) => Array.from({ length: count }, PrivateKey.generate);
const balanceOf = async (address: string) => (await client.account(address)).balance;

async function paid(sending: Promise<Outcome>): Promise<Outcome> {
  const outcome = await sending;
  assert.ok(reached(outcome.status), `${outcome.status}: ${outcome.reason}`);
  return outcome;
}

const submit = async (order: Order) => (await client.submit([order.transfer()]))[0]!;

async function asIssuer(terms: Omit<OrderTerms, "policy">): Promise<Outcome> {
  const order = await client.order({ ...terms, policy: issuer });
  for (const key of issuerKeys.slice(1)) await order.sign(key);
  return paid(submit(order));
}

async function books(address: string, through = client) {
  const { movements, complete } = await through.statement(address);
  return { complete, lines: movements.map((m) => `${m.kind} ${m.in - m.out}`) };
}

/** A client whose first gateway changes the JSON of its replies. */
function lyingFirst(edit: (reply: any, url: URL) => unknown): Client {
  const lying: typeof fetch = async (address, init) => {
    const url = new URL(String(address));
    if (url.host !== "liar") return fetch(url, init);
    const response = await fetch(gateways[0] + url.pathname + url.search, init);
    const reply = await response.json();
    return Response.json((await edit(reply, url)) ?? reply, { status: response.status });
  };
  return new Client({ gateways: ["http://liar", ...gateways], genesis, fetch: lying });
}

describe("a firm", { timeout: 3 * PATIENCE_MS }, () => {
  after(() => devnet.stop());

  it("issues and redeems, and the money in circulation follows", async () => {
    const wallet = inPesos(PrivateKey.generate());
    const before = await client.circulation("MXN");
    assert.equal(pesos.issuer, issuer.address(pesos));
    assert.deepEqual([before.unissued, before.circulating], [OPENING, pesos.supply - OPENING]);
    await assert.rejects(asIssuer({ to: wallet.address, amount: pesos.reserve - 1n }), BelowReserveError);
    await assert.rejects(asIssuer({ to: wallet.address, amount: OPENING }), InsufficientFundsError);
    await asIssuer({ to: wallet.address, amount: pesos.parse("500") });
    await assert.rejects(wallet.send({ to: pesos.issuer!, amount: 48_000n }), /480\.00 MXN to spend.*480\.20 MXN/);
    const { transfer, height } = await paid(wallet.send({ to: pesos.issuer!, amount: pesos.parse("120.5 MXN") }));
    assert.deepEqual([transfer.currency, transfer.fee, transfer.bytes.length], [1, pesos.minFee, 197 + 8]);
    assert.ok(
      transfer.validUntil > height! && transfer.validUntil <= height! + 310,
      "it expires after about 300 blocks",
    );

    const { circulating, fees } = await client.circulation("MXN");
    assert.deepEqual([circulating - before.circulating, fees], [50_000n - 12_050n - pesos.minFee, 2n * pesos.minFee]);
    const said = await (
      await fetch(`${gateways[0]}/v1/currencies`, { headers: { "Quillway-Seen": client.token } })
    ).json();
    assert.equal(said.currencies[1].circulating, String(circulating));
    assert.deepEqual(await books(wallet.address), { complete: true, lines: ["received 50000", "sent -12050"] });
  });

  it("guards a treasury with three of five keys, which sign copies side by side", async () => {
    const [keys, till] = [newKeys(5), PrivateKey.generate().address];
    const policy = Policy.parse(policyOf(3, keys).hex); // from its backup
    await paid(client.wallet(PrivateKey.dev(1)).send({ to: policy.address(dollars), amount: 100_000n }));
    assert.throws(() => client.wallet({ policy, signers: keys.slice(3) }), /needs 3 signers/);

    const file = JSON.stringify(await client.order({ policy, to: till, amount: dollars.parse("250"), memo: "top-up" }));
    assert.match(Order.parse(file).describe(genesis), /^Pay 250\.00 USD from qw1\w+ to qw1\w+\.\n.*0\.01 USD/);
    const copies = await Promise.all(keys.map(async (key) => JSON.stringify(await Order.parse(file).sign(key))));
    const merged = (...which: number[]) => Order.parse(file).merge(...which.map((i) => Order.parse(copies[i]!)));
    assert.throws(() => merged(0, 1, 1).transfer(), /needs 1 more/);

    // Two sets of co-signers each submit their own copy, at different gateways.
    const transfers = [merged(0, 1, 2).transfer(), merged(2, 3, 4).transfer()];
    assert.notEqual(transfers[0]!.hex, transfers[1]!.hex);
    const outcomes = await Promise.all(
      transfers.map((transfer, i) =>
        paid(
          devnet
            .connect(gateways[i]!)
            .submit([transfer])
            .then(([outcome]) => outcome!),
        ),
      ),
    );
    assert.deepEqual(outcomes[0]!.transfer.hex, outcomes[1]!.transfer.hex, "each is given the copy in the block");
    for (const transfer of transfers) await paid(client.check(transfer));
    assert.equal(await balanceOf(till), 25_000n);
  });

  it("lets the owner of a lost phone move the money with a spare key", async () => {
    const [phone, spare, next] = newKeys(3) as [PrivateKey, PrivateKey, PrivateKey];
    const policy = policyOf(1, [phone, spare]);
    await asIssuer({ to: policy.address(pesos), amount: 10_000n });
    await paid(client.wallet({ currency: pesos, policy, signers: [phone] }).send({ to: pesos.issuer!, amount: 1n }));
    const order = await client.order({ policy, to: inPesos(next).address, amount: "all" });
    await paid(submit(await order.sign(spare)));
    assert.equal(await balanceOf(policy.address(pesos)), pesos.reserve);
  });

  it("freezes a stolen account, seizes it past the thief's payment, and unfreezes it", async () => {
    const [key, store] = [PrivateKey.generate(), new MemoryStore()];
    const [stolen, safe, accomplice] = [inPesos(key), inPesos(PrivateKey.generate()), inPesos(PrivateKey.dev(2))];
    await asIssuer({ to: stolen.address, amount: 90_000n });
    const seizure = { kind: "seize", from: stolen.address, to: safe.address, amount: "all" } as const;
    await assert.rejects(asIssuer(seizure), /is not frozen/);
    await assert.rejects(accomplice.freeze(stolen.address), NotAllowedError);

    // The thief's wallet last saw the account before the freeze.
    const thief = inPesos(key, devnet.connect(), store);
    await thief.prepare();
    await paid(freezer.freeze(stolen.address, { memo: "case 17" }));
    for (const gateway of gateways) while (!(await devnet.connect(gateway).account(stolen.address)).frozen);
    const loot = { ref: "loot", to: accomplice.address, amount: 80_000n };
    const stopped = await thief.send(loot, { timeoutMs: 1500 });
    assert.equal(stopped.status, "pending", "a freeze can be lifted, so it rejects nothing");
    await assert.rejects(stolen.send({ to: accomplice.address, amount: 1n }), FrozenError);

    assert.deepEqual(await accomplice.prepare({ to: stolen.address }), { receiverFrozen: true });
    assert.deepEqual(await accomplice.prepare({ to: pesos.issuer! }), { receiverFrozen: false });
    await paid(accomplice.send({ to: stolen.address, amount: 5n }));
    await assert.rejects(client.order({ ...seizure, policy: policyOf(1, [key, PrivateKey.dev(2)]) }), NotAllowedError);
    const { transfer } = await asIssuer(seizure);
    const taken = 90_005n - pesos.reserve - pesos.minFee;
    assert.deepEqual([transfer.amount, transfer.nonce], [taken, 0]);
    assert.equal((await thief.send(loot)).reason, "nonce_used");

    await paid(freezer.unfreeze(stolen.address));
    await paid(accomplice.send({ to: stolen.address, amount: 100n }));
    await paid(stolen.send({ to: safe.address, amount: 7n }));
    assert.deepEqual(await books(stolen.address), {
      complete: true,
      lines: ["received 90000", "freeze 0", "received 5", `seized -${taken}`, "unfreeze 0", "received 100", "sent -7"],
    });
    assert.deepEqual((await books(safe.address)).lines, [`seizure ${taken}`, "received 7"]);

    // A gateway leaves amounts of 0 out by itself. This one does not.
    const careless = new Client({
      gateways,
      genesis,
      fetch: (url, init) =>
        fetch(String(url).replace("incoming=true", "incoming=false&limit=3").replace("&limit=4096", ""), init),
    });
    for (const through of [client, careless]) {
      const amounts = [];
      for await (const { transfer } of through.incoming(stolen.address)) if (amounts.push(transfer.amount) === 2) break;
      assert.deepEqual(amounts, [90_000n, 5n]);
    }
  });

  it("freezes a sanctioned address that was never used, once for each ref", async () => {
    const { address } = inPesos(PrivateKey.generate());
    const first = await paid(freezer.freeze(address, { ref: "list 9" }));
    assert.equal((await freezer.freeze(address, { ref: "list 9" })).id, first.id);
    await assert.rejects(freezer.unfreeze(address, { ref: "list 9" }), RefReusedError);
    const { balance, nonce, frozen } = await client.account(address);
    assert.deepEqual([balance, nonce, frozen], [pesos.reserve, 0, true]);
  });

  it("seizes from a plain key, in dollars, for a court", async () => {
    const [debtor, court, keys] = [
      PrivateKey.dev(3),
      PrivateKey.generate(),
      [101, 102, 103, 104, 105].map((i) => PrivateKey.dev(i)),
    ];
    await paid(client.wallet({ policy: policyOf(1, keys.slice(3)), signers: keys.slice(4) }).freeze(debtor.address));
    const policy = policyOf(2, keys.slice(0, 3));
    const order = await client.order({ kind: "seize", policy, from: debtor.address, to: court.address, amount: 900n });
    await paid(submit(await (await order.sign(keys[0]!)).sign(keys[2]!)));
    assert.equal(await balanceOf(court.address), 900n);
  });

  it("changes dollars to pesos at a desk, by the quote's number", async () => {
    const [desk, customer, mother] = [
      PrivateKey.dev(4),
      client.wallet(PrivateKey.dev(5)),
      inPesos(PrivateKey.generate()),
    ];
    await assert.rejects(customer.send({ to: mother.address, amount: 2000n }), /holds another currency/);
    await paid(customer.send({ to: desk.address, amount: dollars.parse("20"), memo: "quote 41" }));
    for await (const { transfer, id } of client.incoming(desk.address)) {
      assert.equal(new TextDecoder().decode(transfer.memo), "quote 41");
      await paid(
        inPesos(desk).send({ ref: id, to: mother.address, amount: 17n * transfer.amount, memo: transfer.memo }),
      );
      break;
    }
    const { currency, closing } = await client.statement(mother.address);
    assert.equal(currency.format(closing), "340.00 MXN");
  });

  it("takes no gateway's word for decimals, roles or a freeze", async () => {
    const code = toHex(new TextEncoder().encode("MXN"));
    const thief = toHex(policyOf(1, newKeys(1)).account(pesos));
    for (const [truth, lie] of [
      [`${code}02`, `${code}04`],
      [toHex(issuer.account(pesos)), thief],
    ] as const) {
      let told = false;
      const wary = lyingFirst((reply) => {
        told ||= reply.raw.includes(truth);
        reply.raw = reply.raw.replace(truth, lie);
        Object.assign(reply.currencies[1], { decimals: 4, issuer: thief });
      });
      assert.deepEqual(await wary.currency("MXN"), await client.currency("MXN"));
      assert.ok(told);
      const forged = JSON.parse(JSON.stringify(genesis.file).replace('"MXN","decimals":2', '"MXN","decimals":4'));
      const serving = { gateways, chainId: genesis.chainId, fetch: async () => Response.json(forged) };
      await assert.rejects(Client.connect(serving), /it serves chain/);
    }
    const { address } = inPesos(PrivateKey.dev(6));
    await paid(freezer.freeze(address));
    const wary = lyingFirst((reply) => void (reply.frozen = false));
    await wary.receipt((await client.history(address)).transfers[0]!.id, { wait: "confirmed" });
    assert.deepEqual(await inPesos(PrivateKey.dev(7), wary).prepare({ to: address }), { receiverFrozen: true });
  });

  it("takes no gateway's word that an unused address is open, which would hold up every later nonce", async () => {
    const to = inPesos(PrivateKey.generate()).address;
    const wary = () => lyingFirst((reply) => void (reply.balance === "0" && (reply.balance = "5000")));
    const sending = inPesos(PrivateKey.dev(9), wary()).send({ to, amount: 1n }, { timeoutMs: 5000 });
    await assert.rejects(sending, BelowReserveError);
    await assert.rejects(wary().order({ policy: issuer, to, amount: 1n }), BelowReserveError);
  });

  it("has co-signers who use the command line", async () => {
    const [path, to] = [join(devnet.dir, "order.json"), inPesos(PrivateKey.generate()).address];
    const env = { ...process.env, HOME: devnet.dir, QUILLWAY_GATEWAYS: gateways.join() };
    const command = (...args: string[]) =>
      run(here("dist/quillway"), [...args, "--genesis", join(devnet.dir, "genesis.json")], { env });
    const order = await client.order({ policy: issuer, to, amount: 3000n });
    writeFileSync(path, JSON.stringify(await order.sign(issuerKeys[0]!)));
    await command(
      "order",
      "sign",
      path,
      "--key",
      "dev:202",
      "--id",
      order.id(genesis.chainId),
      "--out",
      `${path}.signed`,
    );
    await paid(submit(Order.parse(readFileSync(`${path}.signed`, "utf8"))));

    writeFileSync(`${path}.policy`, issuer.hex);
    await command("send", to, "4MXN", "--from", `${path}.policy`, "--order", `${path}.theirs`);
    const theirs = Order.parse(readFileSync(`${path}.theirs`, "utf8"));
    for (const key of issuerKeys) await theirs.sign(key);
    writeFileSync(path, JSON.stringify(theirs));
    await command("order", "submit", path);
    await paid(client.check(theirs.transfer()));
    assert.equal(await balanceOf(to), 3400n);
  });

  it("lists a currency and raises its supply, and no gateway can keep that from the issuer's statement", async () => {
    const [yen, key] = [2, PrivateKey.generate()];
    const [first, second] = [issuer.address(yen), policyOf(1, [key]).address(yen)];
    const wallet = client.wallet({ currency: yen, policy: issuer, signers: issuerKeys });
    await assert.rejects(wallet.send({ to: second, amount: 1n }), InsufficientFundsError);
    for (const terms of [
      `decimals=0,min-fee=0,reserve=0,supply=1000JPY,issuer=${first}`,
      "supply=1500JPY",
      "min-fee=2JPY",
    ])
      await change(devnet, "settings", "--currency", `JPY,${terms}`);
    while ((await client.settings()).currencies[yen]?.minFee !== 2n);
    const { timeMs } = await paid(wallet.send({ to: second, amount: 100n }));
    await change(devnet, "settings", "--currency", `JPY,supply=1530JPY,issuer=${second}`);
    while ((await client.currency("JPY")).supply !== 1530n);

    const want = { complete: true, lines: ["supply 1000", "supply 500", "sent -100"] };
    const lies = [(since: number) => since, () => 1, () => 2, (since: number) => since - 1];
    for (const lie of lies) {
      const wary = lyingFirst((reply) => void (reply.since_height &&= lie(reply.since_height)));
      assert.deepEqual(await books(first, wary), want);
    }
    assert.deepEqual(await books(second), { complete: true, lines: ["received 100", "supply 30"] });
    const { opening, movements, closing, currency } = await client.statement(first, { since: timeMs });
    assert.deepEqual([opening, movements.length, currency.format(closing)], [1500n, 1, "1398 JPY"]);
    assert.equal((await client.circulation("JPY")).circulating, 1398n);
  });

  it("counts a payment's life from where the chain should be, if the block that it is shown is old", async (t) => {
    const [wallet, lateBlocks] = [inPesos(PrivateKey.dev(8)), 1000];
    t.mock.timers.enable({ apis: ["Date"], now: Date.now() + lateBlocks * genesis.file.block_interval_ms });
    const { transfer, height } = await paid(wallet.send({ to: pesos.issuer!, amount: 1n }));
    assert.ok(transfer.validUntil > height! + lateBlocks);
  });

  it("can do what the README's examples say", () =>
    runExamples("readme", readFileSync(here("README.md"), "utf8"), devnet));
});

describe("an order", () => {
  const keys = newKeys(3);
  const policy = policyOf(2, keys);
  const terms = { to: policyOf(1, newKeys(1)).address(1), amount: 5n, nonce: 0, tag: new Uint8Array(8) };
  const draft = (more = {}) => Order.create(genesis.chainId, policy.address(1), policy, { ...terms, ...more });

  it("cannot be changed, or given a false signature, on its way round", async () => {
    const file = (await draft().sign(keys[0]!)).toJSON();
    const signature = Object.values(file.signatures)[0]!;
    for (const change of [
      { unsigned: draft({ amount: 6n }).toJSON().unsigned },
      { unsigned: `${file.unsigned}00` },
      { chain_id: "00".repeat(32) },
      { signatures: { [toHex(keys[1]!.publicKey)]: signature } },
      { signatures: { [toHex(keys[0]!.publicKey)]: "00" } },
    ])
      assert.throws(() => Order.parse({ ...file, ...change }), InvalidError, JSON.stringify(change));
    await assert.rejects(draft().sign(PrivateKey.generate()), /not one of the keys/);
    assert.throws(() => draft({ amount: 6n }).merge(Order.parse(file)), /different orders/);
  });

  it("is the same payment as another only if they differ in nothing but the fee", () => {
    assert.ok(draft().isSamePayment(draft({ fee: 9n })));
    for (const change of [{ kind: "unfreeze" }, { amount: 6n }, { memo: "a" }, { validUntil: 2n ** 64n - 1n }])
      assert.ok(!draft().isSamePayment(draft(change)), Object.keys(change)[0]);
  });

  it("is not shown in the money of another chain", () => {
    assert.throws(
      () => Order.create("00".repeat(32), policy.address(1), policy, terms).describe(genesis),
      /is for chain/,
    );
  });

  it("shows a memo so that it cannot pass for another line", () => {
    assert.match(draft({ memo: "a\nIt never" }).describe(genesis), /The memo is 0x610a/);
  });
});
