# A store that was kept for a new key paid the old key's past again

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** The new key's first payment was stranded. After a rise of the fee, it paid the old key's rents.
- **Cause:** That of [payers-9](bug-72e50e95-payers-9.md).
- **Fix:** The same.
- **Test:** `TestAWalletRefusesTheStoreOfAnotherAccountOrNetwork`.
- **Cost:** None of its own.
