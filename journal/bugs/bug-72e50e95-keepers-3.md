# The doctor passes a merged index that is cut short

- **Found by** a model that tested the fixes of archives and last balances, and wrote none of them.
- **How it shows:** After such a copy of a bucket, the doctor exits with 0, and receipts and histories are `unavailable`.
- **Cause:** The census reads the byte after a part's directory, for a segment's own index too.
- **Fix:** The checker of [one table](../one-table-of-damage.md) reads each part's last byte.
- **Test:** `TestTheCheckerFindsEachLostPartOfAMergedIndex`, `TestVerifyNamesWhateverACopyLeftOutOrChanged`.
