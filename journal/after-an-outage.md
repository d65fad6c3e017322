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

## A region comes back

At full size, memory then rose by 400 to 850 MiB on the median node of every role, gateways too, which a returning signer asks last. So everyone was being asked.
The suspects had been the collector's pacing and snapshots; half an hour at peak shows snapshots costing 8 MiB.

A question goes to another peer when the last is overdue, and with four open, the oldest call is cancelled. That call's failure was taken for one more reason to ask another,
which cancelled the next, and so on through all peers in an instant. Each of them sent its whole block. Forty nodes, 15 blocks and 200 copies of 1.6 MB are 1.2 GB from each
of the others. It needs answers that take over about two seconds, as they can over new connections from far away.

`TestSlowAnswersDoNotHaveEveryPeerSendTheSameBlock` counted 200 calls for one block before 2e31bf1, and at most 8 after. The lab's network has neither slow start nor limits
on bandwidth, and does not show it: with 50 signers and 1% loss the old program served 492 MiB and the new 380. With 20 signers the p99 after a return was 2.39 s, as in calm.
So the fix is still to be seen at full size.
