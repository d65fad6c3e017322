# A gateway dropped blocks that it had failed to read, and so had not archived

**How it showed.** For five seconds a gateway's reads of blocks failed, while it was sealing segments that were already beyond its window, as after an outage of its bucket.
It wrote them as holes, and released them from its disk. With no peer to ask, their transfers were lost. It never vouched for them, so signers would have kept theirs.

**Found by** a developer, who looked for failed reads that are taken for damage or absence.

**Cause.** The check that the disk has no block that the bucket lacks took any error for "has none".

**Fix.** Only a pruned block counts as absent. One that is missing holds its segment for a minute, and is then read again. A read that fails or [gives wrong bytes](bug-storage-wrong-bytes.md), or any other error, holds it until that ends.

**Test.** `TestADiskThatIsAwayForAMomentIsNotReleasedOfBlocksThatTheBucketLacks`, and `TestBlocksThatStayDamagedOnTheDiskDoNotStopPruning`.

**Cost.** Pruning waits a minute for each segment with a block that both the disk and the bucket have lost.
