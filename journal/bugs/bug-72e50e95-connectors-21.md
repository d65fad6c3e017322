# After a failover behind a pooler, Go sent a transfer that no database had

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** The order stayed pending though it was paid, and `Pay` ended with a `StoreBehindError`.
- **Cause:** That of [connectors-6](bug-72e50e95-connectors-6.md), in a save.
- **Fix:** That of connectors-6. The failed save ends the term, and its transfer is never sent.
- **Test:** `TestAnOrderIsPaidAndCreditedOnceWhicheverCommitAFailoverLoses`, with PgBouncer and a promoted standby.
- **Cost:** None more.
