# A gateway whose bucket's disk had died stayed ready

- **Found by** a model that tested the buckets, and wrote none of their code.
- **How it showed:** Every call gave EIO. Old receipts got 503, and `/readyz` got 200.
- **Cause:** Such a read counts as damage. A damaged name counted as an answer, and each later look ended at the failed write of a new one.
- **Fix:** A bucket is down until its name reads back whole. That also covers an emptied bucket that takes no writes.
- **Test:** `TestABucketThatNeitherGivesItsNameNorTakesANewOneIsDown`.
- **Cost:** None.
