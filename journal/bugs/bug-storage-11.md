# An old copy of `data`, put back over the present one, made histories repeat transfers

**Found by** a reviewer of commit 59b8f94.

**How it showed.** After `cp -r` of an old copy over an index that had been rebuilt since, a page of history listed blocks 6 to 10 twice.

**Cause.** `index.Open` accepted a part that reached beyond the next part's first height.

**Fix.** It empties such a part, which is then made again.

**Test.** `TestAnOldIndexCopiedOverANewOneRepeatsNothing`.

**Cost.** The rebuilding of that part, once.
