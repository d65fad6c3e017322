# After a restore from before `Skip`, `Receive` credited the skipped history

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Deposits of 5107 were credited as 10107.
- **Cause:** A missing cursor was made anew at 0.
- **Fix:** As for [shops-3](bug-72e50e95-shops-3.md). A replica that has known the lost cursor also doubts recent deposits, unless it saw that cursor at 0.
- **Test:** `TestARestoreFromBeforeSkipCreditsNothingThatWasSkipped`.
- **Cost:** `Receive` fails until `Skip` is called again.
