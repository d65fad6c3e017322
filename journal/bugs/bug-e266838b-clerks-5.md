# Uncovered orders held up a freeze, and let sound orders expire

clerks-5. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** Behind 2,000 orders that the balance did not cover, a freeze was unsigned after 45 s.

**Cause.** The payer read no row until each had been refused by itself.

**Fix.** Refused batches wait in a line of their own. See [the design](../claims-and-bars-in-the-queue.md).

**What that missed.** A payer fits its batches to the time that signing takes, and counted a refusal's proof as such time. With proofs of over 250 ms its batches stayed at one order, so the freeze again waited for each. The test showed it on a busy machine, in two runs of five. Now a refusal counts as no time, and the test's proofs take 300 ms, not 100.

**Test.** `TestAFreezeAndASoundOrderPassOrdersThatAreBeingRefused`, `TestAQueueEndsAsIfItsOrdersWereJudgedOneByOne`.
