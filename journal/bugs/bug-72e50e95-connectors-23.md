# Copied segments under a merged index got no Parquet files

- **Found by** a model that tested the copy for SQL, and wrote none of it.
- **How it showed:** `segments/` and `indexes/` were copied into an empty bucket. The files lacked blocks 0 to 255 for good, with no alarm.
- **Cause:** Only the merger completed a segment's files, and only until it was merged.
- **Fix:** The census looks for each merged segment's files at every start, and the repairer writes those that are missing. That also covers turning `archive.parquet` on later.
- **Test:** `TestAStartNoticesEachObjectThatACopyOfTheBucketLeftOut`.
- **Cost:** One request for each file at each start.
