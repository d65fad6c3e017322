# On thin links the chain did not resume at all after an outage

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Seven signers had uplinks of 20 Mbit/s. After 15 s with no quorum, in which 90,000 transfers arrived, no block came for three minutes.

**Cause.** That of [pool-2](bug-pool-2.md). Here the window's floor took longer to send than even the greatest slack.

**Fix.** The same. That alone left the second block 23 s late. The block after the one that the outage held up had been filled to the floor in the outage's first seconds. So a block now has no floor
while its parent is unsigned, and in one more run the second block came within its target of 12 s.

**Test.** Those of [pool-2](bug-pool-2.md).

**Cost.** That of [pool-2](bug-pool-2.md).

**Still open.** On such links a new payment waits behind the backlog: up to 24 s on real processes, with 82,000 transfers ahead of it, against a target of 10 s. In the scene `thin-links` the p99 is 30 to 32 s. All are paid.
Each gateway is promised 5,000 a second, the links carry about 1,500, and what is owed is paid in order. No rule can pay everybody in time then. The scene's load is one busy client.
Wallets that each paid once, from their own addresses and just as the outage ended, waited at most 9.6 s in two runs. We also tried giving a backlog's newest transfers the turns that go to its oldest.
The load's median fell from 23 to 13 s, but its p99 rose from 32 to 43 s, so that is not kept. With a promised rate of 500, which the links do carry, gateways refused more of the flood, and the p99 was 12 s in one run.
`TestOnThinLinksANewPaymentDoesNotWaitBehindAnOutagesBacklog` shows the wait, and is expected to fail.
