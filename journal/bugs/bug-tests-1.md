# A stranger who repeated a dismissed rival's anchor stopped the chain, with no alarm

**Found by** a reviewer of commit 59b8f94, by repeating and fuzzing its tests.

**How it showed.** A forged block had been anchored and dismissed. When the real tip was one below it, a stranger sent that anchor as its tip. Every node stayed at that height for good.

**Cause.** The rules take a certificate for the next height as real until they see that the block has another parent. They never saw it: the fetch waited for transfers that nobody had, and
it took peers for liars that sent the rival's head after its ancestors', as the server does.

**Fix.** A head with another parent is returned at once, and it is read from either end of a reply. If nobody shows the head, the node must still wait, since the block may be
real. After 30 s it now raises the alarm `block_withheld`.

**Test.** The scene `repeated-rival` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, `TestARivalsHeadIsEnoughToRefuseItsBlock`, `TestACertificateWhoseBlockNobodyShowsRaisesAnAlarm`.

**Cost.** A new kind of alarm.

**Attacks on the fix.** The scene `repeated-rival` also passed when every node had restarted since the forger left, when the rival's anchor had become final, when the rival was 300 blocks ahead, and when the stranger
showed a block from its middle.

## Tests that had become milder

**The drill `long-range`.** Its second forgery is never anchored. If the forger leaves just when the real tip is one below its own, nodes rightly wait for good. So for a while the forger stayed until the real chain had outgrown it,
and the drill no longer showed that nodes go on after a forger has left with its claim unmet. Now that forgery is 36 blocks ahead, and the forger leaves as early as it did on commit 59b8f94. A new signer joins, no node may
raise an alarm, and then the forger comes back and stays until it is outgrown. On real processes it leaves late only if the real chain has come within six blocks; in simulated time that fails the drill.

**Saved attacks.** A change to the messages that nodes send shifts the simulator's dice, and a saved attack then tells a milder story. These were bred again, under the limits that they had on commit 59b8f94:

| Attack | Longest wait then | Blunted | Now | Limit |
|---|---|---|---|---|
| `heal.json` | 3.8 s | 2.7 s | 3.7 s | 4 s |
| `hostile-heal-2.json` | 19.4 s | 3.1 s, since [its bug](bug-rules-7.md) is fixed | 19.6 s, as `hostile-heal-3.json` | 22 s |
| `outsiders-3.json` | 6.9 s | 5.9 s | 6.9 s, as `outsiders-4.json`, whose limit had been 8 s | 7 s |
| `insider-2.json` | 8.1 s | 7.1 s | 8.6 s | 9 s |
| `held-elections-of-three.json` | 9.1 s | 8.3 s | 8.6 s | 10 s |
