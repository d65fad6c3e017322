# An honest producer's absence doubled a hostile one's slack

**This is fixed in part.** A hostile standing producer can still hold the first block up for 33 s after some partitions.

**How it showed.** After a partition healed, a hostile standing producer held the first block up for 19 s.

**Cause.** Signers counted the turns of a producer that was out of reach as failures that more time might have cured. When it came back, every standing
producer had failed three times, so the hostile one had the greatest slack.

**Fix.** Such turns no longer count. In the saved attack the first block now comes after 1.2 s.

**What is left.** If the partition leaves links open, or liars make every turn fail during it, the honest producer's turns fail while it seems within reach. Signers cannot tell
that from a slow network, so the slack doubles to 16 s. A fresh search of 5,500 plays found 32.6 s: the hostile producer has a turn of 14 s, liars cut the honest turn short with an election that
they had held back, and the hostile one has another. The code from before this fix gives the same figure for that attack.

**What was tried for the rest.** A producer got the long slack only if every other standing producer had failed since its own last failure. That attack then got 10 s, but a new search
found 46 s. Signers gave the honest producer the short slack while it still gathered locks for the long one, so its every turn ended as `late`. We dropped that rule. Capping the slack at 4 s gives about 10 s,
but a network that needs longer would then never sign.

**Test.** `TestTurnsOfAProducerThatWasOutOfReachBuyNobodyTime`. `TestAHostileProducerHoldsBlocksUpForSecondsAfterAPartition` shows what is left, and is
expected to fail. The attack is saved as `two-long-turns.json`; like every saved attack, its figure moves with any change to the simulator's dice.

**Cost.** None was seen.

**Later.** The witnesses of [rules-1](bug-rules-1.md) add messages to every start, which gives each saved attack another story. A new search of 5,500 plays found 17 s (`one-long-turn.json`), and the
test now replays that. Nothing has cured the attack that got 33 s.

The attacks that had lost most were then bred again, with 3,000 plays or more each. `two-long-turns.json` now gets 28 s. With no hostile producer at all, `slow-gathering.json` holds the first block up for 4.9 s:
an honest producer gathers locks for the long slack, while signers that were cut off give it the short one.
A search that aimed at the first block alone then found 6.3 s (`slow-gathering-2.json`). A shorter one found 5.3 s on commit 59b8f94.
`TestBlocksResumeWithinThreeSecondsOfAHealUnderHonestProducers` shows it, and is expected to fail.
