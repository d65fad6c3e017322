# A lost or damaged Parquet file was never noticed

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** One file was deleted and one changed. Neither was mended, there was no alarm, and SQL totals were too low. A model that tested the connectors found the same, as connectors-22.
- **Cause:** The scrub read only what a manifest names, and that leaves these files out.
- **Fix:** The scrub makes a segment's files again from the blocks that it has just read, and compares the bytes. So nothing from the bucket is parsed as Parquet. A whole file with another footer may be another release's, so it is replaced with no alarm. The scrub also goes round the whole bucket now. It used to draw a new start at each round, and so seldom reached the newest segments.
- **Test:** `TestOneRoundOfTheScrubMendsEachObjectAndRaisesTheAlarmForDamage`.
- **Cost:** The scrub encodes and reads one segment's files a minute. Files of earlier releases are written again once.
