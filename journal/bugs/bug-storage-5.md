# One damaged block on a gateway's disk ended its look-ups, though its own bucket had the block

**Found by** a reviewer of commit 59b8f94.

**How it showed.** One byte changed in a block that signers had dropped. The only gateway's index stopped there, and the gateway was never ready again.

**Cause.** Repairs asked only peers, and the index waited for the repair.

**Fix.** A head or block that no peer gives is taken from the gateway's own bucket. If a block that the archive covers stays damaged for 3 s, the index begins again above its segment,
and the archive answers for the older blocks. So a block that is in a hole as well costs only its own transfers.

**Tests.** `TestWhatNoPeerHasIsRepairedFromTheGatewaysOwnBucket`, `TestABlockThatNobodyCanRepairDoesNotStopTheIndex`.

**Cost.** After such a wait, older look-ups go to the bucket until the gateway restarts, though its disk has those blocks.
