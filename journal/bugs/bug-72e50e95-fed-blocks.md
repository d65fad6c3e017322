# A liar held a node by giving it a few true blocks

- **Found by** a developer, whose fix had no page and no test of its own. A model that wrote none of that code added both, and found what is left.
- **How it showed:** The node stayed at its last block, though an honest peer had a snapshot.
- **Cause:** Before a node skips heads, it needs a proof that the anchored chain holds its last block (`checkDescends`). A peer that skipped those heads cannot make one.
- **Fix:** No proof is needed if a valid anchor names the last block, or has been traced down to it.
- **Test:** `TestALiarCannotHoldANodeByGivingItTrueBlocksUpToAnAnchor`.
- **Cost:** None.
- **What is left:** If the last block is short of an anchor, and no peer gives the proof, the node still waits. The cause is that of [buckets-5](bug-72e50e95-buckets-5.md).
  With the proof waived, the node catches up, but it would then overlook a fork of its own blocks. `TestALiarCannotHoldANodeByGivingItTrueBlocksShortOfAnAnchor` is expected to fail. This was not played on real processes.
