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
  MemoryStore,
  NotAllowedError,
  Order,
  type OrderTerms,
  type Outcome,
  Policy,
  PrivateKey,
  reached,
  ReceiverFrozenError,
  RefReusedError,
  StoreBehindError,
  toHex,
  type Wallet,
} from "../src/index.js";
import { leading } from "../src/portion.js";
import { BELOW_REFS, change, here, LastingStore, OPENING, PATIENCE_MS, run, startDevnet, fetchJSON } from "./devnet.js";
import { stranding, through as inFront } from "./front.js";
import { examplesIn, runExamples } from "./guide.js";

const devnet = await startDevnet(...BELOW_REFS, "--money");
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
const seizerKeys = [206, 207, 208].map((i) => PrivateKey.dev(i));
const freezerKeys = [204, 205].map((i) => PrivateKey.dev(i));
const freezer = client.wallet({ currency: pesos, policy: policyOf(1, freezerKeys), signers: [freezerKeys[0]!] });
freezer.sharesKey = true; // so that it takes refs

const set = (kind: "freeze" | "unfreeze", to: string, more = {}) => freezer.send({ kind, to, amount: 0n, ...more });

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

async function signedBy(keys: PrivateKey[], terms: Omit<OrderTerms, "policy">): Promise<Outcome> {
  const order = await client.order({ ...terms, policy: policyOf(2, keys) });
  for (const key of keys.slice(1)) await order.sign(key);
  return paid(submit(order));
}
const asIssuer = (terms: Omit<OrderTerms, "policy">) => signedBy(issuerKeys, terms);

async function deposits(address: string, count: number, through = client) {
  const amounts = [];
  for await (const { transfer } of through.incoming(address)) if (amounts.push(transfer.amount) === count) break;
  return amounts;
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
    const response = await fetchJSON(gateways[0] + url.pathname + url.search, init);
    const reply = await response.json();
    return Response.json((await edit(reply, url)) ?? reply, { status: response.status });
  };
  return new Client({ gateways: ["http://liar", ...gateways], genesis, fetch: lying });
}

