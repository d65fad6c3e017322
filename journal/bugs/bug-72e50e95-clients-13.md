# A wallet with no store paid a ref again after a restart

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** A program ran twice, and paid its rent twice.
- **Cause:** With no store, refs were kept in memory.
- **Fix:** Such a wallet refuses a ref, unless it shares its key.
- **Test:** `TestARefIsPaidOnceAndNamesOnePayment`.
- **Cost:** Those programs need a store.
