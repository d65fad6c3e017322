# A bucket's outage stopped `final` for new payments

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A keeper's disk had been replaced, and its bucket was away. A new payment was final for a new wallet, but only anchored for one whose kept final block was old.
- **Cause:** Since [the check for rivals](bug-72e50e95-rival.md), a wallet needs a path from its kept block. That keeper had the old heads only in its bucket.
- **Fix:** A keeper borrows such a path from the other keepers, or from any peer, as a gateway with no history does. It checks the path against its own chain.
- **Test:** `TestAKeeperBorrowsAPathThatItsBucketCannotGive`.
- **Cost:** A path that nobody has is refused up to 2 s later. **Open:** a bucket that hangs uses up the request's time before any peer is asked.
