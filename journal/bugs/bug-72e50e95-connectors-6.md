# After a failover behind a pooler, an order that Go told as rejected was paid

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** Hanging commits were cancelled, and PgBouncer moved to the standby. `Send` said `rejected`, and the order was paid once funds came.
- **Cause:** Go read the rejection in one statement, and waited for the standby in a second, which reached the new primary.
- **Fix:** Each statement waits for the standby itself, and a warning in its own reply fails it. See [the design](../replicas-check-the-database.md).
- **Test:** `TestARejectionThatAFailoverLosesWasNeverTold`, with PgBouncer and a promoted standby.
- **Cost:** Go parses each statement anew, since it reads the reply itself.
