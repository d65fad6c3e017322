# A shared bucket counted twice in a cold start, and a block was replaced

**coldstart-4. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** Every disk went back. Two gateways on one bucket made up half of the buckets, though the other two had a later payment.

**Cause.** The rules counted gateways, and an answer did not name its bucket.

**Fix.** Answers name it, and `countBuckets` counts names for both rules. See [Counting buckets](../counting-buckets-by-name.md).

**Tests.** `TestAColdStartCountsASharedBucketOnce`.
