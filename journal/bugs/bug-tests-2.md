# A bundle of receipts failed with `unavailable` although the bucket was sound

**Found by** a reviewer of commit 59b8f94, by repeating and fuzzing its tests.

**How it showed.** An account had payments in 80 blocks that had left the disk but were still indexed, and the bucket answered in 50 ms. Its bundle failed after 4 s.

**Cause.** Reading the transfers spent all of the request's time for the bucket, which left none for the first proof. The whole bundle was then thrown away.

**Fix.** A page of history ends once half of that time is spent, and a bundle that cannot prove a block gives the blocks before it.

**Test.** `TestEveryBundleAdvancesThroughIndexedBlocksInAFarBucket`. `TestAHoleThatTheIndexStillCoversHidesNoPaymentBeforeIt` wants whole pages, so its
bucket now has no delay: with one, it failed on a starved machine.

**Cost.** From a far bucket, a page of history can be shorter than its `limit`, and then has a `next_cursor`.
