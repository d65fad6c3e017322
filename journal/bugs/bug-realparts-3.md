# With a large mempool, a producer that does not bid never posted an anchor

**Found by** a reviewer of commit 59b8f94.

**How it showed.** With 1,500 waiting transactions and btcd 10 ms away, six tries of 10 s posted no anchor.

**The cause.** The wallet reads every waiting transaction, one at a time, and a try that ran out of time kept nothing.

**The fix.** A try keeps what it has read, and the next carries on.

**The test.** `TestAnAnchorIsPostedThoughNoOneTryCanReadTheWholeMempool`, against btcd.

**What it cost.** Nothing.
