// Every call of a client and a wallet, at a gateway that cannot know. Each route of a call fails in turn, so that an error
// which is dropped half way shows too.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import * as sdk from "../src/index.js";
import {
  baseNode,
  Client,
  isNotFound,
  type Outcome,
  Pocket,
  Policy,
  PrivateKey,
  reached,
  StoreBehindError,
  Wallet,
} from "../src/index.js";
import { BELOW_REFS, change, LastingStore, PATIENCE_MS, startDevnet } from "./devnet.js";

const devnet = await startDevnet(...BELOW_REFS, "--money");
after(() => devnet.stop());
const gateways = [devnet.gateways[0]];
const honest = devnet.connect(...gateways);
const patiently = { timeoutMs: PATIENCE_MS };

const [payer, payee] = [PrivateKey.dev(20), PrivateKey.dev(21).address];
const [taker, left, right] = [PrivateKey.dev(22), PrivateKey.dev(23), PrivateKey.dev(24)];

async function hold(home: PrivateKey, payee: PrivateKey): Promise<Pocket> {
  const pocket = new Pocket({ home: home.address, payee: payee.address, takers: Policy.of(1, [taker.publicKey]) });
  const held = await honest.wallet(home).send({ kind: "hold", pocket, amount: 100_000n, holdSeconds: 3600 }, patiently);
  assert.ok(reached(held.status, "confirmed"));
  return pocket;
}

const [there, back, emptied] = [await hold(left, right), await hold(right, left), await hold(left, taker)];
const sentHome = await honest.order({ kind: "take", pocket: emptied, to: left.address, amount: "all" }, patiently);
await sentHome.sign(taker);
await honest.submit([sentHome.transfer()], patiently);
const legs = [
  { pocket: there, amount: 5n },
  { pocket: back, amount: 6n },
] as const;
const blocks = 100_000;
const trade = await honest.trade(...legs, { blocks, ...patiently });

const rent = { ref: "rent", to: payee, amount: 7n };
const paid = await honest.wallet(payer, new LastingStore()).send(rent, patiently);
assert.ok(reached(paid.status, "confirmed"));
const code = (await honest.settings(patiently)).currencies[0]!.code;
const lost = new StoreBehindError(0, 1);

const restored = (client: Client) => client.wallet(payer, new LastingStore());

async function stored(client: Client): Promise<Wallet> {
  const store = new LastingStore();
  await store.save([{ ref: rent.ref, transfer: paid.transfer }]);
  return client.wallet(payer, store);
}

// The calls are asked after the switch, both about that payment and about one that only the chain knows.
await change(devnet, "settings", "--rule-version", "4");
while ((await honest.present(patiently)).epoch.ruleVersion < 4);
const [newcomer, food] = [PrivateKey.dev(25), { ref: "food", to: PrivateKey.dev(26).address, amount: 3n }];
const fed = await honest.wallet(newcomer).send(food, patiently);
assert.ok(reached(fed.status));
const [cold, phone] = [PrivateKey.dev(27), PrivateKey.dev(28)];
const [approver, spender] = [Policy.of(1, [cold.publicKey]), Policy.of(1, [phone.publicKey])];
const rekeying = { account: cold.address, approver, spender };
const approval = (await (await honest.keyOrder(rekeying, patiently)).sign(cold)).approval();
assert.ok(reached((await honest.wallet(PrivateKey.dev(29)).send({ kind: "rekey", approval }, patiently)).status));
const clerk = PrivateKey.dev(30);
const wages = { from: clerk.address, payments: [{ ref: "wage", to: cold.address, amount: 4n }] };
const approved = await (await honest.payout(wages, patiently))!.sign(clerk);
assert.ok(reached((await honest.submitPayout(approved, patiently))[0]!.status));

const UNDECIDED = new Error("the call decided nothing");

function fates(...outcomes: Pick<Outcome, "status" | "height">[]) {
  if (outcomes.some(({ status }) => status === "pending")) throw UNDECIDED;
  return outcomes.map(({ status, height }) => [reached(status, "confirmed"), height]);
}

