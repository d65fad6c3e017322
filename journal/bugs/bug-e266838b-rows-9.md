# `cancel --all` closed the refs of a draft that was long dead

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (rows-9).
- **How it showed:** An invoice that had been left out of a second draft could then never be paid. The fix of payouts-20 had caused this.
- **Cause:** It closed every unused ref that had ever been planned.
- **Fix:** It closes only the rows that wait in a payout of this machine's own, and those of an order that has begun. Any other order is ended by its nonce.
- **Test:** `TestADraftThatWasCorrectedLeavesNoTrace` and `TestCancelAllEndsAPayoutThatAnEarlierReleaseDrafted`.
