# Replays filled a producer's room in the simulated base chain

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Someone who saw a producer's anchor or bid before it was mined posted it again with 63 other burns. The producer's next operation was refused until the next base block.

**The cause.** The simulator gave the producer's room to anything that it had signed, and the burn of a transaction is not signed.

**The fix.** An operation takes that room only with the burn that a producer gives it: none for an anchor, and for a bid the one that it names. Any other copy is a stranger's.

**The test.** `TestReplaysOfAWaitingOperationCannotFillItsProducersRoom`.

**What it cost.** Nothing.
