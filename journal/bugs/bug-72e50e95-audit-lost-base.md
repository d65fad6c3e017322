# After the base role had lost its data, the audit accused honest nodes

**Found by** a model that tested the operator's tools, and wrote none of them.

**How it showed.** `audit --base` reported every earlier mandate as a violation, for good, and so wrote no last balances. What clients had been told of anchors and finality failed in the same way.

**Cause.** The audit took a base block that it could not fetch for one that had never existed.

**Fix.** Outside a lab, such a mandate or status is named as not checked. So is a claim of an anchor that the missing fork could have held. Claims about later blocks are judged as before. A lab's base chain keeps every block, so there a missing one is still a violation.

**Test.** `TestNodesAreNotBlamedForBlocksThatTheBaseChainHasLost`.

**Cost.** On a real network, an invented base block now shows only among what was not checked. The audit cannot tell it from a lost one.
