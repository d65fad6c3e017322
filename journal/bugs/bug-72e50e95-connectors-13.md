# With `synchronous_commit = local`, a rejected order was paid after a failover

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** Both languages said `rejected` while the standby was away. The new primary paid the order.
- **Cause:** The functions raised only the level `off`.
- **Fix:** They raise every level below `on`.
- **Test:** `TestARejectionThatAFailoverLosesWasNeverTold`, with PgBouncer and a promoted standby.
- **Cost:** Such a database's orders now wait while its synchronous standby is away.
