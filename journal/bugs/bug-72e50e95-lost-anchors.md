# The last balances could miss anchors that the base role had lost

**Found by** a model that read an earlier fix for what it left open.

**How it showed.** A base role lost its data, and mined a heavier fork. `last-balances` followed that as a reorg, forgot an anchor of a later block, and wrote the file.

**Cause.** It read anchors only on the heaviest fork, and noticed a loss only while the role was behind.

**Fix.** A certificate is as good in a dropped block, so tips and `write` read every block in the node's copy. A dropped fork of six blocks or more shows that the role lost data, and `write` then demands `--without-base`.

**Test.** `TestAnAnchorThatTheBaseChainDroppedStillShowsALaterBlock`, `TestABaseRoleThatHasOvertakenItsLostBlocksCannotVouchEither`.

**Cost.** The commands read the whole copy. A loss from long ago demands the flag too, since dates that could excuse it may be wrong. An anchor that no survivor read cannot be known.

**A second look,** by a model that tried to break this fix. The flag also skipped a base chain that was running, so the new advice could lose a final payment. It now only excuses a failure to read. Test: `TestABaseChainThatRunsIsReadEvenIfTheFoundersWouldDoWithout`.
