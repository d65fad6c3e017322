import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { MAX_BATCH } from "../src/api.js";
import {
  BelowReserveError,
  BlockedError,
  Client,
  FeeAboveLimitError,
  ForeignStoreError,
  InsufficientFundsError,
  Pocket,
  Policy,
  PrivateKey,
  reached,
  Transfer,
  type Wallet,
} from "../src/index.js";
import {
  BELOW_REFS,
  change,
  type Devnet,
  LastingStore,
  latest,
  OPENING,
  outwait,
  PATIENCE_MS,
  startDevnet,
  upToConfirmed,
} from "./devnet.js";
import { through, withholding } from "./front.js";

const patiently = { timeoutMs: PATIENCE_MS };

/** Returns once every gateway has the new prices. */
async function setPrices(devnet: Devnet, fee: bigint, reserve: bigint): Promise<void> {
  await change(devnet, "settings", "--min-fee", `${fee}`, "--reserve", `${reserve}`);
  for (const gateway of devnet.gateways) {
    while ((await devnet.connect(gateway).settings()).minFee !== fee) await sleep(20);
  }
}

function holdOf(home: PrivateKey) {
  const pocket = new Pocket({
    home: home.address,
    payee: PrivateKey.dev(9).address,
    takers: Policy.of(1, [home.publicKey]),
  });
  return { kind: "hold", pocket, to: pocket.address, amount: 5n, holdSeconds: 3600 } as const;
}

test("a change of prices never pays twice, or above the limit", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet(...BELOW_REFS);
  t.after(() => devnet.stop());
  const [honest, to, stranger] = [devnet.connect(), PrivateKey.dev(9).address, PrivateKey.generate().address];
  const stores = [0, 1, 2, 3].map(() => new LastingStore());

  /** Has a new wallet take up an account's one order. After so many posts its connection is lost. */
  function send(account: number, maxFee?: bigint, posts = Infinity) {
    const lost = new AbortController();
    const losing: typeof fetch = (url, init) => {
      if (init?.method === "POST" && posts-- <= 0) lost.abort();
      return fetch(url, init);
    };
    const client = new Client({ gateways: devnet.gateways, genesis: devnet.genesis, fetch: losing });
    const wallet = Object.assign(client.wallet(PrivateKey.dev(account), stores[account]), { maxFee });
    return wallet.send({ ref: "order", to, amount: 10n }, { signal: lost.signal });
  }
  for (const account of stores.keys()) assert.equal((await send(account, undefined, 0)).status, "pending");

  await setPrices(devnet, 5n, 100n);
  for (const outcome of [await send(0, undefined, 3), await send(1, 4n, 3)]) {
    assert.deepEqual([outcome.status, outcome.transfer.fee], ["pending", 0n]);
    assert.match(outcome.reason!, /the least fee is now 5/);
  }
  const replaced = await send(2, 50n);
  assert.deepEqual([upToConfirmed(replaced.status), replaced.transfer.fee], ["confirmed", 5n]);
  assert.equal((await send(3, 5n, 1)).status, "pending"); // its replacement is signed, and lost
  const [original, replacement] = await stores[3]!.since(0);

  const wallet = honest.wallet(PrivateKey.dev(5));
  await assert.rejects(wallet.send({ to, amount: 10n, fee: 4n }), FeeAboveLimitError);
  await assert.rejects(wallet.send({ to: stranger, amount: 99n }), BelowReserveError);
  await assert.rejects(wallet.send({ to, amount: OPENING - 5n - 99n }), InsufficientFundsError);
  assert.equal((await wallet.send({ to, amount: 10n })).transfer.fee, 5n);

  await setPrices(devnet, 0n, 0n);
  const [winner] = await honest.submit([original!]);
  assert.equal((await honest.submit([replacement!]))[0]!.id, winner!.id, "it lost, but its payment is made");
  for (const account of stores.keys()) {
    const outcome = await send(account);
    assert.ok(reached(outcome.status), `account ${account}`);
    await honest.receipt(outcome.id, { wait: "confirmed" });
  }
  assert.equal((await honest.account(to)).balance, OPENING + 5n * 10n);
});

