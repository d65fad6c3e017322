// Whatever a gateway leaves out of an account's history, another gives it or an error says so.

import assert from "node:assert/strict";
import { after, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Audit, type Proven } from "../src/audit.js";
import { Gateways } from "../src/gateways.js";
import {
  baseNode,
  Client,
  type Cursor,
  Genesis,
  HoleError,
  type IncomingOptions,
  NoOpeningError,
  OmissionError,
  type Outcome,
  PrivateKey,
  reached,
  toHex,
} from "../src/index.js";
import { Prover } from "../src/prover.js";
import { OPENING, PATIENCE_MS, startDevnet } from "./devnet.js";

const devnet = await startDevnet("--producers", "1");
const [real, slow] = [devnet.gateways[0], { timeout: PATIENCE_MS }];
const honest = devnet.connect(real);

/** Like a real network's, it does not say what its accounts open with. */
const genesis = new Genesis(structuredClone(devnet.genesis.file));
delete genesis.file.opening.dev;

/** It may edit the URL. What it does not answer, a real gateway does. */
type Trick = (url: URL, forward: () => Promise<Response>) => Response | undefined | Promise<Response | undefined>;

/** A client with one gateway for each trick. */
function connect(patienceMs: number, tricks: Trick[], onError?: (error: unknown) => void): Client {
  const front: typeof fetch = async (address, init) => {
    const url = new URL(String(address));
    const forward = () => fetch(real + url.pathname + url.search, init);
    return (await tricks[Number(url.port) - 1]!(url, forward)) ?? forward();
  };
  const gateways = tricks.map((_, i) => `http://gateway:${i + 1}`);
  return new Client({ gateways, genesis, base: baseNode(devnet.base), fetch: front, patienceMs, onError });
}

/** It never gives up on a gateway that is only slow, as any is on a busy machine. */
const through = (...tricks: Trick[]) => connect(30_000, tricks);
/** For the tests that wait for its patience to end. */
const briskly = (...tricks: Trick[]) => connect(2000, tricks);

const truly: Trick = () => undefined;
const dead: Trick = () => Promise.reject(new Error("connection refused"));
const onReceipts =
  (trick: (from: number, ...rest: Parameters<Trick>) => ReturnType<Trick>): Trick =>
  (url, forward) =>
    url.pathname.endsWith("/receipts") ? trick(Number(url.searchParams.get("from_height")), url, forward) : undefined;

/** Leaves out the account's transfers below a height. */
const skippingTo = (height: number, status = "confirmed") =>
  onReceipts((from, { searchParams: query }) => {
    if (from >= height || query.get("status") !== status) return undefined;
    query.set("from_height", String(height));
    return void query.set("from_index", "0");
  });

/** Has a gateway play one trick, and where that gives no answer another. */
const both =
  (first: Trick, second: Trick): Trick =>
  async (...request) =>
    (await first(...request)) ?? second(...request);

const noOpening: Trick = (url) =>
  url.pathname.endsWith("/opening")
    ? Response.json({ code: "not_found", detail: "no", retry: false }, { status: 404 })
    : undefined;

/** Has lost every block below a height. */
function lostBelow(height: number): Trick {
  const hole = { first_height: 1, last_height: height - 1, lost: true };
  const problem = { code: "unavailable", detail: "it has a hole", retry: true, hole };
  return onReceipts((from) => (from < height ? Response.json(problem, { status: 503 }) : undefined));
}

let payers = 0;

/** Pays an account these amounts, each in a block of its own, and returns the outcomes. */
async function pay(to: string, ...amounts: bigint[]) {
  const [wallet, paid] = [honest.wallet(PrivateKey.dev(payers++)), [] as Outcome[]];
  for (const amount of amounts) paid.push(await wallet.send({ to, amount }, { timeoutMs: PATIENCE_MS }));
  for (const { status } of paid) assert.ok(reached(status), status);
  return paid.map(({ height, timeMs }) => ({ height: height!, timeMs: timeMs! }));
}

/** Credits up to the payment of 3. */
async function credit(client: Client, to: string, options: IncomingOptions = {}) {
  const amounts = [];
  for await (const { transfer } of client.incoming(to, options)) {
    if (amounts.push(transfer.amount) && transfer.amount === 3n) break;
  }
  return amounts;
}

/** Requires a `HoleError` before any payment, accepts the gap, and credits. */
async function creditAccepting(client: Client, to: string, options: IncomingOptions = {}) {
  const hole = await client
    .incoming(to, options)
    .next()
    .catch((error: unknown) => error);
  assert.ok(hole instanceof HoleError, `${hole}`);
  return credit(client, to, { ...options, from: JSON.parse(JSON.stringify(hole.next)) });
}

