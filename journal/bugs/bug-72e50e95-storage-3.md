# A restart made a keeper forget damage that it had found

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** A bucket lost an object of blocks while the other keeper was down. After a restart there was no alarm, and the doctor passed. The other keeper's disk was replaced, and 64 blocks were in no bucket.
- **Cause:** Findings were only in memory. A start read one byte of each merged segment's manifest, which was still there.
- **Fix:** The repairer saves a signed list of its work before each repair, in the bucket and in `data`. A start reads again all that either copy names, or the whole bucket if no copy is sound. The census now reads every manifest, and a byte of each object that it names. The doctor waits for both, and for the second look at any doubt.
- **Test:** `TestDamageThatWasFoundOutlastsARestart` and `TestAStartNoticesEachObjectThatACopyOfTheBucketLeftOut`.
- **Cost:** A start makes four or more requests for each segment in place of one, and reads each manifest whole. By arithmetic, a year of 2 s blocks at 30 ms a request keeps the doctor waiting for 30 minutes in place of 8. `/readyz` and wallets wait for none of it.

Two other ways were weighed, and not built. To read back each segment that has a partial manifest beside its own would read all history at every start, in a bucket that was once filled from peers: those manifests are never deleted. A list in `data` alone is lost in just the case after which the guide asks the doctor, a new disk.

A changed byte that nobody has read yet is still found only by a reader or the scrub.
