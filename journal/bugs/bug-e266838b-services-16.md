# One order with the greatest expiry stopped TypeScript's replicas

services-16. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** Every later order stayed pending, while the replicas started afresh without end.

**Cause.** The expiry made an invalid `Date`, and any row that could not be read or written ended the whole payer.

**Fix.** Expiries are capped at the ledger's latest deadline, when placed and when read. A row that cannot be read is set aside by itself.

**Test.** `TestAnOrderIsPaidHoweverFarItsExpiryAndOneThatCannotBeReadStopsNoOther`.
