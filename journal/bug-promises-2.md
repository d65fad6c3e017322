# On thin links the chain did not resume at all after an outage

**How it showed.** Seven signers had uplinks of 20 Mbit/s. After 15 s with no quorum, in which 90,000 transfers arrived, no block came for three minutes.

**Cause.** That of [pool-2](bug-pool-2.md). Here the window's floor took longer to send than even the greatest slack.

**Fix.** The same.

**Test.** Those of [pool-2](bug-pool-2.md).

**Cost.** On such links the second block still came 23 s after the heal, against a target of 12 s, and a new payment took up to 29 s. Everything that had been accepted was paid. The links are
a twelfth of what the operator's guide asks of a producer. The likely cause is that they are still full of what was sent in the outage's first 7 s.
