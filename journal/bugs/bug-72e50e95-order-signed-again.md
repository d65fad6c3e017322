# A paid order that was signed again after a restore was told as rejected

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A dump was loaded during an outage, and its waiting order was signed anew. The lost transfer won. `Reconcile` with no names did not refuse, and the order was rejected for good.
- **Cause:** Only unsigned orders counted as waiting.
- **Fix:** Every pending order counts.
- **Test:** `TestNoStoreIsReconciledWhileAnOrderThatWasSignedAgainMayBePaid`.
- **Cost:** A missing transfer that merely equals a signed order must be named too.
