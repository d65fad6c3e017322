# A paid row was paid again after autocorrect

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** `inv-2` became `Inv-2`, or lost its ref.
- **Cause:** A list of spellings decided whether two refs were one.
- **Fix:** See [comparing payouts](../comparing-payouts.md).
- **Test:** `TestAPaidRowIsNotPaidAgainHoweverItsRefChanges`.
- **Cost:** One more small file for each payout.
