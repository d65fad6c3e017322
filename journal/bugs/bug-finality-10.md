# A commitment was burnt twice when the Bitcoin node was slow

**Found by** a reviewer of commit 59b8f94.

**How it showed.** `sendrawtransaction` timed out and was acted on later. The bidder's next try had spent the producer's other coin, and both landed.

**The cause.** `wallet.pay` chose between two equal coins by the order of a map.

**The fix.** Coins no longer tie, so a second try is the same transaction, even after a restart. The wallet also remembers the coin of its last
commitment, and spends that one again while it looks unspent, in case a better coin has arrived meanwhile.

**The test.** `TestACommitmentThatArrivesLateBurnsNoSecondTime`, against btcd.

**What it cost.** Nothing. A restart and a new, larger coin between two tries could still cost one extra burn, on a key's first bid.
