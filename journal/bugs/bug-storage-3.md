# After a long hole, no archived transfer could be found by id

**Found by** a reviewer of commit 59b8f94.

**How it showed.** After a hole of some 260 segments, every look-up of an archived transfer was `unavailable`, for good.

**Cause.** Partial segments are never merged, and each counted against the limit on the indexes that a look-up may read.

**Fix.** Only whole indexes count, and the limit allows for each hole. A look-up skips an index whose keys are all above its own, as a hole's are.

**Test.** `TestALongHoleHidesNoOtherTransfer`.

**Cost.** A look-up reads one index for each partial segment that has some transfers.
