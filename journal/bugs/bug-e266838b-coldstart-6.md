# The votes dropped blocks that no bucket had, with no alarm

**coldstart-6. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** With 16 MB for `votes`, an outage of the buckets was covered for 14 s. After every node lost `data`, 500 blocks were nowhere. This is also K2.

**Cause.** The log stopped at 256 MiB or a quarter of the room, counted each file as 256 KiB, and told nobody.

**Fix.** It grows until a quarter of its disk is free, or 16 GiB. A signer raises `votes_filling` once blocks that no keeper has take half of that room. **Still open:** an outage that outlasts the room loses blocks if every node then loses `data`. To close that, payments would have to wait for a bucket. See [The last copy](../the-last-copy-of-a-block.md).

**Tests.** `TestADeadBucketLetsTheLogUseItsRoomAndIsToldOfLongBeforeABlockGoes`, `TestSignersRaiseAnAlarmBeforeTheirVotesDropABlockThatIsInNoBucket`, `TestTheVotesCoverADeadBucketForAQuarterOfAnHourOfEmptyQuickBlocks`.
