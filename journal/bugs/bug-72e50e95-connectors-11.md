# `Receive` did not notice that its credit was lost

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** A commit's wait for the standby was cancelled before a failover. The deposit stayed uncredited until the next one came.
- **Cause:** `COMMIT`'s warning was ignored, and the cursor was read only when a deposit came.
- **Fix:** The warning fails the commit. An idle `Receive` also checks its cursor every 5 s, which covers a restore.
- **Test:** `TestAnOrderIsPaidAndCreditedOnceWhicheverCommitAFailoverLoses`, with PgBouncer and a promoted standby. `TestAnIdleReceiverCreditsAgainWhatARestoreHasLost` has the restore.
- **Cost:** One small read every 5 s.
