# `cancel --ref` listed one refund as cancelled and as paid

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (tenders-6).
- **How it showed:** It had lost its number, and this machine had paid it under the next.
- **Cause:** Only other machines' payments struck a rejected number from the list.
- **Fix:** A refund or row that this machine has ordered again is listed only under its last number.
- **Test:** `TestCancelCallsNothingCancelledThatThisMachineHasPaidUnderTheNextNumber`.
