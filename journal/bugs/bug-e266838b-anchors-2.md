# A node on a losing fork exited, where it used to halt with an alarm

**anchors-2. Found by** a model that attacked the fixes to e266838b and wrote none of the code.

**How it showed.** A gateway that started over 30 s before its peers exited with "the chain has forked", and raised no `rival_chain`.

**Cause.** Since the fix of restores-3 it took the heads for lost, and went by links. A link shows that there is a fork, but not where.

**Fix.** Such a node goes back for the heads once, and the tracker halts it. If they do not come it exits, as a node does that is far behind.

**Test.** `TestANodeOnALosingForkHaltsThoughItStartsLongBeforeItsPeers`.
