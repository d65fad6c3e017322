# A test of a half-readable object failed by chance

- **Found by** CI, under the race detector.
- **How it showed:** `TestTheSoundPartOfAnObjectThatCountsAsLostIsStillRead` was told that the sound part was damaged. With the race detector and eight copies on four cores, it failed 301 times in under a minute.
- **Cause:** The test's own. Its first read ends at the limit of 10 s, and the server answers at 13 s. In between, the object counts as hung, and no other read of it is made. Another goroutine notes that. The test read again in the very instant of the limit, and passed only if it came before that goroutine. Either order is safe in a gateway: it makes one more read, or answers `unavailable` until the first read returns.
- **Fix:** The test lets the first read return, in simulated time. It demands the same three results.
- **Test:** It passed 398 times of 398 under that load, and still fails if the whole of a lost object is refused.
- **Cost:** None.