/** Makes one call, and sums its answer up in a way that later blocks do not change. None changes the chain. */
type Question = (client: Client, until: { signal: AbortSignal }) => Promise<unknown>;

const questions: Record<string, Question> = {
  order: async (c, until) =>
    c
      .order({ from: payer.address, to: payee, amount: "all" }, until)
      .then(({ amount, fee, nonce }) => [amount, fee, nonce]),
  trade: (c, until) => c.trade(...legs, until).then(() => "drafted"),
  checkTrade: (c, until) => c.checkTrade(trade, { blocks, ...until }).then(() => "sound"),
  pocket: (c, until) => c.pocket(there.address, until).then(({ balance, state }) => [balance, state]),
  pocketTerms: async (c, until) => (await c.pocketTerms(there.address, until)).address,
  pockets: async (c, until) => (await c.pockets(left.address, until)).length,
  refund: async (c, until) => fates(await c.refund(emptied, until)),
  keys: async (c, until) => (await c.keys(cold.address, until)).generation,
  hasRole: async (c, until) => [await c.hasRole(cold.address, "spender", spender, until)],
  keyOrder: async (c, until) => (await c.keyOrder(rekeying, until)).toJSON(),
  pass: (c, until) => c.pass({ signer: payer }, { expires: new Date(2e12), ...until }),
  payable: async (c, until) => [(await c.payable(payee, until)).open],
  payout: async (c, until) => [await c.payout(wages, until)],
  submitPayout: async (c, until) => fates(...(await c.submitPayout(approved, until))),
  currency: (c, until) => c.currency(code, until),
  status: async (c, until) => (await c.status(until)).height >= paid.height!,
  account: async (c, until) => (await c.account(payee, until)).balance,
  present: async (c, until) => (await c.present(until)).height >= paid.height!,
  settings: async (c, until) => (await c.settings(until)).currencies,
  history: async (c, until) => (await c.history(payee, until)).transfers.length,
  receipt: async (c, until) => (await c.receipt(paid.id, until)).height,
  submit: async (c, until) => fates(...(await c.submit([paid.transfer], until))),
  check: async (c, until) => fates(await c.check(paid.transfer, until)),
  lookup: (c, until) => c.lookup(paid.id, until).then((outcome) => outcome && fates(outcome)),
  async events(c, until) {
    for await (const event of c.events({ accounts: [payee], from: paid.height, ...until }))
      if (event.name === "transfer") return event.data.id;
    throw UNDECIDED;
  },
  async incoming(c, until) {
    for await (const receipt of c.incoming(payee, until)) return receipt.id;
    throw UNDECIDED;
  },
  statement: (c, until) => c.statement(payee, until).then((s) => [s.opening, s.movements.length, s.closing]),
  prepare: async (c, until) => (await stored(c)).prepare({ to: payee, ...until }),
  send: async (c, until) => fates(await c.wallet(newcomer).send(food, until)),
  closeRefs: async (c, until) => fates(...(await c.wallet(newcomer).closeRefs("refused", [food.ref], until))),
  checkCloses: (c, until) =>
    c
      .wallet(newcomer)
      .checkCloses(1, until)
      .then(() => "payable"),
  newRef: async (c, until) => (await c.wallet(newcomer).newRef(until)).split("-")[2],
  newRefund: (c, until) => c.wallet(PrivateKey.dev(26)).newRefund(fed.id, until),
  usesRefs: async (c, until) => [await c.wallet(newcomer).usesRefs(until)],
  publish: (c, until) =>
    c
      .wallet(taker, new LastingStore())
      .publish(until)
      .then((closed) => [closed]),
  sendAll: async (c, until) => fates(...(await (await stored(c)).sendAll([rent], until))),
  cancel: async (c, until) => fates(await (await stored(c)).cancel(paid.transfer, until)),
  cancelAll: async (c, until) => fates(...(await (await stored(c)).cancelAll([paid.transfer], until))),
  checkStore: (c, until) =>
    restored(c)
      .checkStore(until)
      .catch((error) => (error instanceof StoreBehindError ? error.end : Promise.reject(error))),
  async missing(c, until) {
    const { missing, unread } = await restored(c).missing(lost, until);
    if (unread > 0) throw UNDECIDED;
    return fates(...missing);
  },
  reconcile: (c, until) =>
    restored(c)
      .reconcile(lost, [], until)
      .then(() => "reconciled"),
};

