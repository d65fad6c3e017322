# A power loss during pruning could leave a hole that looked like damage

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** On a simulated disk that undoes unsynced deletions in any order, an old file of bodies came back while later ones stayed deleted.

**Cause.** Several files were deleted with one sync of their folder.

**Fix.** Each deletion is synced before the next.

**Test.** `TestEachDroppedSegmentIsGoneForGoodBeforeTheNext`.

**Cost.** One sync for each 32 blocks that are dropped.
