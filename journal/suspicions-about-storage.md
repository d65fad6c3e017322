# Suspicions about storage

A model that wrote none of the code listed these from reading it.

| Suspicion | What came of it |
|---|---|
| A lost `switches/HEIGHT` is never written again. | True, and fixed: the scrub writes it. `TestTheScrubWritesLostPeaksAgain`. |
| Damage to the shared file of keys at every node leaves only a replay. | [Fixed](bugs/bug-72e50e95-storage-4.md). |
| A loss that spares a bucket's newest segment goes unseen, and SQL totals can be low after a copy. | Fixed with [storage-3](bugs/bug-72e50e95-storage-3.md) and [storage-2](bugs/bug-72e50e95-storage-2.md). The files of a day with a hole still carry no sign of it. |
| Lost heads stop an archive, and a hanging file a bucket. | Fixed: [storage-14](bugs/bug-72e50e95-storage-14.md), [storage-9](bugs/bug-72e50e95-storage-9.md). |
| A gateway that was unlisted for lying is still in the default `archive.trust`. | True by reading, and not run. Its old manifests must still count. It needs the bucket's credentials, with which it could also delete the bucket. It can cost answers, but not change one. Not changed. |
| The doctor says that nothing is lost, and that blocks go on by themselves, while a rival chain has halted the signers. | True, and fixed: `TestHaltedSignersAreNotSaidToComeBackWithNothingLost`. |
| `genesis --bitcoin-url` keeps the simulator's interval of 20 s for good. | True, and fixed: it demands the interval, as the guide did. `TestAGenesisOnBitcoinDoesNotTakeTheSimulatorsInterval`. |
| The guide to the last balances would open a closed currency. | It names `closed=yes`. |
| A history that reaches lost heads ends as if it were whole. | No. A tester followed the cursor on real processes, and got `unavailable`. |
| `submit` lets a keeper go that has blocks which the others have given up. | True by reading, and not run. Their operators have declared those lost, and their repairers still fetch them from any peer that runs. Not changed. |
| A quiet spell after a burst hides a dead keeper. | By reading, only until the signers hold enough blocks for the bound that ignores their size. Not run. |

## What a liar can make a slow link carry

`TestALinkTooSlowForAnyOneSnapshotGetsThereWhateverLiarsDo` once allowed 4% more than a snapshot's bytes. With a liar it now allows a third more. We tried the old bound again.

| Code | Liar | Runs over 4% | Worst |
|---|---|---|---|
| As it is | Changes pieces | 0 of 34 | 2.6% |
| As it is | Never answers for a piece | 2 of 16 | 5.2% |
| After a move, first bring only the held pieces up to date | Never answers for a piece | 7 of 32 | 20% |

So that attempt made it worse, and was dropped. By reading, a piece that a liar sits on goes behind others at the honest peer, which can give its difference only until its next snapshot. The node cannot tell that liar from an honest peer whose piece is queued on the link. The bound stays at a third, and the known issues list it. The planted bug that had been dropped with the old bound is back.

## Other deadlines

[A bucket's](bugs/bug-72e50e95-slow-buckets.md), [a keeper's answer](bugs/bug-72e50e95-storage-15.md) and [a snapshot's heads](bugs/bug-72e50e95-chased-snapshots.md) threw progress away, and no longer do. By reading, a round of asking keeps each run or piece that has come, a repair keeps each whole block, and a gap each batch. A restart still begins an audit or a merge again.
