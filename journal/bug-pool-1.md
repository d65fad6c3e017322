# A flood and mute relays together stopped blocks, and got honest producers blamed

**How it showed.** Signers with 30% of the weight passed on no chunks, while a flood offered 50,000 a second. Blocks stopped for 7 s, three honest producers lost their turns, and the p99 was 9.2 s.

**Cause.** Spare transfers filled blocks as fast as a quorum had lately checked. So a flood took the stream into the deep tree, which names each signer once and loses many chunks to mute relays.

**Fix.** Spare transfers fill a block at 19,000 a second, or up to the sum of the promises if that is more. The deep tree begins at 6 MB a second, above the default promises of five gateways.

That alone still cost one hand-off in one run of 15. A signer whose neighbours were all mute kept going back to them for a lost chunk, and its block came a second late. It now asks anywhere, by weight,
from its fourth ask on, where it had been the seventh.

**What is left.** Whom to ask is drawn by lot, so a long run of mute signers is rarer, but not impossible. It costs one hand-off, and in the run that showed it the p99 was 3.5 s. No test can show that every time. The scene allows
one hand-off and a p99 of 6 s, so that it does not fail by chance.

We first tried to keep the ceiling while relays are honest. When a quorum's reports stalled on deep chunks, the producer sent those again down shallow trees, and for a minute kept to them and to this limit.
That had to pass ten seeds. It had a hand-off on the first, and passed the next three, where we stopped. The block in which the deep tree fails is already too large, and its turn may not survive.

**Test.** The scene `mute-flood` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, `TestAfterThreeAsksNearbyRepairsAreSoughtWhereverTheWeightIs` and `TestNoReportsLetAFloodOutrunRelaysThatLie`.

**Cost.** With five gateways at the default rate, the ceiling falls from 103,000 a second to 25,000; only a higher promised rate brings it back. An outage's backlog clears more slowly for the same reason: an earlier
trial of this limit took 16 s over that of a minute at peak, where it had been 8 s, against a target of 15 s.
