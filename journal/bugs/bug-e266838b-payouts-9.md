# `cancel --ref` left a name open if all its rows so far were paid

- **Found by** a model that tested e266838b and wrote none of the code (payouts-9).
- **How it showed:** It said "too late", and a row that was added later was paid.
- **Cause:** `closeName` returned early.
- **Fix:** It always closes the name, and reads the paid rows only after that.
- **Test:** `TestCancellingAPayoutSaysWhichRowsWerePaid`.
