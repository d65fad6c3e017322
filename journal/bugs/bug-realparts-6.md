# The guard against a Bitcoin node that is still downloading did nothing on btcd

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A new node took a tip that was a month old for the end of the base chain.

**The cause.** The source read `initialblockdownload`, which btcd never sets.

**The fix.** It also refuses a tip that is dated over 24 hours ago, which is Bitcoin Core's own test.

**The test.** `TestANodeWhoseTipIsOverADayOldHasNoTip`.

**What it cost.** A seventh call, `getblockheader`, which is made only when the chain looks old. A devnet on Bitcoin that is started again after a day
waits for its first base block. A btcd that is under a day behind still looks current.
