# A held-back hold's claim lacked its pocket's reserves

clerks-3. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** A later payment left the hold its amount and one fee, and the hold was rejected.

**Cause.** A claim was an amount.

**Fix.** It is now a payment, for which the wallet holds the most that it can cost. See [the design](../claims-and-bars-in-the-queue.md).

**Test.** `TestAnOrderThatIsHeldBackClaimsAllThatItCanCost`.
