# On thin links the chain did not resume at all after an outage

**How it showed.** Seven signers had uplinks of 20 Mbit/s. After 15 s with no quorum, in which 90,000 transfers arrived, no block came for three minutes.

**Cause.** That of [pool-2](bug-pool-2.md). Here the window's floor took longer to send than even the greatest slack.

**Fix.** The same. That alone left the second block 23 s late. The block after the one that the outage held up had been filled to the floor in the outage's first seconds. So a block now has no floor
while its parent is unsigned, and in one more run the second block came within its target of 12 s.

**Test.** Those of [pool-2](bug-pool-2.md).

**Cost.** On such links a new payment still waits behind the backlog: up to 24 s in the last run, against a target of 10 s, with 82,000 transfers ahead of it. All were paid. The links
are a twelfth of what the operator's guide asks of a producer.
