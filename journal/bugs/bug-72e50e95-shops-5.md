# A ref that was paid whole was paid again cut short

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Monday paid `inv-1042`. Tuesday's file repeated that row last, and broke off at `inv-10`.
- **Cause:** The check asked only whether a signed ref might have been cut.
- **Fix:** A payout also stops if its unended last ref begins a signed one with the same receiver and amount.
- **Test:** `TestARefThatWasPaidWholeIsNotPaidAgainCutShort`.
- **Cost:** Such a file needs its last line end, even if it is whole.