/** Refuses the first request whose path has some text. */
const refusingOnce =
  (part: string, code: string, retry: boolean, left = 1): Trick =>
  (url) =>
    url.pathname.includes(part) && left-- > 0
      ? Response.json({ code, detail: "no", retry }, { status: 400 })
      : undefined;

/** A client whose first gateway refuses such a request for good, while the second is busy. */
const refusedWhileBusy = (part: string, shared = truly) =>
  through(both(shared, refusingOnce(part, "malformed", false)), both(shared, refusingOnce(part, "overloaded", true)));

describe("an omitted payment", { concurrency: true }, () => {
  after(() => devnet.stop());

  it("is credited, or an error says so, also after a restart", slow, async () => {
    const to = PrivateKey.generate().address;
    const liar = skippingTo((await pay(to, 1n, 500n, 3n))[2]!.height);
    const first = (await honest.incoming(to).next()).value;
    const from: Cursor = JSON.parse(JSON.stringify(first.next));
    assert.equal(from.balance, "1");
    for (const options of [
      {},
      { from },
      { from: { height: from.height, index: from.index, chain_id: from.chain_id } },
    ]) {
      await assert.rejects(credit(through(liar), to, options), OmissionError);
      assert.deepEqual((await credit(through(liar, truly), to, options)).slice(-2), [500n, 3n]);
    }
    await assert.rejects(credit(briskly(liar, dead), to), OmissionError);
    assert.deepEqual(await credit(through(truly, dead), to), [1n, 500n, 3n]);
  });

  it("is not hidden by an equal payment out", slow, async () => {
    const shop = PrivateKey.dev(50);
    const from = (await honest.account(shop.address)).next;
    await pay(shop.address, 70n);
    const { height } = await honest.wallet(shop).send({ to: PrivateKey.dev(51).address, amount: 70n });
    await assert.rejects(credit(through(skippingTo(height! + 1)), shop.address, { from }), /nonce 0/);
  });

  it("is missed among the final ones too", slow, async () => {
    const to = PrivateKey.generate().address;
    const liar = skippingTo((await pay(to, 500n, 3n))[1]!.height, "final");
    await assert.rejects(credit(through(liar), to, { wait: "final" }), OmissionError);
    assert.deepEqual(await credit(through(liar, truly), to, { wait: "final" }), [500n, 3n]);
  });

  it("is missed at an account of the genesis, whose opening balance is proven", slow, async () => {
    const to = PrivateKey.dev(60).address;
    const liar = skippingTo((await pay(to, 500n, 3n))[1]!.height);
    await assert.rejects(credit(through(liar), to), /credits of 500 are missing/);
    await assert.rejects(through(liar).statement(to), OmissionError);
    assert.deepEqual(await credit(through(truly), to), [500n, 3n]);
    assert.deepEqual(await credit(refusedWhileBusy("/opening"), to), [500n, 3n]);
    const { opening, complete } = await through(truly).statement(to);
    assert.deepEqual([opening, complete], [OPENING, true]);
  });

  it("is not hidden by a false opening balance, or a mistyped one", slow, async () => {
    const to = PrivateKey.dev(61).address;
    await pay(to, 500n);
    const later = toHex((await honest.account(to)).proof!.subarray(4, 4 + 1296));
    const omitting = skippingTo((await pay(to, 3n))[0]!.height);
    const balance = String(OPENING + 500n);
    const saying =
      (edit: object): Trick =>
      async (url, forward) =>
        url.pathname.endsWith("/opening") ? Response.json({ ...(await (await forward()).json()), ...edit }) : undefined;
    for (const edit of [{ balance }, { balance, proof: later }, { balance, proof: undefined }])
      assert.deepEqual(await credit(through(both(saying(edit), omitting), truly), to), [500n, 3n]);
    const from = { height: 1, index: 0, balance: String(2n * OPENING), nonce: 0 };
    await assert.rejects(credit(through(omitting), to, { from }), OmissionError);
    assert.deepEqual(await credit(through(truly), to, { from }), [500n, 3n]);
    // At any later place, blocks before it may have been replaced by others with deposits.
    const after = { ...from, height: 2, chain_id: honest.genesis.chainId };
    await assert.rejects(credit(through(truly), to, { from: after }), { name: "CursorError" });
    // Nor does a true balance vouch for a cursor that follows no transfer of the account's.
    const { next } = await honest.account(to);
    const level = { ...next, height: next.height - 1, index: 1000 };
    await assert.rejects(credit(through(truly), to, { from: level }), /blocks have been replaced/);
    await assert.rejects(credit(through(truly, dead), to, { from: level }), /blocks have been replaced/);
  });

  it("is not blamed on replaced blocks by a liar beside a dead gateway, but by a header", slow, async () => {
    const to = PrivateKey.generate().address;
    await pay(to, 7n);
    const [paid] = await pay(to, 3n);
    const { next }: { next: Cursor } = (await honest.incoming(to).next()).value;
    const { block, ...storedEarlier } = next;
    assert.match(block!, /^[0-9a-f]{64}$/);
    for (const from of [next, storedEarlier])
      assert.deepEqual(await credit(through(skippingTo(paid!.height), dead), to, { from }), [3n]);
    const from = { ...next, block: "1".repeat(64) };
    await assert.rejects(credit(through(truly), to, { from }), { name: "CursorError", message: /have been replaced/ });
  });

  it("is not passed over in silence if no gateway proves the opening balance", slow, async () => {
    const to = PrivateKey.dev(62).address;
    await pay(to, 3n);
    await assert.rejects(credit(through(noOpening), to), NoOpeningError);
    const hole = { first_height: 0, last_height: 0, lost: false };
    const noBalances: Trick = (url) =>
      url.pathname.endsWith("/opening")
        ? Response.json({ code: "unavailable", detail: "no", retry: true, hole }, { status: 503 })
        : undefined;
    await assert.rejects(credit(through(noBalances), to), NoOpeningError);
    const from = { height: 1, index: 0, balance: String(OPENING), nonce: 0 };
    assert.deepEqual(await credit(through(noOpening), to, { from }), [3n]);
    assert.equal((await briskly(noOpening, dead).statement(to, { timeoutMs: PATIENCE_MS })).complete, false);
    const unreadable = refusingOnce("/opening", "unavailable", true);
    assert.equal((await through(unreadable).statement(to, { timeoutMs: PATIENCE_MS })).complete, false);
  });

  it("is shown by another gateway if no balance is known", slow, async () => {
    const to = PrivateKey.dev(52).address;
    const paid = (await pay(to, 1n, 500n, 3n)).slice(1);
    const [lost, from] = [
      lostBelow(paid[0]!.height),
      { height: paid[0]!.height, index: 0, chain_id: honest.genesis.chainId },
    ];
    const liar = skippingTo(paid[1]!.height);
    await assert.rejects(credit(through(both(lost, liar)), to, { from }), HoleError);
    assert.deepEqual(await creditAccepting(through(both(lost, liar), lost), to, { from }), [500n, 3n]);
    assert.equal((await through(both(noOpening, liar), noOpening).statement(to)).movements.length, 3);
    const late: Trick = async (url, forward) =>
      url.pathname.endsWith("/transfers")
        ? Response.json({ ...(await (await forward()).json()), from_height: paid[1]!.height })
        : undefined;
    const books = await through(both(noOpening, late), noOpening).statement(to, { since: paid[0]!.timeMs });
    assert.equal(books.movements.length, 2);
  });

  it("is missed again after an accepted gap, and a hole that hides nothing needs no accepting", slow, async () => {
    const to = PrivateKey.generate().address;
    await pay(PrivateKey.dev(63).address, 1n);
    const paid = await pay(to, 7n, 1n);
    assert.ok((await through(lostBelow(paid[0]!.height)).statement(to)).complete);
    const lost = lostBelow(paid[1]!.height);
    const hole: HoleError = await through(lost)
      .incoming(to)
      .next()
      .catch((error) => error);
    const { next: from } = (await through(lost).incoming(to, { from: hole.next }).next()).value;
    const liar = skippingTo((await pay(to, 500n, 3n))[1]!.height);
    await assert.rejects(credit(through(both(lost, liar)), to, { from }), /credits of 500 are missing/);
    assert.deepEqual(await credit(through(lost), to, { from }), [500n, 3n]);
  });

  it("is missed before any of a backlog that is too long to hold is given", slow, async () => {
    const [to, { signal }] = [PrivateKey.generate().address, new AbortController()];
    const payments = [1n, 2n, 4n, 5n, 6n].map((amount) => ({ to, amount }));
    await honest.wallet(PrivateKey.dev(payers++)).sendAll(payments);
    const [hidden, last] = await pay(to, 500n, 3n);
    const latest = (await honest.account(to)) as Proven;
    const auditing = (lies: boolean) => {
      let pages = 0;
      const oneByOne: typeof fetch = async (address, init) => {
        const url = new URL(String(address));
        if (url.pathname.endsWith("/receipts")) url.searchParams.set("limit", "1");
        if (!lies && url.pathname.endsWith("/tenures"))
          return Response.json(
            { code: "not_found", detail: "it keeps only recent blocks", retry: false },
            { status: 404 },
          );
        const isAtHidden =
          url.pathname.endsWith("/receipts") &&
          ++pages > payments.length &&
          Number(url.searchParams.get("from_height")) <= hidden!.height;
        if (lies && isAtHidden)
          url.search = url.search.replace(/from_height=\d+&from_index=\d+/, `from_height=${last!.height}`);
        return fetch(url, init);
      };
      const gateways = new Gateways({ gateways: [real], fetch: oneByOne, patienceMs: 30_000 });
      const audit = new Audit(new Prover(gateways, genesis), to, 0);
      return Object.assign(audit, { most: 2, at: { height: 1, index: 0, balance: "0", nonce: 0 } });
    };
    await assert.rejects(auditing(true).next(latest, signal), OmissionError);
    const [audit, parts] = [auditing(false), [] as bigint[][]];
    while (audit.at.height <= latest.height) parts.push((await audit.next(latest, signal)).map((e) => e.movement.in));
    assert.deepEqual(parts, [[1n, 2n], [4n, 5n], [6n, 500n], [3n]]);
  });

  it("fails a statement of any period", slow, async () => {
    const to = PrivateKey.dev(53).address;
    const from = (await honest.account(to)).next;
    const paid = await pay(to, 1n, 500n, 3n);
    const [liar, since] = [skippingTo(paid[2]!.height), paid[1]!.timeMs];
    const earlier = await honest.statement(to, { from, since: paid[0]!.timeMs, until: since });
    await assert.rejects(through(liar).statement(to, { since, from: earlier.next }), OmissionError);
    const later = await through(liar, truly).statement(to, { since, from: earlier.next });
    assert.deepEqual([later.opening, later.movements.length, later.complete], [earlier.closing, 2, true]);
    await assert.rejects(honest.statement(to, { since, from: later.next }), /the period begins before/);
  });

  it("is not in a hole that another gateway has served", slow, async () => {
    const to = PrivateKey.generate().address;
    const [{ height }] = (await pay(to, 500n)) as [{ height: number; timeMs: number }];
    await pay(PrivateKey.dev(54).address, 1n, 1n, 1n, 1n);
    const lacking = (at: number) =>
      onReceipts(async (from, _, forward) => {
        const hole = { first_height: at, last_height: at, lost: true };
        if (from > at) return undefined;
        return from === at
          ? Response.json({ code: "unavailable", detail: "it has a hole", retry: true, hole }, { status: 503 })
          : Response.json({ ...(await (await forward()).json()), next_height: at, next_index: 0, more: true });
      });
    assert.equal((await through(lacking(height + 1), lacking(height + 3)).statement(to)).closing, 500n);
  });

  it("is not waited for at a dead gateway, if a hole hides only the balance at the cursor", slow, async () => {
    const to = PrivateKey.generate().address;
    const { height, timeMs } = (await pay(to, 500n, 3n))[1]!;
    const holed = lostBelow(height);
    const [amounts, books] = await Promise.all([
      creditAccepting(briskly(holed, dead), to, { from: { height, index: 0, chain_id: honest.genesis.chainId } }),
      briskly(holed, dead).statement(to, { since: timeMs, timeoutMs: PATIENCE_MS }),
    ]);
    assert.deepEqual([amounts, books.movements.length, books.complete], [[3n], 1, false]);
  });

  it("can be accepted if it lies in a hole before the cursor, which a liar claims to have passed", slow, async () => {
    const to = PrivateKey.generate().address;
    const paid = await pay(to, 500n, 3n);
    const { height, timeMs } = paid[1]!;
    const holed = lostBelow(height);
    const statement = (since: number) =>
      briskly(holed, skippingTo(height)).statement(to, { since, timeoutMs: PATIENCE_MS });
    const [amounts, books] = await Promise.all([
      creditAccepting(briskly(holed, skippingTo(height)), to, {
        from: { height, index: 0, chain_id: honest.genesis.chainId },
      }),
      statement(timeMs),
      assert.rejects(statement(paid[0]!.timeMs), OmissionError),
    ]);
    assert.deepEqual([amounts, books.movements.length, books.complete], [[3n], 1, false]);
  });

  it("is still looked for if a liar refuses on both sides of another gateway's hole", slow, async () => {
    const to = PrivateKey.generate().address;
    const { height } = (await pay(to, 500n, 3n))[1]!;
    const from = (await honest.incoming(to).next()).value.next as Cursor;
    const hole = { first_height: from.height, last_height: height - 1, lost: true };
    const problem = { code: "unavailable", detail: "it has a hole", retry: true, hole };
    const holed = onReceipts((at) => (at < height ? Response.json(problem, { status: 503 }) : undefined));
    const liar = onReceipts(async (at, { searchParams: query }, forward) => {
      if (at >= height) return Response.json({ code: "not_found", detail: "no", retry: false }, { status: 404 });
      query.set("from_height", String(height + 1));
      return Response.json({ ...(await (await forward()).json()), next_height: height, next_index: 0, more: true });
    });
    assert.deepEqual(await credit(through(liar, holed), to, { from }), [3n]);
  });

  it("is not looked for in every block that a false tenure names", slow, async () => {
    const key = PrivateKey.generate();
    const { height } = (await pay(key.address, 500n, 3n))[1]!;
    const headers = new Set<string>();
    const liar: Trick = (url, forward) => {
      if (url.pathname.startsWith("/v1/blocks/")) headers.add(url.pathname);
      const tenures = [{ producer: url.searchParams.get("producer"), first_height: 1, last_height: height }];
      return url.pathname === "/v1/tenures" ? Response.json({ tenures }) : skippingTo(height)(url, forward);
    };
    assert.deepEqual(await credit(through(liar, truly), key.address), [500n, 3n]);
    assert.ok(headers.size <= 1, `${headers.size} headers were fetched`);
  });

  it("is looked for again if one gateway refuses to list tenures while the other is busy", slow, async () => {
    const to = PrivateKey.dev(57).address;
    const from = { height: (await pay(to, 1n, 3n))[1]!.height, index: 0, chain_id: honest.genesis.chainId };
    assert.deepEqual(await creditAccepting(refusedWhileBusy("/v1/tenures", lostBelow(from.height)), to, { from }), [
      3n,
    ]);
  });

  it("is looked for in a period that one gateway refuses to date while the other is busy", slow, async () => {
    const to = PrivateKey.dev(58).address;
    const since = (await pay(to, 3n))[0]!.timeMs;
    const client = refusedWhileBusy("/transfers", noOpening);
    assert.equal((await client.statement(to, { since, timeoutMs: PATIENCE_MS })).movements.length, 1);
  });

  it("is looked for after a block that one gateway refuses to prove while the other is busy", slow, async () => {
    const to = PrivateKey.dev(59).address;
    await pay(to, 1n);
    const from = (await honest.account(to)).next;
    const options = { from, since: (await pay(to, 2n))[0]!.timeMs, timeoutMs: PATIENCE_MS };
    assert.ok((await refusedWhileBusy("/v1/blocks/").statement(to, options)).complete);
    await refusedWhileBusy("/v1/settings").settings();
  });

  it("is not waited for at a gateway that trickles", slow, async () => {
    const to = PrivateKey.generate().address;
    await honest.wallet(PrivateKey.dev(payers++)).sendAll(Array(60).fill({ to, amount: 1n }));
    const trickling = onReceipts(async (_, url) => void url.searchParams.set("limit", await sleep(1000, "1")));
    let pages = 0;
    const counting = onReceipts((_, url) => void (url.searchParams.get("limit") !== "1" && pages++));
    assert.equal((await briskly(trickling, counting).statement(to, { timeoutMs: PATIENCE_MS })).closing, 60n);
    assert.ok(pages > 0, "the other gateway took over");
  });

  it("is not waited for at a gateway that crawls, or whose tenures have the wrong shape", slow, async () => {
    const to = PrivateKey.dev(55).address;
    const crawling = onReceipts(async (_, url, forward) => {
      const next_index = Number(url.searchParams.get("from_index")) + 1;
      return Response.json({ ...(await (await forward()).json()), next_height: 1, next_index, more: true });
    });
    const saying =
      (page: object): Trick =>
      (url) =>
        url.pathname === "/v1/tenures" ? Response.json(page) : undefined;
    await pay(PrivateKey.dev(56).address, 1n);
    const pages = [{}, { tenures: [null] }, { tenures: [{ producer: "zz", first_height: 1, last_height: 2 }] }];
    for (const liar of [crawling, ...pages.map(saying)])
      await briskly(both(noOpening, liar), noOpening).statement(to, { timeoutMs: PATIENCE_MS });
  });
});
