# A gateway whose empty bucket took no writes filled its disk with all of history

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** With a window of 2 MB it filled a disk of 14 MB in seconds, and stopped.
- **Cause:** It fetched onto its disk every block that the archive lacked.
- **Fix:** It fetches only the blocks above the last final segment. The repairer puts the rest straight into the bucket.
- **Test:** `TestAGatewayWhoseBucketTakesNoWritesFetchesNoFinalSegmentOntoItsDisk`.
- **Cost:** A gateway that has skipped a final segment is not ready until its bucket takes writes. It still fetches every head that the bucket lacks: 8 GB for a year.