describe("a firm", { timeout: 3 * PATIENCE_MS }, () => {
  after(() => devnet.stop());

  // In these two a seizure uses a payment's nonce, which matters only below rule version 4.

  it("freezes a stolen account, seizes it past the thief's payment, and unfreezes it", async () => {
    const [key, store] = [PrivateKey.generate(), new LastingStore()];
    const [stolen, safe, accomplice] = [inPesos(key), inPesos(PrivateKey.generate()), inPesos(PrivateKey.dev(2))];
    await asIssuer({ to: stolen.address, amount: 90_000n });
    const seizure = { kind: "seize", from: stolen.address, to: safe.address, amount: "all" } as const;
    await assert.rejects(signedBy(seizerKeys, seizure), /is not frozen/);
    await assert.rejects(inPesos(key).send({ kind: "freeze", to: accomplice.address, amount: 0n }), NotAllowedError);

    // The thief's wallet last saw the account before the freeze.
    let isBlind = false;
    const blinding: typeof fetch = (url, init) =>
      isBlind && String(url).includes("known_settings") ? Promise.reject(new Error("lost")) : fetch(url, init);
    const thief = inPesos(key, new Client({ gateways, genesis, patienceMs: 1000, fetch: blinding }), store);
    await stolen.prepare();
    await thief.prepare();
    await paid(set("freeze", stolen.address, { memo: "case 17" }));
    for (const gateway of gateways) while (!(await devnet.connect(gateway).account(stolen.address)).frozen);
    const loot = { ref: "loot", to: accomplice.address, amount: 80_000n };
    const refused = new AbortController();
    isBlind = true;
    const stopped = await thief.send(loot, { signal: refused.signal, onProgress: () => refused.abort() });
    isBlind = false;
    assert.equal(stopped.status, "pending", "a freeze can be lifted, so it rejects nothing");
    await assert.rejects(stolen.send({ to: accomplice.address, amount: 1n }), FrozenError);

    assert.deepEqual(await accomplice.prepare({ to: stolen.address }), { receiverFrozen: true });
    assert.deepEqual(await accomplice.prepare({ to: pesos.issuer! }), { receiverFrozen: false });
    const gift = { to: stolen.address, amount: 5n };
    await assert.rejects(accomplice.send(gift), ReceiverFrozenError);
    await assert.rejects(accomplice.sendAll([{ to: safe.address, amount: 500n }, gift]), ReceiverFrozenError);
    await assert.rejects(asIssuer(gift), ReceiverFrozenError);
    await paid(accomplice.send({ ...gift, evenIfFrozen: true }));
    await assert.rejects(asIssuer(seizure), NotAllowedError);
    const { transfer } = await signedBy(seizerKeys, seizure);
    const taken = 90_005n - pesos.reserve - pesos.minFee;
    assert.deepEqual([transfer.amount, transfer.nonce], [taken, 0]);
    assert.equal((await thief.send(loot)).reason, "nonce_used", "a seizure puts no store behind");

    await paid(set("unfreeze", stolen.address));
    await paid(accomplice.send({ to: stolen.address, amount: 100n }));
    await paid(stolen.send({ to: safe.address, amount: 7n }));
    assert.deepEqual(await books(stolen.address), {
      complete: true,
      lines: ["received 90000", "freeze 0", "received 5", `seized -${taken}`, "unfreeze 0", "received 100", "sent -7"],
    });
    assert.deepEqual((await books(safe.address)).lines, [`seizure ${taken}`, "received 7"]);

    assert.deepEqual(await deposits(stolen.address, 2), [90_000n, 5n]);
    assert.deepEqual(await deposits(safe.address, 1), [7n], "a seizure is no deposit");
    await assert.rejects(thief.checkStore(), (error) => error instanceof StoreBehindError && error.first === 1);
  });

  it("gives a round a new head if a seizure has used the old one's nonce", async () => {
    const [key, store, lost] = [PrivateKey.generate(), new LastingStore(), new AbortController()];
    const { address } = inPesos(key);
    await asIssuer({ to: address, amount: 90_000n });
    const losing: typeof fetch = (url, init) => (
      init?.body && lost.abort(),
      init?.body ? Promise.reject(new Error("lost")) : fetch(url, init)
    );
    const orders = ["a", "b", "c"].map((ref) => ({ ref, to: pesos.issuer!, amount: 1n }));
    await inPesos(key, new Client({ gateways, genesis, fetch: losing }), store).sendAll(orders, {
      signal: lost.signal,
    });
    await paid(set("freeze", address));
    await signedBy(seizerKeys, { kind: "seize", from: address, to: pesos.issuer!, amount: 5n });
    await paid(set("unfreeze", address));
    const outcomes = await inPesos(key, client, store).sendAll(orders);
    assert.deepEqual(
      outcomes.map(({ status }) => reached(status) || status),
      ["rejected", true, true],
    );
  });

  it("switches to rule version 4", async () => {
    await change(devnet, "settings", "--rule-version", "4");
    while ((await client.present()).epoch.ruleVersion < 4);
  });

  it("issues and redeems", async () => {
    const wallet = inPesos(PrivateKey.generate());
    assert.equal(pesos.issuer, issuer.address(pesos));
    await assert.rejects(asIssuer({ to: wallet.address, amount: pesos.reserve - 1n }), BelowReserveError);
    await assert.rejects(asIssuer({ to: wallet.address, amount: OPENING }), InsufficientFundsError);
    await asIssuer({ to: wallet.address, amount: pesos.parse("500 MXN") });
    await assert.rejects(wallet.send({ to: pesos.issuer!, amount: 48_000n }), /480\.00 MXN to spend.*480\.20 MXN/);
    const { transfer, height } = await paid(wallet.send({ to: pesos.issuer!, amount: pesos.parse("120.5 MXN") }));
    assert.deepEqual([transfer.currency, transfer.fee, transfer.bytes.length], [1, pesos.minFee, 197 + 24 + 8]);
    const lifeMs = (Number(transfer.validUntil) - height!) * genesis.file.block_interval_ms;
    assert.ok(lifeMs > 300_000 && lifeMs < 900_000, "it expires after about ten minutes");
    assert.deepEqual(await books(wallet.address), { complete: true, lines: ["received 50000", "sent -12050"] });
  });

  it("guards a treasury with three of five keys, which sign copies side by side", async () => {
    const [keys, till] = [newKeys(5), PrivateKey.generate().address];
    const policy = Policy.parse(policyOf(3, keys).hex); // from its backup
    await paid(client.wallet(PrivateKey.dev(1)).send({ to: policy.address(dollars), amount: 100_000n }));
    assert.throws(() => client.wallet({ policy, signers: keys.slice(3) }), /needs 3 signers/);

    const file = JSON.stringify(
      await client.order({ policy, to: till, amount: dollars.parse("250.00"), memo: "top-up" }),
    );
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
    assert.deepEqual(
      outcomes[0]!.receipt!.transfer.hex,
      outcomes[1]!.receipt!.transfer.hex,
      "each is given the copy in the block",
    );
    for (const transfer of transfers) await paid(client.check(transfer));
    assert.equal(await balanceOf(till), 25_000n);
  });

  it("sends a batch of the longest transfers in parts that a gateway takes", async () => {
    const keys = newKeys(5);
    const order = Order.create(genesis.chainId, policyOf(3, keys).address(0), policyOf(3, keys), {
      to: keys[0]!.address,
      amount: 1n,
      nonce: 0,
      memo: new Uint8Array(64),
    });
    for (const key of keys) await order.sign(key);
    assert.deepEqual([order.transfer().weight, leading(Array(8192).fill(order.transfer()), 8192).length], [3, 2730]);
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

  it("leaves a frozen account's ref pending through a seizure, and closes it only after the unfreeze", async () => {
    const key = PrivateKey.generate();
    const { client: cutOff, signal } = stranding(devnet);
    const [owner, loot] = [inPesos(key), { ref: "loot", to: pesos.issuer!, amount: 80_000n }];
    await asIssuer({ to: owner.address, amount: 90_000n });
    const { transfer } = await inPesos(key, cutOff).send(loot, { signal });
    await paid(set("freeze", owner.address));
    await signedBy(seizerKeys, { kind: "seize", from: owner.address, to: pesos.issuer!, amount: 50_000n });
    await owner.prepare();
    for (let why = ""; !/close of its ref.*frozen/.test(why);) {
      const { status, reason = "" } = await owner.cancel(transfer, { timeoutMs: 3000 });
      assert.equal(status, "pending");
      why = reason;
    }
    await paid(set("unfreeze", owner.address));
    assert.equal((await owner.cancel(transfer)).reason, "cancelled");
    await paid(owner.send({ ref: "rent", to: pesos.issuer!, amount: 7n }));
    assert.deepEqual(await books(owner.address), {
      complete: true,
      lines: ["received 90000", "freeze 0", "seized -50000", "unfreeze 0", "self 0", "sent -7"],
    });
  });

  it("waits for a hung spare gateway only once about new receivers", async () => {
    let asked = 0;
    const spareHangs: typeof fetch = (url, init) => {
      const text = String(url);
      if (!text.startsWith("http://spare.invalid/v1/accounts/"))
        return fetch(text.replace("http://spare.invalid", gateways[0]!), init);
      asked++;
      return new Promise((_, reject) => init!.signal!.addEventListener("abort", () => reject(init!.signal!.reason)));
    };
    const through = new Client({ gateways: [gateways[0]!, "http://spare.invalid"], genesis, fetch: spareHangs });
    const payer = inPesos(PrivateKey.dev(8), through);
    for (const key of newKeys(6))
      assert.deepEqual(await payer.prepare({ to: inPesos(key).address }), { receiverFrozen: false });
    assert.ok(asked < 6, `the spare was waited for ${asked} times`);
  });

  it("freezes a sanctioned address that was never used, once for each ref", async () => {
    const { address } = inPesos(PrivateKey.generate());
    const first = await paid(set("freeze", address, { ref: "list 9" }));
    assert.equal((await set("freeze", address, { ref: "list 9" })).id, first.id);
    await assert.rejects(set("unfreeze", address, { ref: "list 9" }), RefReusedError);
    const { balance, nonce, frozen } = await client.account(address);
    assert.deepEqual([balance, nonce, frozen], [pesos.reserve, 0, true]);
  });

  it("seizes from a plain key, in dollars, for a court", async () => {
    const [debtor, court, keys] = [
      PrivateKey.dev(13),
      PrivateKey.generate(),
      [101, 102, 103, 104, 105].map((i) => PrivateKey.dev(i)),
    ];
    await paid(
      client
        .wallet({ policy: policyOf(1, keys.slice(3)), signers: keys.slice(4) })
        .send({ kind: "freeze", to: debtor.address, amount: 0n }),
    );
    const policy = policyOf(2, keys.slice(0, 3));
    const order = await client.order({ kind: "seize", policy, from: debtor.address, to: court.address, amount: 900n });
    await paid(submit(await (await order.sign(keys[0]!)).sign(keys[2]!)));
    assert.equal(await balanceOf(court.address), 900n);
  });

  it("changes dollars to pesos at a desk, by the quote's number", async () => {
    const [desk, customer, mother] = [
      PrivateKey.dev(14),
      client.wallet(PrivateKey.dev(5)),
      inPesos(PrivateKey.generate()),
    ];
    await assert.rejects(customer.send({ to: mother.address, amount: 2000n }), /holds another currency/);
    await paid(customer.send({ to: desk.address, amount: dollars.parse("20 USD"), memo: "quote 41" }));
    for await (const { transfer, id } of client.incoming(desk.address)) {
      assert.equal(new TextDecoder().decode(transfer.memo), "quote 41");
      await paid(
        inPesos(desk, client, new LastingStore()).send({
          ref: id,
          to: mother.address,
          amount: 17n * transfer.amount,
          memo: transfer.memo,
        }),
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
        if (!reply.raw) return;
        told ||= reply.raw.includes(truth);
        reply.raw = reply.raw.replace(truth, lie);
        Object.assign(reply.currencies[1], { decimals: 4, issuer: thief });
      });
      assert.deepEqual(await wary.currency("MXN"), await client.currency("MXN"));
      assert.ok(told);
    }
    const { address } = inPesos(PrivateKey.dev(6));
    await paid(set("freeze", address));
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
    await paid(client.wallet({ currency: yen, signers: [key] }).send({ to: first, amount: 9n }));
    assert.deepEqual(await deposits(first, 1), [9n]);
  });

  it("lets only those who are admitted send a closed currency", async () => {
    const [gold, key] = [3, PrivateKey.generate()];
    const [mint, desk, newcomer] = [issuerKeys, freezerKeys.slice(1), [key]].map((signers) =>
      client.wallet({ currency: gold, policy: policyOf(1, signers), signers }),
    ) as [Wallet, Wallet, Wallet];
    await change(
      devnet,
      "settings",
      "--currency",
      `GOLD,decimals=0,min-fee=0,reserve=5GOLD,supply=1000GOLD,issuer=${mint.address},freezer=${desk.address},closed=yes`,
    );
    while (!(await client.settings()).currencies[gold]);
    assert.deepEqual(await mint.prepare({ to: newcomer.address }), { receiverFrozen: true });
    await paid(mint.send({ to: desk.address, amount: 100n }));
    await assert.rejects(mint.send({ to: newcomer.address, amount: 100n }), ReceiverFrozenError);
    await paid(mint.send({ to: newcomer.address, amount: 100n, evenIfFrozen: true }));
    const back = { to: mint.address, amount: 1n };
    await assert.rejects(newcomer.send(back), FrozenError);
    const unused = policyOf(1, newKeys(1)).address(gold);
    const admitted = await desk.sendAll([newcomer.address, unused].map((to) => ({ kind: "admit", to, amount: 0n })));
    assert.deepEqual(
      admitted.map(({ transfer }) => transfer.amount),
      [0n, 5n],
    );
    assert.deepEqual(await mint.prepare({ to: unused }), { receiverFrozen: false });
    await paid(newcomer.send(back));
  });

  it("counts a payment's life from where the chain should be, if the block that it is shown is old", async (t) => {
    // A gateway that shows an old block cannot prove that it is the newest.
    const unproving = inFront(devnet, async ({ url, forward }) => {
      if (url.pathname === "/v1/present") return Response.error();
      const reply = await forward();
      const headers = new Headers(reply.headers);
      headers.set("Date", new Date().toUTCString()); // its clock agrees with the device's, so it is the block that is old
      return new Response(reply.body, { status: reply.status, headers });
    });
    const [wallet, lateBlocks] = [inPesos(PrivateKey.dev(8), unproving), 10_000];
    t.mock.timers.enable({ apis: ["Date"], now: Date.now() + lateBlocks * genesis.file.block_interval_ms });
    const { transfer, height } = await paid(
      wallet.send({ to: pesos.issuer!, amount: 1n, fee: pesos.minFee, evenIfFrozen: true }),
    );
    assert.ok(transfer.validUntil > height! + lateBlocks);
    const fast = inPesos(PrivateKey.dev(8), devnet.connect());
    const exact = await paid(fast.send({ to: pesos.issuer!, amount: 1n, fee: pesos.minFee, evenIfFrozen: true }));
    assert.ok(exact.transfer.validUntil < exact.height! + lateBlocks, "a fast clock alone stretches nothing");
    const unchecked = wallet.send({ to: pesos.issuer!, amount: 1n, fee: pesos.minFee }, { timeoutMs: 5000 });
    await assert.rejects(unchecked, "an old proof cannot show that the receiver is free");
  });

  it("can do what the guide's examples say", () =>
    runExamples("money", [examplesIn("wallets/send.md")[0]!, ...examplesIn("wallets/money.md")], devnet));
});

it("credits no peso for what was paid to its address under rule version 1", { timeout: PATIENCE_MS }, async (t) => {
  const old = await startDevnet("--rule-version", "1");
  t.after(() => old.stop());
  const [through, key] = [old.connect(), PrivateKey.generate()];
  const { address } = inPesos(key, through);
  await paid(through.submit([old.sign(PrivateKey.dev(1), { to: address, amount: 777n, nonce: 0 })]).then(([o]) => o!));
  await assert.rejects(through.account(address), { name: "UnknownAccountError" });

  const terms = `MXN,decimals=0,min-fee=0,reserve=0,supply=1000MXN,issuer=${issuer.address(1)}`;
  await change(old, "settings", "--rule-version", "2", "--currency", "USD,decimals=2", "--currency", terms);
  while (!(await through.account(issuer.address(1)).catch(() => undefined)));
  await paid(through.wallet({ currency: 1, policy: issuer, signers: issuerKeys }).send({ to: address, amount: 40n }));
  assert.deepEqual(await deposits(address, 1, through), [40n]);
  assert.deepEqual(await books(address, through), { complete: true, lines: ["received 40"] });
});
