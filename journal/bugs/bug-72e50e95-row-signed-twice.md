# A row that a spare machine had paid was told as safe to pay anew

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A payment and a payout timed out, and a spare machine paid the payout. `reconcile` refused the right file and nonces. With a nonce left out, as it advised, the paid row was told as rejected. Even after a reconcile that worked, such a row was told as not paid once it was made a note.
- **Cause:** A signed row could be matched only if a missing payment had its very nonce. And the commands read a ref's first transfer, where the wallet follows the one that `Reconcile` saved in its place.
- **Fix:** Any row can be matched unless its own transfer is proven paid. Payouts follow a reconciled ref as the wallet does.
- **Test:** `TestRowsThatASpareMachinePaidAreKnownAsPaidThoughThisOneSignedThemToo`.
- **Cost:** One proof for each such row whose nonce this machine has used.
