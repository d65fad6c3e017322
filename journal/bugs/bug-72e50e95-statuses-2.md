# Slow clocks stopped the chain while a quarter was connected and mute

- **Found by** a model that tested the gateways' statuses and the clocks, and wrote none of them.
- **How it showed:** With three of eight signers slow, and two connected with empty disks, no block came in 90 s.
- **Cause:** A node dropped `Clock` messages while it needed a snapshot. And a producer took any silent signer for one that could convince the slow ones of a true date.
- **Fix:** Such a node now tells its clock, so dates stay right. After a lap with no block, a producer counts the silent only for a date that a quorum has reached, and goes on so while a quorum has reported. We did not make that the rule at all times, since each new producer would then give one old date beside slow signers.
- **Test:** `TestASignerThatWaitsForASnapshotTellsItsClock`, `TestMuteSignersDoNotLetSlowClocksStopTheChain` and `TestAfterAFailedLapOnlyOverThirtyPercentHoldADateBack`. The script got 120 blocks of 120.
- **Cost:** Beside signers that are wholly mute, dates are old, as in [chain-4](bug-72e50e95-chain-4.md). With over 30% slow, the first block after an outage may have an old date.
