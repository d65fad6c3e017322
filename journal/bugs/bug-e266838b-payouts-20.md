# `cancel --all` missed an order that was pending

- **Found by** a model that tested e266838b and wrote none of the code (payouts-20).
- **How it showed:** It said "0 of 0", and the order was then paid.
- **Cause:** It read only the store, which orders for co-signers never enter.
- **Fix:** Drafting, signing and submitting each note the order. [`cancel`](../what-cancel-means.md) uses up its nonce and closes its rows, or fails and names it.
- **Test:** `TestNothingIsPaidAfterACancellationSucceeds` and `TestCancelEndsAPayoutThatHasBegunOrSaysThatItCannot`.
