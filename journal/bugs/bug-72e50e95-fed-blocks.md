# A liar held a node by giving it a few true blocks

- **Found by** a developer, whose fix had no page and no test of its own. A model that wrote none of that code added both, and found what is left.
- **How it showed:** The node stayed at its last block, though an honest peer had a snapshot.
- **Cause:** Before a node skips heads, it needs a proof that the anchored chain holds its last block (`checkDescends`). A peer that skipped those heads cannot make one.
- **Fix:** No proof is needed if a valid anchor names the last block, or has been traced down to it.
- **Test:** `TestALiarCannotHoldANodeByGivingItTrueBlocksUpToAnAnchor`.
- **Cost:** None.
- **Short of an anchor,** the node still waited for a proof that no peer could make. Now [every node keeps every hash](../every-hash.md), so any honest peer can. Test: `TestALiarCannotHoldANodeByGivingItTrueBlocksShortOfAnAnchor`.
