# The last balances give up blocks that a signer with damaged snapshots holds

- **Found by** a model that tested the fixes of archives and last balances, and wrote none of them.
- **How it shows:** The signer's disk has the blocks after a bucket's end, and the command advises giving them up. `--bucket` on that signer recovers them.
- **Cause:** A signer replays nothing without `--bucket`, and operators are sent to the highest tip.
- **Fix:** There is [one walk over all sources](../one-table-of-damage.md#the-last-balances), and a bucket has snapshots.
- **Test:** `TestASnapshotInABucketLeadsPastAHoleAndTheTailToTheLastBlock`, `TestALostKeepersBucketIsAskedForBeforeAnyLossIsAdvised`.
