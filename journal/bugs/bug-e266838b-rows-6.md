# A draft that was corrected stopped later payouts

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (rows-6).
- **How it showed:** Next month's equal payment was refused under any `--ref`. The fix of payouts-1 had caused this.
- **Cause:** The note kept the first draft's terms, so the paid row looked like another machine's, in every payout.
- **Fix:** The note keeps the last draft's terms, and only a payout's own numbers can be taken for another machine's.
- **Test:** `TestADraftThatWasCorrectedLeavesNoTrace`.