test("under rule version 4 too, and no payment waits for another", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet("--producers", "1");
  t.after(() => devnet.stop());
  const [to, kept] = [PrivateKey.dev(9).address, new Map<string, Transfer>()];
  const [order, isFree] = [{ ref: "order", to, amount: 10n }, (t: Transfer) => t.fee === 0n];
  const sends = [undefined, 4n, 50n].map(async (maxFee, account) => {
    const end = new AbortController();
    const client = through(devnet, (request) => {
      if (request.transfers.some(isFree)) end.abort();
      return withholding(kept, isFree)(request);
    });
    await client.account(to, patiently); // or the payment may go early, at a guessed fee that a proven price replaces
    const wallet = client.wallet(PrivateKey.dev(account));
    assert.equal((await Object.assign(wallet, { maxFee }).send(order, { signal: end.signal })).status, "pending");
    return wallet;
  });
  const wallets = await Promise.all(sends);
  await setPrices(devnet, 5n, 100n);
  const [unlimited, thrifty, willing] = await Promise.all(
    wallets.map((wallet) => wallet.send(order, wallet.maxFee === 50n ? patiently : { timeoutMs: 4000 })),
  );
  assert.deepEqual([unlimited!.status, thrifty!.status, reached(willing!.status)], ["pending", "pending", true]);
  assert.deepEqual([unlimited!.transfer.fee, thrifty!.transfer.fee, willing!.transfer.fee], [0n, 0n, 5n]);

  const [me, newcomer] = [PrivateKey.dev(0), PrivateKey.generate().address];
  await wallets[0]!.checkStore(patiently);
  const opening = [100n, 99n].map((amount) => ({ to: newcomer, amount }));
  const others = await wallets[0]!.sendAll([...opening, holdOf(me), holdOf(me)], patiently);
  assert.deepEqual(
    others.map(({ status, transfer }) => reached(status) && transfer.fee),
    [5n, 5n, 210n, 10n],
  );

  await setPrices(devnet, 0n, 0n);
  const late = await devnet.connect().submit([...kept.values()], patiently);
  assert.ok(late.every(({ status }) => reached(status)) && late.some(({ id }) => id === willing!.id));
  assert.equal((await latest(devnet.connect(), to)).balance, OPENING + 3n * 10n);
});

/** A client of one gateway, and the requests and bytes that some work of it takes. */
function metered({ gateways, genesis }: Devnet) {
  const cost = { requests: 0, bytes: 0 };
  const counting: typeof fetch = async (url, init) => {
    // A short receipt is so small that naming the known signers, in the request, would pass for growth of the proof.
    const headers = new Headers(init?.headers);
    if (init?.body) headers.set("Accept", "application/vnd.quillway.attached");
    const response = await fetch(url, { ...init, headers });
    const bytes = String(url).length + String(init?.body ?? "").length + (await response.clone().text()).length;
    Object.assign(cost, { requests: cost.requests + 1, bytes: cost.bytes + bytes });
    return response;
  };
  return {
    client: new Client({ gateways: [gateways[0]], genesis, fetch: counting, patienceMs: PATIENCE_MS }),
    async costOf(work: () => Promise<unknown>) {
      Object.assign(cost, { requests: 0, bytes: 0 });
      await work();
      return { ...cost };
    },
  };
}