const ASK_NO_GATEWAY = ["constructor", "wallet", "readAs"];

/** Whether an error says something about the chain, and not only that the gateways could not. */
const isVerdict = (error: unknown): boolean =>
  isNotFound(error) ||
  [
    sdk.UnknownAccountError,
    sdk.InsufficientFundsError,
    sdk.BelowReserveError,
    sdk.FrozenError,
    sdk.ReceiverFrozenError,
    sdk.BlockedError,
    sdk.PocketStateError,
    sdk.ForeignStoreError,
    sdk.RefReusedError,
    sdk.InvalidError,
  ].some((kind) => error instanceof kind);

const refusing = (code: string) => () => Response.json({ code, detail: "ask another", retry: true }, { status: 503 });

const troubles: Record<string, () => Response> = {
  "behind or cut off": refusing("behind"),
  restarted: refusing("catching_up"),
  "stopping or damaged": refusing("unavailable"),
  killed: () => new Response(new ReadableStream({ pull: (stream) => stream.error(new TypeError("terminated")) })),
};

const EVERY_ROUTE = "every route";

/** A client whose gateway answers only where `meddle` does not. */
const through = (meddle: (route: string) => Response | undefined) =>
  new Client({
    gateways,
    genesis: devnet.genesis,
    base: baseNode(devnet.base),
    fetch: async (url, init) =>
      meddle(new URL(String(url)).pathname.replace(/^(\/v1\/(?:accounts|blocks|transfers)\/)\w*\d\w*/, "$1*")) ??
      fetch(url, init),
  });

async function truthOf(ask: Question): Promise<{ truth: unknown; routes: string[] }> {
  const [routes, signal] = [new Set([EVERY_ROUTE]), AbortSignal.timeout(PATIENCE_MS)];
  for (; ; await sleep(100)) {
    try {
      const truth = await ask(
        through((route) => void routes.add(route)),
        { signal },
      );
      return { truth, routes: [...routes] };
    } catch (error) {
      if (isVerdict(error) || signal.aborted) throw error; // on a busy machine, a sound gateway can be unsure too
    }
  }
}

/** Ends a call soon after it has first met the trouble, since most would try for ever. */
function askInTrouble(ask: Question, failing: string, trouble: () => Response): Promise<unknown> {
  const end = new AbortController();
  const client = through((route) => {
    if (failing !== EVERY_ROUTE && failing !== route) return undefined;
    setTimeout(() => end.abort(), 300);
    return trouble();
  });
  return ask(client, { signal: end.signal });
}

test("every call is walked", () => {
  const methods = [Client, Wallet].flatMap(({ prototype }) =>
    Object.entries(Object.getOwnPropertyDescriptors(prototype)),
  );
  const calls = methods.filter(([name, { value }]) => value && !ASK_NO_GATEWAY.includes(name));
  assert.deepEqual(Object.keys(questions).sort(), [...new Set(calls.map(([name]) => name))].sort());
});

for (const [name, ask] of Object.entries(questions)) {
  test(`${name} takes no gateway that cannot know for an answer`, async () => {
    const { truth, routes } = await truthOf(ask);
    assert.ok(truth);
    const calls = routes.flatMap((route) =>
      Object.entries(troubles).map(([state, trouble]) =>
        askInTrouble(ask, route, trouble).then(
          (answer) => {
            assert.notEqual(route, EVERY_ROUTE, `${state}, and yet it answered`);
            assert.deepEqual(answer, truth, `${state} at ${route}`);
          },
          (error) => assert.ok(!isVerdict(error), `${state} at ${route}: ${error}`),
        ),
      ),
    );
    await Promise.all(calls);
  });
}
