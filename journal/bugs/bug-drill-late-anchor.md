# A drill waited for an alarm that was rightly not raised

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** `stopped-finality` failed once on busy cores. With its only producer paused, it waited in vain for `finality_lags`.

**Cause.** The drill pauses the producer, mines its waiting anchors, and drops them in a reorg. In that run the mined block held an anchor of block 35, and an anchor of block 36 landed after the reorg:
its post must have been on its way at the pause. Block 36 was the last, and became final. So nothing lagged, and the nodes were right.

**Fix.** If the last block becomes final, the drill sets the fault up again, and fails after four tries. It still demands the alarm, within the same time.

**Test.** The drill itself. With such a late anchor posted on purpose, the old drill fails as it did, and the new one passes.
