# An hour of a country

**The question.** With 200 million accounts and 30,000 transfers a second, does memory stay flat for an hour, do signers come back in time, and does one get there on 100 Mbit/s?
[A run on 32 cores](snapshots-of-a-country.md#measured) could not tell: five nodes' snapshots, two buckets and the load's history take over 120 GB of disk, and it had 45.
The least that answers it is two signers, a producer, two keepers and the load, on 8 cores each, and two buckets on 2.
A cut of all power would spoil the hour, so a second network of six such machines plays that, after timing the founding.

## What had grown

[An hour with few accounts](snapshots-of-a-country.md#an-hour-with-few-accounts) had gained 0.2 GiB. Profiles said where that was allocated, but not who held it. We suspected the relay, and then pooled buffers.
A heap dump, searched from its roots, showed the holder: the cache of blocks that peers had asked for. It was bounded, but kept its eight blocks for good. It now empties after ten idle seconds.
A gateway's cache of index directories likewise kept those of runs that a merge had replaced, and now drops them. Neither gain was measured alone.

## The method

Nodes had 32 GiB and 1 Gbit/s, on virtual machines with IFMA whose host may cache their disks. The signers' weights were 3 and 1, and the light one was the victim. Windows were 1 GiB. The buckets were SeaweedFS, and one had Parquet.
Ten million accounts paid and were paid. Earlier runs had put all traffic on 46 of the 3,052 pieces, so `--scatter` now deals those accounts over all of them. The load was 95% batches, with 500 reads a second.
The scenes were those of `bench/recovery`, played through `bench/machine`. The hour ran 2ce11e47 with the three changes above, and the second network ed176a66 with the full signer's fix. Its base role kept its power.

## Results

[The performance page](later-measurements.md#two-hundred-million-accounts) has the table, and [the record](../bench/results/country-hour.json) each run. All 109.8 million transfers of the hour were confirmed, with a p99 of 2.14 s.

| Mean memory in each ten minutes, MiB | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| The heavy signer | 12,727 | 12,759 | 12,813 | 12,793 | 12,760 | 12,768 |
| The producer | 12,730 | 12,758 | 12,797 | 12,784 | 12,778 | 12,793 |
| The gateway with Parquet | 12,896 | 12,951 | 12,956 | 12,984 | 12,966 | 13,014 |
| The other | 12,848 | 12,886 | 12,932 | 12,955 | 12,914 | 12,946 |

After its first ten minutes a gateway gained 60 MiB. Its cached directories grew by 26 MB, which the collector doubles. Their caches end at 135 MB.

**Waits.** In 29 snapshots of 30, the worst 10 s were within 0.18 s of calm. The other's window also took in three bad seconds, with waits of 4.4 s, that had ended 6 s before the snapshot began.
One gateway was then a block late. It was sealing a segment, which [could fill its link](pacing-the-bucket.md), and is now paced. No other 10 s of the hour were over 2.8 s.

**A gateway with no history** lost its disk in the second network, and stayed away for 150 s. It then proved final both a payment of that time and one of block 3, and gave the account's whole statement, each in about 0.1 s.

**The audit** ran out of 32 GiB at its first try, since the collector let its 200 million accounts double. It now collects at a fifth, and took 24 GiB and six minutes for the second network's 39 million transfers. It found nothing.
The hour's audit replayed all 110 million transfers, which filled its 32 GiB. It then crawled, and we stopped it after 46% of the history, with nothing found. So it never checked the supply or the base chain. It now [keeps the past on disk](audit.md#an-hour-in-bounded-memory).

**Growth,** by `BenchmarkScale` on three of those machines, after a run that had touched their memory:

| Million accounts | 50 | 100 | 200 | 400 |
|---|---|---|---|---|
| Memory, GiB | 3.0 | 6.0 | 12.0 | 23.9 |
| Deriving, hashing and indexing, s | 1.4 to 1.7 | 2.8 to 3.2 | 5.5 to 5.7 | 13.7 to 14.8 |
| Packing a snapshot, s | 0.5 to 0.8 | 0.9 to 1.4 | 1.7 to 2.3 | 4.0 to 6.2 |

So an account takes a sixth longer at 400 million than at 50. [A billion](snapshots-of-a-country.md#measured) took no longer for each than 400 million.

That sixth depends on the machine. On 8 cores of a quiet one that keeps its memory, three runs took 1.41 to 1.47 s for 50 million, and 11.34 to 11.41 s for 400 million: 28 or 29 ns an account at both sizes.
Packing took 0.70 to 0.73 s, and 5.3 to 5.5 s. On a busy machine an account took a third longer at 400 million. Hashing cost the same there, and the rise was in first writes to new pages and in the index.

## The slow link missed, in two ways

**The fetch was deaf.** Peers' offers queue behind 40 MB of pieces, and a survey gave them 3 s. So the node heard of a newer snapshot only when its own was gone, and with it the difference. It then fetched 0.9 GB of balances again.
The simulated link had let offers pass the pieces. A survey during a fetch now has 20 s. The snapshot came in 733 s against 757, and left the node 66 blocks behind against 113.

**The signer came within a few blocks of the tip, and stayed there.** Stripes take 6.6 MB a second of the 12.5. One block that is fetched crowds out the end of the next block's stream, which peers withdraw once that block is signed. So the next must be fetched too.
We paused the signer for 3 s, and watched its tip for 30 to 40 s. Each row adds to the one above.

| Change | What happened |
|---|---|
| None | It did not return in 40 s. After its fetch it had trailed for over three minutes. |
| Touching the tip does not end a spell of lagging, so the node gives up its stripes again | No return in three tries. Stripes resume in the middle of a block, which must be fetched. But the trace showed that block coming two or three times. |
| The rules and a replay share one download, where each had fetched its own | It returned in 21 and 32 s, and once fell back. |
| After three replays in a row, a fetch has no credit for second copies | It returned in 23 s and at once, and then fell back by itself. Even one copy is too much. |
| **A fetch begins with what the stream gave, and asks only for the runs after that** | From an empty disk it was at the tip in 863 s. It stayed there for the four minutes that the load went on. It was not paused. |

The streamed runs have no paths, so they are checked with the rest, against the whole root. If a producer streamed something else, they are fetched after all, which costs one more round trip.
We did not try the last change without the others.

**With many signers** stripes take 8.4 MB a second, and the margin is smaller. We played that once in proportion on a busy machine, unaudited: ten equal signers, a million accounts, 6,000 a second and 20 Mbit/s.
The signer had its snapshot after 54 s, but was at the tip only after 359 s. The run was stopped before it showed whether the signer stays there.

**Not shown.** A crash during a network's very first snapshot replays more than these did.
