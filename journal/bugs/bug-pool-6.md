# A flood that began in a stall was all accepted, and took minutes to pay

**Found by** a reviewer of commit 59b8f94.

**How it showed.** 15,000 a second were offered as a small network stalled for 10 s. The gateway took 145,000, and needed 99 s to have them paid.

**Cause.** A gateway refused for load only after a full block, and in a stall there is none.

**Fix.** It also refuses once no block has come for two intervals. Its room grows by the promised rate through a stall, so an outage at peak is refused nothing. The same flood now has 13,000 taken, and paid in 6 s.

**Test.** The scene `flood-in-stall` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, and `TestAFloodThatBeginsInAStallIsRefusedToo`.

**Cost.** In a stall, a bulk sender that offers more than the promised rate gets `overloaded`, and must send again. Wallets are never refused for load.
