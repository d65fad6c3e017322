# A signer with a new disk could stop simulated time

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Seed 10 of the drill `mishaps` ended with "simulated time has stopped", just after a wiped signer's connections were forgotten.
Any simulated drill that wipes a signer could have failed so, by chance.

**Cause.** A signer held a mutex while it asked the gateways what they keep, and its filling of gaps waited for that mutex. Simulated time stands still while anyone waits for a mutex,
so a question that nobody answered never timed out. On a real clock it did.

**Fix.** The two take turns through a channel.

**Test.** `TestTwoRoundsOfQuestionsToASilentGatewayBothEnd`.

**Cost.** None.
