# `cancel --all` missed a refund that had lost its number

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (rows-1).
- **How it showed:** Another till refunded the same payment first. `cancel --all` said "0 of 0", and the retry was paid under the next number.
- **Cause:** A transfer whose ref was used counted as decided, whatever had used it.
- **Fix:** It closes the next number of each refund or row that has lost its own, unless a later number has decided it.
- **Test:** `TestCancelAllEndsARefundOrARowThatHasLostItsNumber`.
