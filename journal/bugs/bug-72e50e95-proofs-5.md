# "All but the fee" came from a balance of any age

- **Found by** a model that tested the clients against lying gateways, and wrote none of them.
- **How it showed:** `pocket cancel` drafted 0.99 of a pocket's 901.00.
- **Cause:** `NewOrder` read the account as a wallet does, at any age.
- **Fix:** A draft demands a recent proof, in Go and TypeScript.
- **Test:** `TestNoOrderIsDraftedFromAnOldBalance`.
- **Cost:** No order is drafted on a machine whose clock is 30 s ahead.
