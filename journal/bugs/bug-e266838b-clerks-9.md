# Between two calls for a slow payment, a later order's close took its last cent

clerks-9. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** A payment of all that was left was 35 s on its way, and was then rejected.

**Cause.** A close heeded a payment only while a call waited for it. Payments went by another test.

**Fix.** Both use one test. See [the design](../claims-and-bars-in-the-queue.md).

**Test.** `TestNoCloseIsPayableFromTheFundsOfAPaymentThatNoCallIsWaitingFor`, and its twin in `retries.test.ts`.
