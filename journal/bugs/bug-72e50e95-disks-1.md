# The last balances stopped at a damaged bucket unasked

- **Found by** a model that tested the fixes of the operators' tools, and wrote none of them.
- **How it showed:** With the base chain lost too, one missing object ended the replay, and those old balances were written with no `--give-up-after`.
- **Cause:** The fix of [runbooks-2](bug-72e50e95-runbooks-2.md) counted on anchors alone to show that the disk was behind.
- **Fix:** The bucket's end counts as a height that the chain reached.
- **Test:** `TestFinalBlocksThatAreOnlyInABucketAreCounted`.
- **Cost:** Last balances from a bucket alone need `--give-up-after`, even if it is whole.
