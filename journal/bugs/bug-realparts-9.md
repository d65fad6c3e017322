# A page of tenures of the wrong shape ended a TypeScript statement

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The call threw a `TypeError`, and the honest gateways were not asked.

**Cause.** The page was read outside the check that moves a call on to the next gateway.

**Fix.** Its shape is checked there. Go's decoder did so already.

**Test.** "is not waited for at a gateway that crawls, or whose tenures have the wrong shape" in `omissions.test.ts`.

**Cost.** Nothing.
