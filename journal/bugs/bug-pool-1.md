# A flood and mute relays together stopped blocks, and got honest producers blamed

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Signers with 30% of the weight passed on no chunks, while a flood offered 50,000 a second. Blocks stopped for 7 s, three honest producers lost their turns, and the p99 was 9.2 s.

**Cause.** Spare transfers filled blocks as fast as a quorum had lately checked. So a flood took the stream into the deep tree, which names each signer once and loses many chunks to mute relays.

**Fix.** Spare transfers fill a block at 19,000 a second, or up to the sum of the promises if that is more. The deep tree begins at 6 MB a second, above the default promises of five gateways.
At first every block could hold 4,096 of them, which with blocks of 100 ms was enough for the deep tree. The rate now holds at any interval.

That alone still cost one hand-off in one run of 15. Liars had used up the producer's repairs, and a signer drew mute signers by lot until its block was a second late. Asking
anywhere from the fourth ask on made that rarer, but left it to chance, and broke the budget of bytes about once in 1,000 runs; it is undone. **For a while we relaxed the scene to allow one hand-off and a p99 of 6 s, which was no fix.** It allows none and 4 s again.
A search that has failed for 160 ms now also asks the heaviest signers, with over 30% of the weight between them, for the chunk that holds its stream up. One of them is honest, whatever the lots.
Among 200 signers their answers at first broke `TestEveryoneGetsEveryChunkInOrderWithinTheBudgetOfBytes`, 10 runs in 120. So they are asked only if their copies add at most a quarter to the stream; a smaller block still rests on lots, and on being fetched whole.

A hand-off in such a flood still stopped blocks for 10 s, and cost two more. A turn's first block is sent at once, and that burst took it into the deep tree. Now only promises of over 27,000 a second
allow that tree, or a stream of over 16 MiB, which is all that relays pass on in the shallow one. With two gateways, that was enough.
It then cost only its own hand-off, and a gap of 3.8 s and 3.9 s in two runs.
`TestNoBurstTakesAStreamIntoTheDeepTreeUnlessThePromisesNeedIt` shows the rule; the scene with a hand-off takes minutes, and is not among the tests.

With five gateways the same hand-off still cost further turns, even with honest relays. That had [another cause](bug-pool-hand-off-in-a-flood.md), and is fixed.

We first tried to keep the ceiling while relays are honest. When a quorum's reports stalled on deep chunks, the producer sent those again down shallow trees, and for a minute kept to them and to this limit.
That had to pass ten seeds. It had a hand-off on the first, and passed the next three, where we stopped. The block in which the deep tree fails is already too large, and its turn may not survive.

**Test.** The scene `mute-flood` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, `TestALostChunkComesInTimeHoweverTheLotsFall`,
`TestManyLightSignersAreNotDrawnBeforeTheWeight` and `TestNoReportsLetAFloodOutrunRelaysThatLie`.

**Cost.** With five gateways at the default rate, the ceiling falls from 103,000 a second to 25,000; only a higher promised rate brings it back. An outage's backlog clears more slowly for the same reason: an earlier
trial of this limit took 16 s over that of a minute at peak, where it had been 8 s, against a target of 15 s. A chunk that is hard to find may come in several copies: four among the scene's 24 signers.
Under smaller promises, a backlog between 4 and 16 MiB now costs the producer's uplink 15 copies, where it cost 3. We did not measure that with 200 signers.

## Large promises

This section and the next describe what stayed open until [stripes](../stripes.md) replaced the trees.

Promises that add up to over 27,000 a second still allow the deep tree, so the bug is open for them. `TestABlockOfLargePromisesSpreadsThoughRelaysAreMute`
spreads one block of 50,000 a second past mute relays, and is expected to fail: a quorum usually lacks the block 5 s after its seal. With honest relays the same test passes.
`TestALargeBacklogSpreadsThoughRelaysAreMute` shows the same of a block of over 16 MiB under the default promises. That takes long memos after a long stall, or blocks slower than 2 s.

We tried three sturdier deep trees on that block, with gigabit links. The table has the worst time from the seal to a quorum, of four runs with 24 signers and one with 200, whichever 30% was mute. In time is 750 ms.

| The deep tree | 24 signers | 200 signers | Most copies that a signer sent |
|---|---|---|---|
| As it is | over 5 s | over 5 s | 4 |
| Roots and relays drawn by weight | over 5 s | over 5 s | 17 |
| That, with three relays in each region and everyone named twice | 948 ms | over 5 s | 18 |
| That, with five roots from any region | 763 ms | 1,535 ms | 19 |

None is kept. Liars are bounded by weight, so only heavy relays can be counted on. But the heaviest then have up to 19 copies to send, which at this rate is nearly twice what a gigabit link carries, and they do so when nobody lies too.
To spare links such a load is the deep tree's whole purpose.

## Short streams

Asking over 30% of the weight is certain, but brings a copy from each of those signers, and the budget of bytes allows that only in a stream of four chunks for each copy. Among 40 signers of equal weight
that is about 50 chunks, and among 200 about 250. In a shorter stream a search rests on lots, as it did at 59b8f94. With every neighbour mute, 51 of 150 searches took over 420 ms; with no chunk held yet, the worst took 740 ms.
Asking them all regardless had no late search, but broke the budget. `TestALostChunkOfAShortStreamComesInTimeHoweverTheLotsFall` is expected to fail.

It was eight chunks at first, which left out a peak block among 200 signers of uneven weight. With the lightest 30% mute, that block took up to 942 ms to reach a quorum in 140 runs, so `TestAPeakBlockSpreadsWhicheverThirtyPercentIsMute`,
which allows a second, could have failed by chance. With four the worst of 100 runs was 429 ms, and the median fell from 333 to 217 ms. `TestALostChunkComesInTimeOnceAStreamHasFourForEachCopy` shows the rule.
For a while the test of the peak block fixed its lots, which it does not need. It draws them afresh again: in 1,500 runs with 30% mute, the worst took 485 ms, and no signer sent over 26 copies of the 40 allowed.

To ask first who has the chunk is no cure: it takes a second round trip, and liars can all say that they have it. We tried asking the signer that had ended the last long search, in place of one lot. That test then passed 30 runs of 30,
because its mute signers never change. But in 240 short blocks among 60 equal signers, with 30% mute, the last honest signer had a block at most 465 ms after its seal, against 501 ms without the rule, and the medians were the same.
A liar could also become that signer by answering once. So the rule is not kept. Only erasure-coded pieces could be both certain and cheap, and that is a new protocol.
