# After lost heads, a keeper that had copied another's old blocks dropped none

- **Found by** a model that tested the fixes of wallets and archives, and wrote none of them.
- **How it showed:** One keeper had its old bucket, and one an empty bucket. The second raised `archive_failing`, and kept every later block on its disk.
- **Cause:** It replayed the old blocks that the other keeper had, and skipped from there over the lost heads. That left blocks on its disk which no segment could hold. They might be the last copy, so it kept them, and a disk drops blocks only from the oldest up.
- **Fix:** It writes each such block to `strays/` in its bucket, reads it back, and then lets it go. If the heads turn up, the repairer checks the block against its head, and puts it into its segment. To leave only those files on the disk was weighed: the doctor would then either fail for good, or pass a disk that has the only copy.
- **Test:** `TestTransfersInABlankLeaveTheDiskOnlyOnceTheBucketHasThem` and `TestStraysAreServedOnceTheirHeadsTurnUpUnlessTheyHaveChanged`. The first replaces `TestTransfersInABlankDoNotLeaveTheDisk`, which demanded the stop. It still demands that stop while the bucket refuses or forgets such a block, or the disk cannot read it.
- **Cost:** A new kind of object, which earlier releases ignore. Each block that no peer has costs the repairer one more read of the bucket. The scrub does not read strays, whose blocks the operator has given up.
