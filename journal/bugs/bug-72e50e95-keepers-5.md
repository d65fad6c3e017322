# Giving up one bucket also gives up another's later payments

- **Found by** a model that tested the fixes of archives and last balances, and wrote none of them.
- **How it shows:** One bucket is gone, so the command advises `--give-up-after`. That also leaves out the final payments in another bucket, which has an old hole.
- **Cause:** `checkBuckets` returns only its first complaint, and `--give-up-after` waives them all.
- **Fix:** In [one walk over all sources](../one-table-of-damage.md#the-last-balances), no flag passes over a bucket that goes further.
- **Test:** `TestNoFlagPassesOverABucketThatGoesFurther`.
