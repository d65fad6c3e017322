# An honest producer's absence doubled a hostile one's slack

**Found by** a reviewer of commit 59b8f94.

[The ring](../ring.md) has since cut this to 14 s. The rest of this page is of the rules before it.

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

The attacks that had lost most were then bred again, with 3,000 plays or more each. `two-long-turns.json` now gets 28 s.

## With honest producers: fixed

**How it showed.** With no hostile producer at all, the first block after a heal took 6.3 s (`slow-gathering-2.json`), where the target is 3 s.

**Cause.** A producer waited for every connected signer's lock, and that wait doubled with the slack, up to 2.4 s. Liars never report, so it always waited in full. Signers that had been cut off had seen no turn fail,
gave it the short slack, and ended its turn as `late`.

**Fix.** Once a quorum has reported, the wait doubles only as often as this producer has missed a lock at this height. That attack now gets 1.7 s. A fresh search of 6,000 plays, among partitions that had stopped the chain, found 2.75 s.
Two simpler forms, with the full wait after any missed lock, gave 3.6 and 3.7 s.

**Test.** `TestBlocksResumeWithinThreeSecondsOfAHealUnderHonestProducers`, `TestAProducerWaitsLongerForLocksOnlyAsOftenAsItHasMissedOne`.

**Cost.** In a slow network, where a hostile producer hides a lock at a slow signer in every lap, an honest producer can need up to three more turns to hear of it in time. That is by reasoning.

## With blocks to fetch: open

If liars kept blocks flowing through the partition, the nodes that were cut off must first fetch those. With 30 blocks to fetch, searches found two cases. In `catching-up.json` the next block is signed after 0.8 s, but the
wallets' gateway has it only after 4.1 s. In `heal.json` the liars stop voting, so the quorum needs the signer that is fetching, and the block is signed after 3.6 s.

No rule can keep the target here. A node must catch up before it votes or answers, and a longer partition leaves it more to fetch. `TestBlocksResumeWithinThreeSecondsOfAHealThatLeftASignerBehind` is expected to fail.

## With a hostile producer: a second attempt

Signers forgot all failures when a signer or standing producer spoke after 4 s of silence, at most once for each of those at a height; and also when a block was signed within a second. A search of 2,000 plays then found 10 s, and not 26 s.

But liars can fall silent and come back too. Among 30 signers, 9 did so in turn, in a network that needs the long slack. The first of the two rules alone cost it most of its blocks:

| Longest trip | Blocks in ten minutes | With the rule |
|---|---|---|
| 1 s | 107 | 108 |
| 2 s | 55 | 13 |
| 3 s | 24 | 5 |
| 4 s | 10 | 3 |

More liars would cost more. That trades one delay after a partition for a lasting one, so the rule was kept out. Any sign of a heal has this flaw: the signers that come back can have as little weight as the liars.

On the rules as they are, fresh searches of 5,500 plays found a wait of 26 s, and 19.6 s for the first block. Nothing has cured the attack that once got 33 s, so that stays the figure to plan for.
