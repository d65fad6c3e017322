# A bucket's outage stopped `final` for new payments

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A keeper's disk had been replaced, and its bucket was away. A new payment was final for a new wallet, but only anchored for one whose kept final block was old.
- **Cause:** Since [the check for rivals](bug-72e50e95-rival.md), a wallet needs a path from its kept block. That keeper had the old heads only in its bucket.
- **Fix:** A keeper borrows such a path from the other keepers, or from any peer, as a gateway with no history does. It checks the path against its own chain.
- **Test:** `TestAKeeperBorrowsAPathThatItsBucketCannotGive`.
- **Cost:** A path that nobody has is refused up to 2 s later.
- **A bucket that hung** still used up the request's 4 s before any peer was asked. Peers are now asked too once the bucket has taken 1 s, and the first path wins. To give the bucket only half of the time was simpler, but would have failed a slow bucket that has the only copy. Test: `TestAKeeperBorrowsAPathWhileItsBucketHangs`. Such a path takes a second longer than a borrowed one.
