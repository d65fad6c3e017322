# On slow links, blocks stayed stopped after an outage had ended

**Found by** a reviewer of commit 59b8f94.

**How it showed.** After 30 s with no quorum, on links of 100 Mbit/s and with 30% of the weight mute, the first block came 30 s after the heal.

**Cause.** The window always allowed 28,672 transfers that no signer had reported on. After an outage that many are owed at once. Their copies took longer to send than a turn lasts, and each next producer sent the same.

**Fix.** Once no block has come for two wait limits, which is 7 s, only reports open the window, until 16 s after the pool last held more than a block's backlog. With a plain 16 s, the floor came back in the middle
of the backlog: on links of 20 Mbit/s blocks stopped again and again for over 10 s, and the backlog took 95 s, where it now takes under 60. A producer that has seen no block counts from its own start, so a restart does not bring the floor back.

**Test.** The scene `slow-links` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, where blocks now resume in 2.5 s; the scene `thin-links`; and `TestInAnOutageAndJustAfterItOnlyReportsOpenTheWindow`.

**Cost.** The first blocks after an outage are smaller. If a quorum's reports take over 0.8 s, the window stays at 4,096 transfers until the floor is back.

**A flaw of the first fix.** It kept the floor away from far signers too. With half the weight delayed by 1.25 s, the peak's backlog grew by 0.6 s each second after an outage of 10 s, for as long as we watched; with the floor it shrank. Now
a backlog keeps the floor away only while the round trip to a quorum is under 0.6 s. That backlog then peaked at 26 s and fell. The end of `TestInAnOutageAndJustAfterItOnlyReportsOpenTheWindow` shows the rule.
Links that are both that far and too thin for the floor get the old stalls after those 16 s; we did not play that.
