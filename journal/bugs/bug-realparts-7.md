# Bids burnt the coin that was meant for anchors

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A producer with a coin for 10 bids and one for 300 anchors made 58 bids, and then could post no anchor.

**The cause.** Once the bids' coin was used up, `wallet.pay` fell back on any other.

**The fix.** Once bids have a coin of their own, they never take the one that the next anchor would spend, even if no anchor has used it yet. The
bidder's warning then comes while anchors can still be paid for.

**The test.** `TestBidsNeverBurnTheCoinForAnchors`, against btcd.

**What it cost.** A key that has only what is left of its bids' coin, and one other coin, does not bid until it is paid another. A key with one coin
works as before.
