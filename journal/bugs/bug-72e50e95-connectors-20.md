# A paid order stayed `pending` after a failover behind a pooler

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** Its decision reached only the old primary, and the payer never read the order again.
- **Cause:** Only a save waited for the standby, so the term outlived the loss.
- **Fix:** Every statement of a term names how much the term has saved and decided, and a read of orders names the last one read. A server that lacks any of it ends the term.
- **Test:** `TestAnOrderIsPaidAndCreditedOnceWhicheverCommitAFailoverLoses`, with PgBouncer and a promoted standby.
- **Cost:** Reading new orders waits for the synchronous standby, if there is one.
