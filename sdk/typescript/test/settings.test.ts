import assert from "node:assert/strict";
import { test } from "node:test";

import { concat, fromHex, InvalidError, Reader, text, toHex, u32, u64 } from "../src/codec.js";
import { NEWEST_RULE_VERSION, readSettings } from "../src/settings.js";

const key = (n: number) => `0${n}`.padEnd(64, "0");

/** Reads settings that list three gateways. */
function read(version: number, more: string) {
  const member = (n: number) => concat(text(`g${n}`), fromHex(key(n)), text(""));
  const numbers = concat(u32(version), u64(1000), u64(0), u64(0), u32(1));
  const members = concat(u32(0), u32(3), ...[1, 2, 3].map(member));
  return Reader.whole(concat(numbers, members, u32(more.length / 2), fromHex(more)), readSettings);
}

const keepers = (version: number, more: string) => read(version, more).keepers.map((keeper) => keeper.name);

test("the settings of rule version 2 name the keepers and the simulator's key", () => {
  const more = `0100000001${key(2)}02${key(9)}`;
  assert.deepEqual(keepers(2, more), ["g1", "g3"]);
  assert.equal(toHex(read(2, more).simulatorKey!), key(9));
  assert.deepEqual(keepers(2, `02${key(9)}`), ["g1", "g2", "g3"]);
  assert.equal(read(2, "").simulatorKey, undefined);
  assert.deepEqual(keepers(1, ""), []);
});

test("a gateway may have a rate of its own", () => {
  assert.deepEqual(read(2, `0300000001${key(2)}00001d4c`).ownRates, [{ gateway: fromHex(key(2)), rate: 7500 }]);
});

test("only settings of rule version 3 name who is joining", () => {
  assert.deepEqual(keepers(3, `0600000001${key(7)}`), ["g1", "g2", "g3"]);
  assert.throws(() => read(2, `0600000001${key(7)}`), InvalidError);
  assert.deepEqual(read(3, `07${key(8)}`).noticeId, fromHex(key(8)));
  assert.throws(() => read(2, `07${key(8)}`), InvalidError);
});

test("signers may have chosen that rule versions switch on by themselves", () => {
  assert.equal(read(4, "0c00000e10").selfUpgradeSeconds, 3600);
});

test("an unknown setting is refused, unless it belongs to a later rule version", () => {
  assert.throws(() => read(2, "ff00"), InvalidError);
  assert.equal(toHex(read(NEWEST_RULE_VERSION + 1, "ff00").more), "ff00");
  assert.deepEqual(read(NEWEST_RULE_VERSION + 1, `02${key(8)}ff00`).simulatorKey, fromHex(key(8)));
});
