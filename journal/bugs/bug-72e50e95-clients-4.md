# Go's `SendAll` signed a first payment below the reserve

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** A list was run again with a tip added, after the newcomer's wage had expired. All later payments waited behind the tip.
- **Cause:** The stored wage counted as the payment that opens the account.
- **Fix:** Only new payments count. If the two are signed together and the wage then expires, [the tip is cancelled](bug-72e50e95-clients-3.md).
- **Test:** `TestARejectedPaymentOpensNoAccountForASmallOneInItsList`.
- **Cost:** None.
