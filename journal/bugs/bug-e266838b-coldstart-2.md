# One dead bucket that two gateways shared held a cold start up for good

**coldstart-2. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** Of two buckets the shared one was dead, and no block came in 100 s.

**Cause.** The rules counted gateways, and an answer did not name its bucket.

**Fix.** Answers name it, and `countBuckets` counts names for both rules. A gateway keeps the name in `data`, for when its bucket is down. **Still open:** if it has lost `data` too, it counts by itself, since to guess that it shares could replace a block. See [Counting buckets](../counting-buckets-by-name.md).

**Tests.** `TestAColdStartCountsASharedBucketOnce`, `TestOneDeadBucketOfTwoStopsNoColdStartThoughTwoKeepersShareIt`.
