# Holds that overlapped each paid a new pocket's two reserves

- **Found by** a model that tested e266838b and wrote none of the code (tills-1).
- **How it showed:** Ten holds that a replica cut into batches owed 2.20, and cost 6.20.
- **Cause:** Each call looked only at its own holds and at the chain.
- **Fix:** As for [stuck holds](bug-e266838b-tills-7.md). Between machines, a first hold that goes by itself [has the exact nonce](../exact-nonces-for-lone-orders.md), and is priced again if it is overtaken. Others still both pay, since the ledger takes the whole fee.
- **Test:** `TestOnlyOneOfAWalletsHoldsPaysForANewPocket`, `TestTwoMachinesPayANewPocketsReservesOnce`, `TestAHoldPaysForItsPocketIfTheOneThatItWaitedForIsClosed`, and retries.test.ts.
- **Cost:** The later holds wait a block or two for the first.
