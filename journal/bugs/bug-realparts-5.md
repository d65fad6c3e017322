# With a database behind `Store`, a paid order could be reported `rejected`

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A save timed out and was committed later. The retry had signed a second transfer for the ref by then.

**Cause.** The wallet forgot the records of a save that failed.

**Fix.** In Go and TypeScript it saves those same records again before it signs anything. `Store` now says that a ref must be a unique key, which alone covers a restart between the tries.

**Test.** `TestASaveThatIsCommittedAfterItsTimeoutGivesItsRefNoSecondTransfer`, and its twin in `stores.test.ts`.

**Cost.** A payment with a ref whose save failed goes with the next payment, as its error has always warned that it may.

**A flaw of that fix.** A record that the database could never take, such as a ref too long for its column, failed every new payment until the wallet was made again. Now the records are saved again one at a time. If one fails while another ref is being ordered, the wallet stores a filler for its nonce and goes on. It keeps the record, so that ref still gets no second transfer. A database that is down takes no filler either, so nothing is signed meanwhile. `TestARecordThatTheStoreNeverTakesStopsNoOtherPaymentAndItsRefGetsNoSecondTransfer`, `TestAnOutageOfTheStoreHasNoOrderRejected` and their twin show it.

That costs the least fee for each such record, and one save for each row of a batch that failed. If a database comes back just between a record's save and its filler's, or commits the filler late, that order can end `rejected`, and truly is not paid.
