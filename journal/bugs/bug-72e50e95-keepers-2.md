# A mistyped S3 prefix passes for an empty bucket in the last balances

- **Found by** a model that tested the fixes of archives and last balances, and wrote none of them.
- **How it shows:** The command gives no warning, and advises giving up final payments.
- **Cause:** In the fix of [guides-1](bug-72e50e95-guides-1.md), any `--bucket` ends the check for buckets that go further.
- **Fix:** In [one walk over all sources](../one-table-of-damage.md#the-last-balances), a bucket with no genesis and no block is an error, and each tip's bucket is compared with those that were read.
- **Test:** `TestNoFlagPassesOverABucketThatGoesFurther`.
