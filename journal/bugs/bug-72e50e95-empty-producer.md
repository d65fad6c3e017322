# A producer's statement never added up if the genesis gave it 0

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** After a tip below the reserve, `Statement` failed against honest gateways.
- **Cause:** The rules give such a tip to the network while the producer's account is empty. Both clients made an exception for accounts of the genesis, and `clienttest` made the same mistake.
- **Fix:** The exception is gone from all three.
- **Test:** `TestAnEmptyAccountOfTheGenesisEarnsNoFeesBelowTheReserve`, which replaces a test of the wrong rule, and statement.test.ts.
- **Cost:** None.
