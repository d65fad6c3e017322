# A gateway could be ready before it had read its bucket

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** In the drill `lost-segment`, a wiped gateway was ready, and said `unavailable` of a receipt that its bucket held.

**Cause.** Until the bucket has answered, the gateway knows of no gap, and readiness looked only at the gap.

**Fix.** A gateway is not ready until its archive answers for every block that its disk lacks.

**Test.** `TestAGatewayIsNotReadyUntilItHasReadItsBucket`.

**Cost.** A gateway that has pruned, and starts while its bucket is down, is not ready until the bucket is back. It still confirms transfers.
