# After a restore and a reconcile, replicas paid an old order again

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** The backup had an order that was not yet signed. Nobody named its ref, since nobody would order it again, and `Pay` paid the restored row.
- **Cause:** The queue itself orders again, and `Reconcile` did not know of it.
- **Fix:** A store can list its unsigned orders. `Reconcile` refuses while one equals a missing transfer that has not been named.
- **Test:** `TestNoStoreIsReconciledWhileAWaitingOrderMayBePaid`.
- **Cost:** A transfer that merely equals a waiting order must be named too. One in a block that no gateway has cannot be compared.
