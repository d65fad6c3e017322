# `cancel --ref` called paid rows cancelled

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (rows-7).
- **How it showed:** Another machine had paid a sorted copy. Each row was listed as rejected, and again as paid. The fix of payouts-2 had caused this.
- **Cause:** A transfer that had lost its number was reported as a row.
- **Fix:** A rejected transfer is left out if another number has paid its terms.
- **Test:** `TestCancelCallsNoRowCancelledThatAnotherNumberHasPaid`.
