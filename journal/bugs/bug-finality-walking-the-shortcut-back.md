# A liar could make a new node fetch all old heads, step by step

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** By reading. After the honest snapshot had failed once, a member could offer an older one, and then an older one again.

**The cause.** An offer had to be near the last skipped head, but each return to heads lowered that.

**The fix.** An offer must be near the highest head that has been skipped since the start.

**The test.** `TestOffersOfOlderAndOlderSnapshotsMakeNobodyFetchOldHeads`.

**What it cost.** Nothing.
