# A payout that is run again pays one row in each block

A payout of 20,000 rows took 8 s. Killed after 8,192 and run again, it paid nobody new in 60 s. Go and TypeScript both did so.

**Cause.** Every ref was in the store, so the call never read the account. With no proof, only the nonce at the store's checkpoint may leave.
That was one row, so the call never waited for a round, which is where it would have read the account. Each confirmation raised the checkpoint by one.

**Fix.** A call reads the account first if any of its transfers would be held back for want of a proof. If the read fails it goes on as before, so a retry still ends `pending` and never in an error.

**Not chosen.** Treating a partly sendable call as one that waits for a round is one condition shorter. But that read lasts until the deadline, so in an outage no row would have left.

**A wrong guess.** The same line was not enough in TypeScript, where the open transfers must also be loaded before more than one may leave. Its test showed that.

Tests: `TestAPayoutThatIsRunAgainSendsItsRowsTogether`, and "a payout that is run again" in `reconcile.test.ts`.
