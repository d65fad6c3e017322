# Cut off, and after an outage

**The problem.** At full size a wallet whose gateway was cut off waited 7.6 s, and after an outage of 30 s the longest wait was 44 s, with
hundreds of thousands of refusals.

`bench/tail` plays these on one machine of 32 cores: 20 signers in five regions, five gateways, 5,000 single waiting requests and 15,000 reads a second.
Old and new ran in turn. The load and the gateways fill that machine during an outage, and other tenants slowed the runs marked *. Only the 30 s
partition was run three times. [All runs](../bench/results/tail.jsonl).

| | Target | c750059 | 55a64d8 |
|---|---|---|---|
| Two gateways of five cut off: p99 | 4.5 s | 10.4 s | 2.8 s |
| No quorum for 12 s: longest wait | 18 s | 15.9 s | 14.1 s |
| A 30 s partition: longest wait | 36 s | 46.9, 42.8, 82.8* s | 34.5, 35.4, 35.1* s |
| Its `overloaded` | 0 | 0, 0, 543,682* | 0, 0, 0* |
| Reads in the 24 s after it: p99 | 500 ms | 92, 92, 12,517* ms | 77, 45, 57* ms |
| A 60 s partition: longest wait | 66 s | 94.6* s | 66.3* s |
| Its `overloaded` | 0 | 2,582,259* | 695* |
| Reads after it: p99 | 500 ms | 5,304* ms | 753* ms |

The minute is a miss, with a load that sends every transfer again every 5 s: 60,000 requests a second by the end. With the shipped clients' retries,
on the earlier b9dce1e, the longest wait was 65.8 s, with no refusal and reads at 281 ms. In both, transfers sent just after the minute waited up to 28 s.

## Cut off, or stalled?

"No block for a while" would send wallets round the gateways whenever the chain stalls, just when there are most of them. But a gateway can tell.
If signers with over 30% of the weight answer it, no block can be signed without them, so no other gateway is better off. It asks only when something is
late, since asking 200 signers all the time costs more than following the chain. From the cut to the end of a wait took 0.9 s in the drill.

The first draft also called a gateway cut off when only it could not hear the producer. A producer could then have withheld heartbeats from all gateways and had
them turn every wallet away, with no backlog to blame it for. Now its transfers must be waiting too.

In a partition of four equal parts every gateway is cut off. So a gateway holds a wallet that comes back, for up to 4 s, whatever its client does.
The shipped clients lengthen their waits, which halved the retries of the minute, from 3.1 to 1.7 million.

## What made a backlog slow

1. **The order.** Senders took turns, and a new turn began in the order of a Go map. A busy sender's second transfer waited for the whole backlog. Every other
   turn now goes by age (1c65dc7), so the longest wait depends on the first block and not on the last.
2. **The builder starved at the pool's lock.** It came back for each chunk of 300 and found up to 16 workers ahead of it, sifting repeats. Every block's size being a
   multiple of 303 gave it away; the first guess had been the window. `BenchmarkTakeFromABacklog` went from 33,000–35,000 transfers a second to 138,000–147,000 when the
   workers queued apart (55a64d8). On a full machine blocks still held only 60,000, so it now takes 16 chunks at a time (4711e8f), which the table does not include.
3. **Turns failed in a row.** On starved cores, one producer after another was `late`, for 20 s. Each had a second to propose, spent it filling, and was sent the whole backlog again
   meanwhile. Filling now stops on time, and the repeats wait for the first block (2ce95c4).
4. **Complaints ended a turn at every block** once their 8 s of grace were over, and each new producer began with a small block. They now wait while the backlog shrinks (cd01574).
5. **The load itself.** With 150,000 wallets answered at once, its own locks made it 5 s late and its reads 11 s. With fewer locks (f64926f), five processes, and reads in a
   sixth, both programs read in under 100 ms. Some of what was blamed on gateways may have been this.

## Busy senders

With the shipped client and its proofs, the longest wait after a minute was 73.7 s at full size. We blamed a small first block, and gateways that had too many proofs to make. Both were mostly wrong.
Three rehearsals, with 20 signers and the full five gateways on machines of their own, showed it. Each row is one run.

| | Longest wait | Refused | Reads' p99 afterwards |
|---|---|---|---|
| As it was | 72.1 s | 36,000 | 1.6 to 2.5 s |
| Gateways hold back nothing but submissions; reads from their own process | 78.8 s, with that load 3.4 s late; 72 to 73 s elsewhere | over 27,000 | 0.5 to 1.4 s |
| The four changes below (49d9e4d) | 65.1 s | 720 | 0.36 to 0.43 s |

The second run printed the record of each slowest transfer. **Those that we read were in the first block or two, and belonged to senders with many payments open.**

1. **A busy sender moved every 4 s.** A call's wait grows with each miss, but any call's miss moves the sender, and a new call starts with a short wait. Each move sent its whole backlog again. Now all of a sender's calls lengthen their waits together.
2. **Its oldest payment shared a request with its newest,** and a request is answered when all of it is decided. Now only payments of about one age share a request.
3. **A block left memory before its waiters had been answered,** as soon as 200,000 newer transfers had come. Those wallets then had to ask for a proof from disk. The last five blocks now stay, within a bound.
4. **A carrier's reads gave way to its own replies at once.** That rule is for floods. Replies may now queue for 2 s first.

They were not timed apart. At full size, on 5689e6f, the longest wait was **69.5 s** and 1,814 requests were refused. By then the clients also had a limit on stuck posts, and a window. The slowest were again busy senders, now moving every 8 s.

Their calls filled the 32 requests that a queue allows stuck postings. The newest stayed unsent, which the client took for a gateway that wanted no more, so it sent the whole backlog to the next.

Now a posting that waits behind an older one of its own sender's moves nobody. In simulated time, with 20 calls a second, a sender moved at 4, 8, 16, 24, 32, 40, 48 and 56 s before, and moves at 4, 8, 16, 24, 40 and 56 s.
The window was suspected too, and plays no part, since stuck postings take none of it.

The same senders heard of their first block 6.5 s late, having moved 0.3 s before it. Gateways on paper have no queues, and do not show that. So a sender whose move falls on the end of an outage may still be told late.

## A region comes back

At full size, memory then rose by 400 to 850 MiB on the median node of every role, gateways too, which a returning signer asks last. So everyone was being asked.
The suspects had been the collector's pacing and snapshots; half an hour at peak shows snapshots costing 8 MiB.

A question goes to another peer when the last is overdue, and with four open, the oldest call is cancelled. That call's failure was taken for one more reason to ask another,
which cancelled the next, and so on through all peers in an instant. Each of them sent its whole block. Forty nodes, 15 blocks and 200 copies of 1.6 MB are 1.2 GB from each
of the others. It needs answers that take over about two seconds, as they can over new connections from far away.

`TestSlowAnswersDoNotHaveEveryPeerSendTheSameBlock` counted 200 calls for one block before 2e31bf1, and at most 8 after. The lab's network has neither slow start nor limits
on bandwidth, and does not show it: with 50 signers and 1% loss the old program served 492 MiB and the new 380. With 20 signers the p99 after a return was 2.39 s, as in calm.
So the fix is still to be seen at full size.
