# A keeper with a slow bucket could never hand a block to a peer

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** With reads at 300 KB a second, the other keeper's hole was never filled.
- **Cause:** It read the whole block within the 3 s of a call for one run, and kept nothing of a read that was cut short.
- **Fix:** It reads only the four pages of the run, for as long as the caller waits.
- **Test:** `TestAKeeperWithASlowBucketGivesAPeerALargeBlock` and `TestARunIsReadAloneAndLeadsToItsBlocksRoot`.
- **Cost:** One read of the bucket for each 1,024 transfers, and not for each block. Sixteen are made at a time, and not four.
