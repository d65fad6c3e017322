# One shared bucket stood in for a dead keeper, and a block was replaced

**coldstart-5. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** Two keepers of three shared a bucket that lacked the last payment, and counted as a majority. This is also K6.

**Cause.** The rules counted gateways, and an answer did not name its bucket.

**Fix.** Answers name it, and `countBuckets` counts names for both rules. See [Counting buckets](../counting-buckets-by-name.md).

**Tests.** `TestAColdStartCountsASharedBucketOnce`, `TestASharedBucketAloneStandsInForNobodyInWhateverOrderItsKeepersStart`.
