# `cancel --all` took an equal, paid row for one that had lost its number

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (tenders-5).
- **How it showed:** Of two equal rows one was paid. The other was paid after a cancellation that succeeded.
- **Cause:** Any payment with the row's terms counted as its payment.
- **Fix:** Payments are counted, and each first goes to the row that has its number. Counting alone would take a row that this machine had signed again, under a later number, for two rows. The nonce tells them apart: a repeat is signed after the loss, at a higher one.
- **Test:** `TestCancelAllCountsEqualAndWaitingRows`.
