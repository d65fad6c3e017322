# After two copies ran one payout, `reconcile --accept` always timed out

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** With 5,000 rows it ran into its deadline of five minutes, and saved nothing.
- **Cause:** It read the history once for each ref that both copies had signed.
- **Fix:** One reading decides them all.
- **Test:** `TestReconcileReadsTheHistoryOnceForAllRefsThatWereSignedTwice`.
- **Cost:** None.
