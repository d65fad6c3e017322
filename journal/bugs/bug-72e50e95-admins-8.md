# An empty gateway's tip passed for its old disk

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** The last balances left out a block that the old disk had confirmed.

**Cause.** An anchor that the empty disk had read counted as a block of its own.

**Fix.** A tip counts only with a block or a vote.

**Test.** `TestAnEmptyDiskThatHasReadAnAnchorIsStillNotItsMembersOldOne`.

**Cost.** None.
