# A gateway whose virtual machine had been paused gave old balances

**How it showed.** A check from outside stopped both of a gateway's clocks for 10 s, as a hypervisor does. For about a second after it woke, the gateway answered reads with no token from before the pause.
42 of 1,001 reads lacked blocks that were up to 10.5 s old.

**Cause.** A gateway was [current](bug-gateway-2.md) for 2.5 s after the signers had vouched for it, by its own clocks. Nothing inside a paused machine shows that time has passed.

**Fix.** A read with no token, and any `not_found`, waits until signers with over 30% have vouched in answer to a question that was asked after the request came. That needs only the order of events.

**Test.** `TestAGatewayWhoseMachineWasPausedGivesNoOldAnswer`, `TestAReadWaitsForWhatSignersSayAfterItCame` and `TestAFloodOfReadsIsNoFloodForTheSigners`.

**Cost.** Such a read takes a round trip to the nearest 30% of the weight, and with 200 signers up to 100 ms more. One that comes while a block is being signed waits for that block, and one at a gateway on a detour
waits for the other gateway's next round. A new wallet's first payment begins with such a read. While they keep coming, a gateway makes up to 2,000 small calls a second.
Rounds are at least 20 ms apart. With no such floor, a flooded gateway on a tenth of a core confirmed 250 to 312 payments a second, against 325 to 460 before the fix and 409 with the floor.

**What is left.** A read with a token is answered at once. So just after such a pause, its old answer does not yet have `Quillway-Current: false`.
