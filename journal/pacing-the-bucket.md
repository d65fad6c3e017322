# Pacing the bucket

**The problem.** In [an hour at 30,000 transfers a second](an-hour-of-a-country.md), wallets once waited 4.4 s where they usually wait 2.1. That was 6 s before a snapshot, and so spoilt that snapshot's figure.

## What the logs ruled out

One gateway of the two showed block 508 two seconds late, together with block 509. The signer, the producer and the other gateway were on time.

| Suspect | Why not |
|---|---|
| The snapshot, or the removal of an old one | Both began at block 512. |
| The disk | The machine waited for it for 10 ms in those 5 s, and its free space shows that the block had not been written. |
| An election | No node logged a hand-off, and no two blocks of the hour were over 2.15 s apart. |
| A pause of the collector, or of the machine | The gateway answered a probe meanwhile, and the transfers that it took then were in block 509, on time. |
| The host, which withheld a tenth of the processor time | It later withheld 45% for minutes, which mostly cost under 0.3 s. |

So the gateway was running and could send, but the block did not reach it. It had just begun to seal a segment. Finality's delay put that shortly before every snapshot, since both come each 64 blocks.
Sealing wrote 650 MB to the bucket, four objects at once, and read them back, over the link that carries the blocks.

## The experiment

A gateway had a network namespace of its own, behind a bridge with `tc tbf` each way. The signer, the producer, the load and a mock of S3 that keeps objects in memory were on the other side.
All shared four cores of a busy machine, so everything was a third of the size: 10,000 transfers a second and 330 Mbit/s. Packets were 60,000 bytes, as on the hour's machines.
A patch had the gateway seal one segment again and again, with rests of 5 s and no Parquet. Each run was a minute.

| | The link's queue | Runs | p99, s | Longest wait, s |
|---|---|---|---|---|
| Sealing, on a link with no cap | | 1 | 2.08 | 2.19 |
| The cap, and no sealing | 5 ms | 1 | 2.08 | 2.21 |
| **Both** | 5 ms | 3 | 3.46, 2.92, 5.44 | 5.29, 3.22, 6.09 |
| Both | 100 ms | 1 | 2.23 | 2.44 |
| Both, with packets of 1,500 bytes | 5 ms | 1 | 2.22 | 2.39 |
| **Both, paced** | 5 ms | 3 | 2.06, 2.06, 2.07 | 2.13, 2.29, 2.28 |

The two bold rows were run in turn. An unpaced run sealed four or five times, and dropped about 14,500 packets. A paced one sealed 1.3 times, and dropped about 3,300, as many as with no sealing.
So it takes the bucket and a full link together, and the harm is worst where the queue holds few packets. We infer that TCP then waits out timeouts; we captured no packets.
The hour's machines kept no counts of drops, so for that one event this is a cause that fits, and no proof.

## The options

| Option | Verdict |
|---|---|
| One object at a time, or rests between objects | Not built. One connection fills the link too, for 0.13 s an object. |
| A setting for the link's speed | Not built. No default would be right. |
| A lower priority for the bucket's packets | Not built. The queue that drops them is the provider's. |
| **Pace the bytes, at four times the chain's** | **Built.** It needs no knowledge of the link, since a keeper's must carry several copies of the chain anyway. |

Merging and scrubbing move more bytes than sealing does, so each has the same pace. It is 155 Mbit/s at 30,000 a second, and never under 4 MiB/s. Their gain was not measured alone.

**What it costs.** A segment is in the bucket after about 46 s, where it took 8, and signers keep its blocks that much longer. A keeper that is an hour behind goes seven times as fast, and fills its link as before.
Repairs, checks of others' indexes, and reads that a wallet or a signer waits for are not paced. Nor is a bucket that is a folder, even on a network mount.

## At full size

One run of 9d99f427 had 200 million accounts and 30,000 transfers a second for 500 s, all through one keeper with Parquet, behind 1 Gbit/s with a queue of 5 ms.
The keeper, the signer and the producer each had 8 cores of one quiet machine without IFMA, whose memory had been touched. They shared its disk.
Sealing was as shipped, but a patch made a snapshot due every 20 blocks, so that there were more of them.

All 15 million transfers were confirmed, the longest in 2.56 s, and the audit found nothing. The calm p99 was 2.21 s. The signer's most memory was 12.6 GiB, the gateway's 13.5, and snapshots took 8.8 GB.

| The worst 10 s | p99 over calm, s |
|---|---|
| Of the first snapshot | **0.32,** against a target of 0.3 |
| Of the next eleven, the last of them unfinished | 0.05, -0.02, 0.19, 0.14, 0, 0.18, 0.02, 0.05, 0.10, 0.10, 0 |
| Between snapshots | 0.14 |

Only the first snapshot writes the keys, so three nodes were writing 23 GB to one disk. We did not test whether that was the cause. With a disk each, the hour's first snapshot cost 0.05 s.
