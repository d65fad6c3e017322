# Two honest gateways with different holes were reported to have lost the same blocks

**Found by** a reviewer of commit 59b8f94.

**How it showed.** One lacked blocks 3 to 4, and the other 7 to 8. Statements and `Incoming` ended with "lost at every gateway".

**Cause.** Each gateway's position stayed at its own hole, and nothing checked that the holes overlapped.

**Fix.** In Go and TypeScript a gateway is taken past as much of its hole as another has given, and the error names only what none has given.

**Test.** `TestAHoleIsOnlyWhatNoGatewayHas`, `TestALiarCannotKeepAFeedWithOneSmallHoleAfterAnother`; "is not in a hole that another gateway has served" in `omissions.test.ts`.

**Cost.** Nothing.