test(
  "a new wallet pays in two requests and then in one, before and after changes",
  { timeout: PATIENCE_MS },
  async (t) => {
    const devnet = await startDevnet();
    t.after(() => devnet.stop());
    const to = PrivateKey.dev(9).address;
    async function costs() {
      const { client, costOf } = metered(devnet);
      const [fresh, prepared] = [client.wallet(PrivateKey.dev(0)), client.wallet(PrivateKey.dev(1))];
      const pay = (wallet: Wallet) => costOf(async () => assert.ok((await wallet.send({ to, amount: 5n })).receipt));
      const [first, second] = [await pay(fresh), await pay(fresh)];
      const preparing = await costOf(() => Promise.all([prepared.prepare({ to }), prepared.prepare()]));
      assert.deepEqual(
        [first, second, preparing, await pay(prepared)].map((cost) => cost.requests),
        [2, 1, 1, 1],
      );
      return { bytes: second.bytes, wallet: prepared };
    }
    const firstDay = await costs();
    await setPrices(devnet, 3n, 0n);
    assert.equal((await firstDay.wallet.send({ to, amount: 5n })).transfer.fee, 3n, "a remembered fee is corrected");
    const { signers } = await (await outwait(`${devnet.gateways[0]}/v1/signers`)).json();
    await change(devnet, "signers", "--weight", `signer-0=${Number(signers[0].weight) + 1}`);
    const { bytes } = await costs();
    assert.ok(firstDay.bytes < 2500 && bytes <= 1.1 * firstDay.bytes, `${firstDay.bytes} bytes, and then ${bytes}`);
  },
);

test("a remembered fee is corrected in every batch of a long list", { timeout: 4 * PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet("--producers", "1");
  t.after(() => devnet.stop());
  const [client, to] = [
    new Client({ gateways: [devnet.gateways[0]], genesis: devnet.genesis }),
    PrivateKey.dev(9).address,
  ];
  const wallet = client.wallet(PrivateKey.dev(0));
  await wallet.prepare(patiently);
  await setPrices(devnet, 1n, 0n);
  const outcomes = await wallet.sendAll(
    Array.from({ length: MAX_BATCH + 1 }, () => ({ to, amount: 1n })),
    { timeoutMs: 3 * PATIENCE_MS },
  );
  assert.ok(reached(outcomes.at(-1)!.status), outcomes.at(-1)!.reason ?? "");
});

test("a wallet keeps the fees of the gaps that it must fill", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet(...BELOW_REFS);
  t.after(() => devnet.stop());
  await setPrices(devnet, 2n, 0n);
  const [me, to, store] = [PrivateKey.dev(0), PrivateKey.dev(9).address, new LastingStore()];
  await store.save([{ ref: "queued", transfer: devnet.sign(me, { to, amount: 5n, fee: 2n, nonce: 2 }) }]);
  const wallet = devnet.connect().wallet(me, store);
  const most = OPENING - 5n - 4n * 2n; // its own fee, the two fillers', and the last payment's
  await assert.rejects(wallet.send({ to, amount: most + 1n }), InsufficientFundsError);
  assert.ok(reached((await wallet.send({ to, amount: most })).status));
  assert.ok(reached((await wallet.send({ ref: "queued", to, amount: 5n })).status));
});

test("small payments to accounts that a payout opens hold up no other", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet(...BELOW_REFS, "--producers", "1", "--reserve", "100");
  t.after(() => devnet.stop());
  const payments = [0, 1].flatMap(() => {
    const to = PrivateKey.generate().address;
    return [100n, 99n].map((amount) => ({ to, amount }));
  });
  const outcomes = await devnet.connect().wallet(PrivateKey.dev(0)).sendAll(payments, { timeoutMs: PATIENCE_MS });
  assert.ok(outcomes.every(({ status }) => reached(status)));
  assert.deepEqual(
    outcomes.map(({ transfer }) => transfer.nonce),
    [0, 2, 1, 3],
  );
});

