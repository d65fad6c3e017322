# A payout that was named to `reconcile` was paid again

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** A spreadsheet had saved the memo 004471 as 4471.
- **Cause:** A near match was passed over.
- **Fix:** Among the payout's nonces, each payment to one of its receivers must be exactly one row.
- **Test:** `TestReconcileMatchesNoRowByAGuess`.
- **Cost:** None.
