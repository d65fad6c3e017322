# A new standing producer got no hand-off until the next base block

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The operators replaced the standing producer, and the old one stopped. The new one was running and connected, but had not bid. No block came until the next
base block.

**Cause.** After a switch, signers took the recorded tenure up again with its old ranking, and that base block never opens a second election.

**Fix.** If a switch names a standing producer that the ranking lacks, signers rank the standing producers afresh behind the winner (`Ranking.AfterSwitch`). That needs
only the chain, so all agree. If the recorded turn would then be another producer's, they ask for the next attempt, because a stream of chunks is named by its turn and height alone.
The nodes' check of mandates, the audit and the simulator's oracle know the rule. The audit also accepts an unchanged ranking, which is what chains of earlier builds hold.

**Test.** `TestANewStandingProducerTakesOverWithoutABaseBlock`, on whole nodes and in the simulator; `TestANewStandingProducerJoinsTheRankingWithItsSwitch`;
`TestTheRankingAfterASwitchIsTheOneThatSignersAskFor`.

**Cost.** The protocol changes. If neither the old build nor the new has 70% of the weight, no turn opens after such a switch until the next base block. So upgrade the signers
before changing a standing producer. A producer that holds a hand-off may lose it to the switch.

**Later.** `TestEveryPromiseHoldsWhileTheStandingProducersChange` plays seeded runs, with liars and faults, in which every switch names other standing producers that have never bid. At the end the former ones stop.
3,000 seeds broke no promise (`-heirs 3000`).