test("no transfer holds up later ones in silence", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet(...BELOW_REFS, "--producers", "1", "--reserve", "100", "--min-fee", "2");
  t.after(() => devnet.stop());
  const order = { to: PrivateKey.dev(9).address, amount: 5n };
  async function holding(account: number, sign: (me: PrivateKey) => Transfer) {
    const [me, store] = [PrivateKey.dev(account), new LastingStore()];
    await store.save([{ ref: "old", transfer: sign(me) }]);
    return devnet.connect().wallet(me, store);
  }

  await t.test("one below the reserve is cancelled", async () => {
    const small = { to: PrivateKey.generate().address, amount: 99n };
    const wallet = await holding(0, (me) => devnet.sign(me, { ...small, fee: 2n, nonce: 0 }));
    assert.ok(reached((await wallet.send(order)).status));
    assert.equal((await wallet.send({ ...small, ref: "old" })).status, "rejected");
  });

  await t.test("one whose fee is too low has them refused, until it may be raised", async () => {
    const wallet = await holding(1, (me) => devnet.sign(me, { ...order, fee: 1n, nonce: 0 }));
    await assert.rejects(wallet.send(order), BlockedError);
    assert.ok(reached((await Object.assign(wallet, { maxFee: 2n }).send(order)).status));
  });

  await t.test("so has a first hold whose fee is too low, but not a later hold with that fee", async () => {
    const cheap = (nonce: number) => (me: PrivateKey) =>
      devnet.sign(me, { ...holdOf(me), fee: 202n, validUntil: 1e6, nonce });
    const wallet = await holding(5, cheap(0));
    await assert.rejects(wallet.send(order, patiently), BlockedError);
    const paid = await Object.assign(wallet, { maxFee: 204n }).send(order, patiently);
    assert.ok(reached(paid.status));
    for (const gateway of devnet.gateways)
      await devnet.connect(gateway).receipt(paid.id, { wait: "confirmed", ...patiently });
    const next = Object.assign(await holding(5, cheap(2)), { sharesKey: true });
    assert.ok(reached((await next.send(order, patiently)).status));
  });

  await t.test("a new pocket's later hold is signed last", async () => {
    const me = PrivateKey.dev(6);
    const outcomes = await devnet
      .connect()
      .wallet(me)
      .sendAll([holdOf(me), holdOf(me), order], patiently);
    assert.deepEqual(
      outcomes.map(({ status, transfer }) => reached(status) && transfer.nonce),
      [0, 2, 1],
    );
  });

  await t.test("one of another account or network has its store refused", async () => {
    for (const sign of [
      () => devnet.sign(PrivateKey.dev(3), { ...order, nonce: 0 }),
      (me: PrivateKey) => Transfer.sign("01".repeat(32), me, { ...order, nonce: 0 }),
    ])
      await assert.rejects(Object.assign(await holding(2, sign), { maxFee: 9n }).send(order), ForeignStoreError);
  });

  await t.test("one that was lost is sent before the next", async () => {
    const [lost, nonces] = [new AbortController(), [] as number[]];
    const losing: typeof fetch = (url, init) => {
      if (!init?.body || nonces.push(Transfer.parse(JSON.parse(init.body as string).transfers[0]).nonce) > 1)
        return fetch(url, init);
      lost.abort();
      return Promise.reject(new Error("lost"));
    };
    const wallet = new Client({ gateways: devnet.gateways, genesis: devnet.genesis, fetch: losing }).wallet(
      PrivateKey.dev(4),
    );
    assert.equal((await wallet.send(order, { signal: lost.signal })).status, "pending");
    assert.ok(reached((await wallet.send(order)).status));
    assert.deepEqual(nonces.slice(0, 2), [0, 0]);
  });
});

test("an open wallet pays no fee that has just been lowered", { timeout: PATIENCE_MS }, async (t) => {
  const devnet = await startDevnet("--producers", "1", "--min-fee", "500");
  t.after(() => devnet.stop());
  const wallet = devnet.connect().wallet(PrivateKey.dev(0));
  await wallet.prepare(patiently);
  await setPrices(devnet, 1n, 0n);
  assert.equal((await wallet.send({ to: PrivateKey.dev(9).address, amount: 5n }, patiently)).transfer.fee, 1n);
});
