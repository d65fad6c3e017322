# `cancel --all` called a paid refund cancelled

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (tenders-2).
- **How it showed:** A refund of all that was left lost its number, and was paid under the next with a smaller amount.
- **Cause:** Refunds were compared by their amounts too.
- **Fix:** `identityOf` knows a refund by its receiver and memo, for both `--all` and `--ref`.
- **Test:** `TestCancelCallsNothingCancelledThatThisMachineHasPaidUnderTheNextNumber`.
