# A planted bug was caught only by a coincidence of times

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** CI refused a change because the planted bug "a stuck transfer travels with fresh ones" survived.

**Cause.** `TestAStuckTransferDoesNotHoldUpFreshOnes` catches that bug only if the stuck transfer's resend shares a request with a fresh one. Its events share a grid of 10 ms, so the scheduler can decide that.

**Fix.** `TestAStuckTransferNeverSharesARequestWithAFreshOne` puts no two events at one instant, and asserts what each request carried. Its transfers are less than a patience apart,
since [those of unlike ages](bug-clients-retries-in-an-outage.md) share no request anyway: with that rule and a wider gap, the bug survived again, 1 run in 20. The old test stays. No product code changed.
