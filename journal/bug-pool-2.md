# On slow links, blocks stayed stopped after an outage had ended

**How it showed.** After 30 s with no quorum, on links of 100 Mbit/s and with 30% of the weight mute, the first block came 30 s after the heal.

**Cause.** The window always allowed 28,672 transfers that no signer had reported on. After an outage that many are owed at once. Their copies took longer to send than a turn lasts, and each next producer sent the same.

**Fix.** Once no block has come for two wait limits, which is 7 s, and for 16 s after the next block, only reports open the window. A producer that has seen no block counts from its own start, so a restart does not bring the floor back.

**Test.** The scene `slow-links` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, where blocks now resume in 2.5 s, and `TestInAnOutageAndJustAfterItOnlyReportsOpenTheWindow`.

**Cost.** The first blocks after an outage are smaller. If signers' reports take over 0.8 s, a backlog may not shrink until the 16 s are over.
