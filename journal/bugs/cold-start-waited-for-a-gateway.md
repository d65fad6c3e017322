# A cold start waited until the slowest gateway had opened its data

**Found by** [a run at full size](../where-the-time-goes.md#what-stands-in-the-way). A gateway whose host kept 45% of its time took 23 s to open, and no block came until then.

**The cause.** A cold start needs every listed gateway's answer. [Only signers answered while they opened](../a-start-that-waits-for-a-quorum.md), since a gateway's answer must cover its bucket too.

**The fix.** A listed gateway now has the same answerer. It names the last head on its disk, which is what it would name once open. It reads its bucket's name and tail each second, and writes nothing there. It dials the signers, since they dial a gateway only after 10 s.

It says nothing while that bucket is unread, nameless, or ahead by a change of signers. An open gateway says "unread" then, which starts the 20 s for which peers wait for a last bucket. A gateway that is still opening cannot catch up in that time, so the same word would have weakened the guard.

**The cost.** In an ordinary restart that takes over a second, each signer has a mute link to the gateway for 0.6 s in every 6. The gain was not timed at full size.

**The tests:** `TestAColdStartGoesOnWhileAGatewayLoadsItsAccounts`, `TestAGatewayThatLoadsItsAccountsAnswersOnlyOnceItHasReadItsBucket` and `TestOldDisksWaitForTheBlocksOfAGatewayThatLoadsItsAccounts`.
