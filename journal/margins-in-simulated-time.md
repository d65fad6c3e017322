# Two drills in simulated time had no margin

One test that fails by chance refuses a whole change, and the work on speed had touched turns, catching up and hedges. So we looped the drills that it bears on most, and compared each figure with its limit. No limit, seed or load was changed.

## What the loops showed, at 52f09d8b

| Drill | Runs | Failed | Median, ms | Worst, ms | Limit, ms |
|---|---|---|---|---|---|
| Half-working gateways, p99, after [its fix](bugs/few-payments-waited-at-a-slow-gateway.md) | 24 | 0 | 1,047 | 1,143 | 1,500 |
| A producer or signer that is stopped, gap | 12 | 0 | 211 | 213 | 300 |
| Stops amid elections, p99 | 12 | 0 | 396 | 446 | 1,000 |
| Honest winners lead | 12 | 0 | 4,060 | 4,060 | 8,000 |
| A far quorum, p99 | 12 | 0 | 1,639 | 1,671 | 3,000 |
| **A crawling quorum, p99** | 26 | 0 | about 3,300 | **4,127** | 4,200 |
| **A thaw among busy signers** | 18 | **1** | 3,321 | **7,301** | 6,000 |

The other drills were not looped.

## A thaw queued its calls at one peer

A replay asks for 32 blocks at once, and each question drew its peer alone, favouring the nearest. But a link carries eight calls at once. A trace showed answers in waves, after 200, 450 and 750 ms. A call that waits over 500 ms has its peer passed over for 10 s, which leaves fewer for the rest. One peer gives about 30 blocks a second at that distance, while the chain makes up to 20. The run that failed was not traced, but one of 5.4 s had that rate.

The draw now avoids peers whose links are full. That holds only for blocks of one run under a window of heights, since more large answers at once would crowd a thin link. Our first guess was a larger window, which would only have lengthened the queue.

Then 106 runs of 106 passed, with a median of 2.6 s. The three worst took 3.7, 4.6 and 5.4 s, and were not traced. No signer in the five traces stayed with its replay, so that rule was not the cause there. The test is `TestAReplayOfQuickBlocksDoesNotQueueItsCallsAtTheNearestPeer`.

## Crawling disks

With syncs of 300 ms, some saves of a lock took 600 to 900 ms. They were waiting for the copy of the block beside the votes.

- **Dropping an old file held that log's lock while the folder was synced.** It no longer does, and deletions are still synced one at a time. With that alone, 24 runs had a median of 3,247 ms, and the worst with no hand-off was 3,599. The test is `TestAWriteWaitsForNoSyncOfOldFilesThatAreBeingDropped`.
- **One of those 24 runs lost the turn,** 270 ms after the disks had recovered. A signer allowed for the quicker of its last two saves, so the first quick one ended its patience while the backlog was still there. With a window it now keeps the allowance for two slacks. The cost is that a hand-off in those 2 s is as slow as it was while the disks crawled. The test is `TestASignerWhoseDiskHasJustRecoveredBlamesNoProducerForItsBacklog`.
- **Left:** a write that spans two files syncs them one after the other, which is about once in 16 blocks. To sync both at once would let a power loss keep the later file alone, and recovery would have to allow for that.

With both mended, none of 85 runs lost the turn, but **one missed the limit, with a p99 of 4,255 ms.** The next were 4,047 and 3,855, and the median was 3.3 s. So this drill still fails about one run in a hundred. Neither cause came with the work on speed. At a6a32654, eight runs had a median of 3,295 ms and a worst of 3,503.

## Crawling disks, again

A trace of each save showed two more places where a sync was lost. The p99s are of the same drill, with its limit of 4,200 ms.

| Change | Runs | Median, ms | Worst, ms |
|---|---|---|---|
| None | 9 | 3,231 | 3,535 |
| A write that spans two files of `votes/recent` syncs both at once | 16 | 3,071 | 3,583 |
| A block is fetched before the votes are saved | 9 | 3,263 | 3,791 |
| Both, and a block is committed before they are saved too | 80 | 2,943 | 3,599 |

- **Our first guess was that the two files were the whole cause.** They cost one lock 590 ms, but neither change was enough alone.
- **A power loss may now keep the later file alone.** No lock was saved on such a write, and the first write after a start gives the newest blocks again. But the log's top could then lie above a hole, so a lock now counts only on what its own process has saved. The chain's logs still sync in order, since a hole there looks like damage.
- **Work on a block casts no vote,** so it need not wait for the journal. It still waits in a new turn, which the other parts must be shown first.
- **Left:** the first two slow saves share no sync, since one slow save may be a stall that has ended.

Eighty runs cannot rule out a miss of one in 85, but the worst of them is 600 ms under the limit, where three of the earlier 85 were over 3,850. The tests are `TestALockWhoseBranchSpansTwoFilesWaitsForOneSync` and `TestWorkOnABlockDoesNotWaitForASaveOfVotes`.
