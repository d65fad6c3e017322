# After a block, a producer's pool refused a gateway that had queued nothing

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** One gateway's transfers behind gaps filled the room for such transfers, and a block had just taken those of a gateway that had queued even more. A third gateway's only one was then refused. It was sent again after each block, so nothing was lost.

**Cause.** The pool makes room at the cost of whoever has queued most, but looked for that gateway only when something was queued. After the block it still had the one with nothing left.

**Fix.** The pool looks again after each block, as an outbox does.

**Test.** `TestAfterABlockAPoolStillMakesRoomAtTheCostOfWhoeverQueuesMost`.

**Cost.** None.
