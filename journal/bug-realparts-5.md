# With a database behind `Store`, a paid order could be reported `rejected`

**How it showed.** A save timed out and was committed later. The retry had signed a second transfer for the ref by then.

**Cause.** The wallet forgot the records of a save that failed.

**Fix.** In Go and TypeScript it saves those same records again before it signs anything. `Store` now says that a ref must be a unique key, which alone covers a restart between the tries.

**Test.** `TestASaveThatIsCommittedAfterItsTimeoutGivesItsRefNoSecondTransfer`, and its twin in `stores.test.ts`.

**Cost.** A payment with a ref whose save failed goes with the next payment, as its error has always warned that it may. A record that the database can never take, such as a ref too long for its column, fails every new payment until the wallet is made again.
