# A restored wallet called a paid ref rejected

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A lost transfer had paid a ref, and the restored wallet's own transfer for it expired. At a gateway that said `overloaded` to histories, the payout exited with 3, "safe to pay it anew".
- **Cause:** An expiry was withheld only if the check showed the store to be behind. It stood if the check failed.
- **Fix:** In Go and TypeScript, every rejection is withheld until the check has passed.
- **Tests:** `TestAnExpiredRefIsRejectedOnlyOnceTheStoreIsProvenWhole`, and "calls no expired order rejected if the check does not end".
- **Cost:** A call that runs out of time tells its expired payments as `pending` too. The next call decides them.
