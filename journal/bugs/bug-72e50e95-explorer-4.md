# An account's rows did not add up to its balance

- **Found by** a model that used the explorer in a browser, and wrote none of it.
- **How it showed:** Nothing explained the balance of an account of the genesis, an issuer, or the network.
- **Cause:** Only a producer's page said that some money comes with no transfer.
- **Fix:** Every account's page says what has no row.
- **Test:** `TestAnAccountsPageExplainsItsBalanceAndKeepsItsFilterTrue`.
- **Cost:** None that was seen.
