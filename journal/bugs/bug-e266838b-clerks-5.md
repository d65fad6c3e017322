# Uncovered orders held up a freeze, and let sound orders expire

clerks-5. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** Behind 2,000 orders that the balance did not cover, a freeze was unsigned after 45 s.

**Cause.** The payer read no row until each had been refused by itself.

**Fix.** Refused batches wait in a line of their own. See [the design](../claims-and-bars-in-the-queue.md).

**Test.** `TestAFreezeAndASoundOrderPassOrdersThatAreBeingRefused`, `TestAQueueEndsAsIfItsOrdersWereJudgedOneByOne`.
