// The scripted cases for the rules of paying once, which the Go client passes too.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { fromHex } from "../src/codec.js";
import { onlyFields } from "../src/fields.js";
import { begin, carry, type Checkpoint, extend, type Sent } from "../src/once/book.js";
import { accept, parseNote, settledBy, textOfNote, unexplained } from "../src/once/explain.js";
import { looksMinted, mint, mintedAt, mintKeyOf } from "../src/once/mint.js";
import { type Draft, OrderState, type Step, type View } from "../src/once/order.js";
import { dateOf, yieldsTo } from "../src/once/reading.js";
import { judge } from "../src/once/verdict.js";
import { here } from "./devnet.js";

const cases = JSON.parse(readFileSync(here("../../client/internal/once/testdata/cases.json"), "utf8"));
type Fields = Record<string, any>;

/** Fills in what a case leaves out. A field that this test does not know would otherwise pass unheeded. */
function filled<T extends object>(given: Fields | undefined, zeros: T): T {
  onlyFields(given ?? {}, "a case", Object.keys(zeros));
  return { ...zeros, ...given };
}

function checkpoint(given?: Fields): Checkpoint {
  const { date_ms, ...rest } = filled(given, { height: 0, nonce: 0, fenced: false, date_ms: 0, unread: 0, settled: 0 });
  return { ...rest, timeMs: date_ms };
}

function sent(given: Fields): Sent {
  const { has_ref, ...rest } = filled(given, { id: "", height: 0, nonce: 0, has_ref: false, close: "" });
  return { ...rest, hasRef: has_ref };
}

function draft(given?: Fields): Draft {
  const fields = filled(given, { since: 0, nonce: 0, fee: 0, close: "" });
  return { ...fields, fee: BigInt(fields.fee) };
}

function order(given: Fields): OrderState {
  const zeros = {
    naming: "",
    clear: {},
    old: undefined,
    expiry: {},
    close_at_ms: 0,
    fee: 0,
    guessed_at: 0,
    closing: "",
  };
  const o: Fields = filled(given, { ...zeros, signed: undefined });
  const [old, expiry] = [filled(o.old, { valid_until: 0, fate: "" }), filled(o.expiry, { height: 0, date_ms: 0 })];
  return Object.assign(new OrderState(o.naming), {
    clear: checkpoint(o.clear),
    old: o.old && { validUntil: old.valid_until, fate: old.fate },
    expiry: { validUntil: expiry.height, deadlineMs: expiry.date_ms },
    closeAtMs: o.close_at_ms,
    fee: BigInt(o.fee),
    guessedAt: o.guessed_at,
    closing: o.closing,
    signed: o.signed && draft(o.signed),
  });
}

function view(given: Fields): View {
  const flags = { earlier: false, prices_proven: false, nonce_taken: false, followed: false };
  const v = filled(given, {
    now_ms: 0,
    account: {},
    least_fee: 0,
    close_fee: 0,
    fee_limit: null as number | null,
    ...flags,
  });
  return {
    nowMs: v.now_ms,
    account: checkpoint(v.account),
    earlier: v.earlier,
    leastFee: BigInt(v.least_fee),
    closeFee: BigInt(v.close_fee),
    feeLimit: v.fee_limit === null ? undefined : BigInt(v.fee_limit),
    pricesProven: v.prices_proven,
    nonceTaken: v.nonce_taken,
    followed: v.followed,
  };
}

const step = (given: Fields) =>
  (["sign", "send"].includes(given.do) ? { ...given, draft: draft(given.draft) } : given) as Step;

test("the file has no kind of case that is not played here", () => {
  assert.deepEqual(Object.keys(cases).sort(), ["about", "begin", "carry", "extend", "mint", "orders"]);
});

for (const { name, order: given, script } of cases.orders)
  test(name, () => {
    const [state, fields] = [order(given), {}];
    for (const [i, event] of script.entries()) {
      onlyFields(event, "an event", ["view", "heard", "cancel", "join", "cleared", "used", "next"]);
      Object.assign(fields, event.view);
      if (event.heard) state.heard(event.heard);
      if (event.cancel) state.cancel(event.cancel);
      if (event.join) state.join(order(event.join));
      if (event.cleared) state.cleared(checkpoint(event.cleared));
      if (event.used) {
        const use = filled(event.used, { same_terms: false, is_close: false, memo: "" });
        state.used({ sameTerms: use.same_terms, isClose: use.is_close, memo: use.memo });
      }
      if (!event.next) continue;
      assert.deepEqual(state.peek(view(fields)), step(event.next), `a peek at event ${i + 1}`);
      assert.deepEqual(state.next(view(fields)), step(event.next), `event ${i + 1}`);
    }
  });

/** Reads a table whose fields differ from this client's only in their spelling. */
function tableIn(file: string) {
  const text = readFileSync(here(`../../client/internal/once/testdata/${file}`), "utf8");
  return JSON.parse(text.replace(/"\w+":/g, (key) => key.replace(/_(.)/g, (_, letter) => letter.toUpperCase())));
}

test("every scripted reading", () => {
  const { dates, yields } = tableIn("readings.json");
  for (const c of dates) assert.equal(dateOf(c.reading), c.want, c.name);
  for (const c of yields) assert.equal(yieldsTo(c.reading, c.dateMs, c.isNewest), c.want, c.name);
});

test("every scripted verdict", () => {
  const table = tableIn("verdicts.json");
  for (const { name, evidence, verdicts } of table.cases)
    for (const [subject, want] of Object.entries(verdicts))
      assert.equal(Object.values(judge(table.subjects[subject], evidence)).join(" "), want, `${subject}: ${name}`);
});

test("every scripted source", () => {
  const [table, none] = [
    tableIn("sources.json"),
    { notes: [], stored: { first: 0, end: 0 }, inStore: [], strangers: [] },
  ];
  for (const c of table.unexplained) assert.deepEqual(unexplained({ ...none, ...c.sources }), c.want, c.name);
  for (const c of table.accepts) {
    assert.deepEqual(accept({ ...none, ...c.sources }, c.told), c.want, c.name);
    assert.deepEqual(parseNote(textOfNote(c.want[0])), c.want[0]);
  }
  for (const c of table.closes) assert.equal(settledBy(c.memo, c.inherits), c.want, c.memo);
});

test("every scripted book", () => {
  for (const c of cases.begin)
    assert.deepEqual(begin(checkpoint(c.opening), c.stored ?? 0), checkpoint(c.want), c.name);
  for (const c of cases.extend) {
    const { to, missing } = extend(
      checkpoint(c.from),
      checkpoint(c.account),
      (c.sent ?? []).map(sent),
      c.earlier ?? false,
    );
    assert.equal(missing, c.missing ?? 0, c.name);
    if (missing === 0) assert.deepEqual(to, checkpoint(c.want), c.name);
  }
  for (const c of cases.carry) {
    const first = carry(checkpoint(c.last), (c.sent ?? []).map(sent), c.last_height ?? 0, checkpoint(c.opening));
    assert.deepEqual(first, checkpoint(c.want), c.name);
  }
});

test("every scripted text", () => {
  for (const c of cases.mint) {
    const key = mintKeyOf(c.signatures.map((hex: string) => fromHex(hex)));
    assert.equal(looksMinted(c.chain, fromHex(c.account), c.text), c.looks_minted ?? false, c.name);
    const at = mintedAt(c.chain, fromHex(c.account), key, c.text);
    assert.deepEqual(at, c.at ? checkpoint(c.at) : undefined, c.name);
    if (at) assert.equal(mint(c.chain, fromHex(c.account), key, at, fromHex(c.random)), c.text, c.name);
  }
});
