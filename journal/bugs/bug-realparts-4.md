# A producer burnt coins, without limit, for heights that had passed

**Found by** a reviewer of commit 59b8f94.

**How it showed.** While its btcd caught up with 60 blocks, or while miners left its transactions out, a producer posted 58 commitments that could not
win. One that restarted burnt once for a height that had passed.

**The cause.** The bidder bid on every tip of its copy, and the wallet added to a waiting chain of any length.

**The fix.** The bidder asks its source first, and waits while its copy is behind. The wallet posts no commitment while seven are waiting, which is
more than a reorg gives back.

**The test.** `TestTheBidderBurnsNothingForAHeightThatItsSourceHasPassed` and `TestFewCommitmentsWaitWhileNoneIsMined`.

**What it cost.** One more call to the base node before each bid. Up to seven burns can still be lost, since a Bitcoin transaction cannot expire.
