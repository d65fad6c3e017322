# Sparing retries, and a load that lives through an outage

**The problem.** In an outage the work of gateways and of the load quadrupled, and the load ran seconds late, which voided those runs. At full size a lost region had a p99 of 2.0 s, but a longest wait of 19.6 s.

## The causes

1. **A read that was refused for want of a quorum went round every gateway at once,** and then paused for 25 ms. With 15 gateways it asked 23 times in a stall of 10 s. It then left its wallet at whichever had answered, perhaps across the world, for ten minutes.
2. **The question whether a gateway is lost had no token,** so the gateway first asked the signers. Across the world that takes about the 250 ms after which it counted as lost. This was found by reading, and not timed.
3. **The load was harsher than the clients.** Its reads never rested within a round. Its payments moved on after each wait in a stall, and so left a copy at each gateway. It hedged only a payment's very first try: when the connections to a frozen gateway broke after 15 s, payments went to its frozen neighbour and waited there unhedged. That was the whole of a lost region's tail below.

## What was chosen

The least is one request for each read and one for each wait of a payment, if gateways held every read until the quorum returned. That was not built: 100,000 held reads take 160 MB of the 256 MiB that payments' waits need, and would all be answered in the second in which those are.

- **A read rests once two gateways have found the chain at a halt,** for 1 to 2 s and then 2 to 3 s. It asks at most 8 times in that stall. One that a payment waits for rests for 0.25 to 2 s. A gateway that is cut off, or that held the read for a second, does not count. **The cost:** a balance may come 3 s after the outage has ended, and not 2 s. With rests of up to 4 s, an older test of that failed by chance.
- **A read that has rested is not hedged,** and leaves its wallet where it was.
- **A late payment asks after a stall again when it has lasted as long again,** so twice in its first wait. The cost: if its own gateway is frozen too, it may leave up to 4 s after the stall has ended.
- **The question whether a gateway is lost carries the least token.** The question to the second gateway still has none. With one it would be 200 ms quicker, but could not show a stall in its first 2.5 s, and no payment may be hedged in a stall.
- **The load sits out a stall, and hedges, by the clients' own code.** Those rules moved to `client/choice`.

## Measured

One load on six cores of a quiet machine of 32 made 4,000 payments and 16,000 proven reads a second, over 3,000 connections. It listed five gateways three times each, as five regions, and all its wallets were in one. Four signers made 100 ms blocks. These are audited runs, in turn. The load runs the clients' rules, so the gains of the two were not timed apart.

| Before; after | Payments' p99, s | Longest, s | Reads' p99, s | The load's lateness, p99, s | Its cores | Refusals of reads |
|---|---|---|---|---|---|---|
| Its region is frozen for 19 s | 9.2, 9.4, 9.5 | 12.0, 12.0, 11.7 | 5.3 to 5.4 | 0.20, 0.10, 0.20 | 2.9 to 4.5 | |
| | **1.37, 1.35, 1.31** | 2.2, 2.4, 2.3 | 1.0 to 1.1 | 0.04, **0.17**, 0.05 | 2.4 to 3.6 | |
| No quorum for 40 s | 41.0 to 41.8 | 42.6, 42.5, 43.2 | | 26.7, 24.1, 26.8 | All 6, and 8 to 9.7 GB | 2.8 to 3.0 million |
| | 41.0 to 41.2 | 44.8, 43.8, 45.9 | | **1.0, 1.1, 1.1** | 3.6 to 5.5, and 5 to 6 GB | 1.3 million |

All but two of these runs are void, by the load's own rule. The lost region's gain is nearly all the load's: the clients already hedged such a payment. In the outage the old load had not sent most of its payments when it ended, so its longest waits are too short.

## What still made the load late

A third of that load on two cores, through 14 s with no quorum, is harder, since it never reaches the bound on open reads. These are single runs on a busy machine, each with the changes above it.

| | Lateness, p99, s |
|---|---|
| As above | 5.7, 4.8 |
| A hedge or a read's further try is put off if its own timer was 20 ms late; the signer does not yield while it is behind | 4.5 |
| **It is put off while the plan is 20 ms late; and a read that has rested is not hedged** | **0.5** |
| The collector is started early, with a far goal ([the patch](sparing-retries.patch)) | 2.3, in a run that fell behind before its fault |

The two changes that were kept were then timed together at the whole load, on six cores of the quiet machine, in audited runs in turn.

| Before; after | The load's lateness, p99, s | Longest wait, s | Tries put off |
|---|---|---|---|
| No quorum for 10 s | 5.9, 1.4, 1.6 | 17.0, 13.8, 13.1 | |
| | **0.18, 0.06, 0.18** | 12.1, 11.2, 11.7 | 24,000 to 38,000 |
| For 40 s | 6.3, 2.2, 1.7 | 46.1, 41.4, 45.4 | |
| | **0.34, 0.44, 0.30** | 46.3, 44.8, 46.1 | 82,000 to 125,000 |

So five of those six are still void. At its bound of 100,000 open reads, the load shed 22,000 reads in the short outage, and 500,000 in the long one.

A goroutine that a timer starts goes to the front of Go's queues, so its own lateness showed nothing. `put_off` counts what the load puts off. Real wallets would have asked, so a run with many has spared its gateways some work.

**What is left is the collector.** Each new goroutine must help it with 64 KB of marking, however far off its goal is, so the patch cut no help. With tens of thousands of timers, a collection stops the plan for 0.3 to 0.5 s. The cure would be a wheel of timers and a few workers, in place of a goroutine for each try.
