# After a restart the explorer said that no turn had failed

- **Found by** a model that used the explorer in a browser, and wrote none of it.
- **How it showed:** It denied 14 failures of the last hour.
- **Cause:** The record is in memory, and did not say when it began.
- **Fix:** `/v1/hand-offs` has `since_ms`, which the page shows.
- **Test:** `TestTheTurnsSayWhenTheirRecordBeginsAndNameOnlyWhomSignersNamed`.
- **Cost:** None that was seen.
