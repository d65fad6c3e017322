# The doctor passed a bucket that lacked part of a merged index

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** After a copy that missed one object, the gateway refused old receipts, and the doctor exited with 0.
- **Cause:** The census at a start looked only for the segments' own objects.
- **Fix:** It reads a byte of each merged part too, and the repairer makes a lost one again before the doctor passes.
- **Test:** `TestTheCensusFindsEachLostPartOfAMergedIndex`.
- **Cost:** One more small read for each part, in each round of the census.
