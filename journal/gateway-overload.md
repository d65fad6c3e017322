# A gateway with three times too much to do

*Its door and lanes have since been replaced by [fair queues](sharing-a-gateway.md). Their code is in c750059.*

**The problem.** On quiet machines, a 4-core gateway that was sent 25,000 single transfers and 40,000 reads a second stopped
following the chain for minutes, and had not recovered after eight. There were two causes.

- Go's scheduler has no priorities. Every request became a goroutine that was ready to run, and each step of the node waited
  behind them all. The bound on requests was checked inside those goroutines, too late.
- In net/http's HTTP/2 server a refusal costs [most of what an answer does](gateway-waits.md). At three times capacity, refusing
  everything would still take more than the machine.

**The door** (`internal/gateway/door`). Work waits in a queue where it is not ready to run, and is let in while fewer than 32
goroutines a core are. That is a count, not a rate or a delay, so nothing is tuned to a machine. Checks, submissions, reads, new
connections and the reading of sockets have a lane each, and equal shares. A request that has waited 500 ms is refused. A
connection pays for what it reads, which covers pings and reset streams with no rule of their own.

**Our own HTTP/2 streams** (`internal/gateway/h2`), on x/net's frames and header compression. A stream has no goroutine until it is
let in, and replies share writes. Only pausing the sockets under net/http's server was the other option. I did not build it: clients
would get timeouts and not `overloaded`, and what was read late would be answered to nobody. The price is some 900 lines of protocol
to own. h2spec 2.2.1 passes 141 of its 145 cases and skips one. In the other three the client breaks the protocol: we ignore
data for a closed stream, and answer a bad preface in HTTP/1.1. The numbers below predate [a review's fixes](bugs.md).

## Numbers

Single runs, on a 32-core machine that others kept at a load average of 25 to 600. The gateway was pinned, but its cores were not its own.
**None of this has been repeated on a quiet machine.** Rows marked † lack one or both of the last two changes below, and so do the
figures for backlogs at the end.

`quillway load --singles 1`, with the gateway on two cores:

| Transfers and reads a second | | Processor it got | Confirmed | Longest gap the load saw | Peak memory |
|---|---|---|---|---|---|
| 8,000 and 16,000, for 15 s | before | 1.8 cores | 1,249 of 120,251 | 47 s | 3.1 GB |
| | after † | 1.7 | all 120,000, within 5 s of the end | 3.2 s | 683 MB |
| | after | 0.9 | 47,217 | 19 s | 779 MB |
| | after | 0.5 | 9,477 | 9.7 s | 396 MB |
| 1,500 and 6,000, for 10 s | before | 10.1 s in all | all, p99 2.35 s | 2.2 s | 210 MB |
| | after † | 6.4 s in all | all, p99 2.18 s | 2.1 s | 206 MB |

A separate probe asked for `/v1/status` every 2 s. Before, it got no answer in 2 s throughout the overload. After, it always did, at the
height of an idle gateway; so the long gaps in the starved runs were not the node's. The load was itself 2 to 11 s late in them.

One core, 300 honest transfers a second, and for 10 s a flood of reads that asks again as soon as it is answered:

| Flood | Reads answered a second, before / after | Honest p99 | Longest gap | Peak memory, MB |
|---|---|---|---|---|
| HTTP/2, 1,920 at once † | 12,975 / 30,255 | 2.4 / 2.1 s | 2.5 / 2.2 s | 179 / 171 |
| HTTP/2, 48,000 at once | 6,964 / 15,040, and 58,670 refused | 11.8 / 2.0 s | 8.6 / 2.0 s | 694 / 168 |
| 100 connections resetting streams † | | 15.0 / 2.6 s | 15.0 / 2.1 s | 502 / 206 |
| HTTP/1.1, 15,000 connections † | 10,307 / 9,248, and 1,802 refused | 7.2 / 3.5 s | 4.8 / 3.3 s | 385 / 590 |

For HTTP/1.1 under capacity, the door was about 5% of a profile.

## What went wrong on the way

- **Reading was priced too high.** At one request's worth for each KiB, it got 18% of a core that was sent 42,000 requests a second. The
  sockets fell behind, everything read was stale, and confirmations stopped altogether while the node kept up. At 32 KiB, 2.2 million
  tries got `overloaded` and 0.4 million timed out, where it had been 0.7 and 1.3 million.
- **Favouring some senders did nothing.** Refusing at random strands a sender's later nonces, so I hashed senders into 32 groups and
  served whole groups first. With 6,000 transfers and 6,000 reads a second on one core it confirmed 2,428 a second, against 2,462. Removed.
- **A quick refusal invites the next request.** With a lane full, the flood of 48,000 got 210,658 refusals a second and 7,074 answers.
  Making its connections wait a turn after each gave 55,310 and 3,303. Refusing in batches, every 50 ms, gave 207,111 and 6,996.
  Only both together helped: 58,670 and 15,040.

## Places

The scheduler's count was not enough. With the flood test on half a core, goroutine dumps showed up to 42 admitted handlers parked at
their first allocation, behind a collection that was starting, and counters showed 131 of the door's first 142 rounds letting a ticket
in with no room. So a request now holds one of its lane's places until it ends or begins to wait, and only a worker that has been
through the scheduler's queue may force a ticket in.

| Places a core | Most handlers inside; the test allows 250 | On a quarter of a core |
|---|---|---|
| No such bound | 266 and 399 in 2 of 28 runs on half a core | |
| 32, as many as may be ready to run | 64 in 28 runs on half a core | 51 of 56 runs timed out |
| 16 | 35 in 112 runs on a quarter of a core, half of them HTTP/1.1 | all passed |

The timeouts were an honest client behind the flood's thousand connections, each accepted at the price of four slow reads. With fewer
places than room, one lane cannot fill the queues, and the others need not share with it.

## What is left

The node keeps up and memory stays bounded however much is sent, but **goodput does not stay at capacity.** Wallets that retry each second
multiply the load, and a refusal still costs several microseconds. The flood of 48,000 left a third to a half of the reads that a smaller one
got. With 6,000 transfers and 6,000 reads a second for 12 s on one core, confirmations ran at about 1,300 a second until the retries
thinned, and the backlog took 18 s more to clear. With 12,000 and 30,000 it had not cleared after 30 s.

[Cheaper reads and waits](gateway-waits.md#it-was-the-collector) did not cure it. In the three alternate rounds described there, 25,000 single
transfers and 40,000 reads a second for 8 s on 4 cores were all confirmed in the end:

| | 8dbbdf3 | 5c64ebd |
|---|---|---|
| Confirmed a second | 8,139, 7,860, 7,496 | 8,674, 6,027, 13,300 |
| p99, s | 27, 32, 26 | 25, 34, 15 |
| Longest gap between blocks shown, s | 7.8, 5.7, 3.6 | 3.1, 8.4, 2.3 |
| Reads that failed, of 320,000 | 164,641, 247,636, 199,805 | 65,877, 17,935, 0 |

Two ways of reading less were tried, once each, with 7,000 transfers and 10,000 reads a second for 16 s on one core of a busy machine.
Neither was kept: each trades one kind of client for another. The second row's run also had the signature checkers yield before they gather a
batch; that alone left 46,300 unconfirmed, and the checks still went one at a time.

| | Unconfirmed when the load gave up, of the last 70,000 | A separate probe's read p99 | Tries that got `overloaded`, and that timed out |
|---|---|---|---|
| As it is | 32,397 | 0.5 s | 1.39 and 0.11 million |
| Reading at four times the price | 0 | 3.1 s | 0.45 and 0.08 million |
| A connection pays for what it adds to a crowd | 47,529 | 0.07 s | 0.31 and 0.47 million |

Lanes are not fair between clients: a flood of reads has honest reads refused at the same rate as its own. The exception is plain reads
of balances over HTTP/2, which are [answered as they are read](gateway-waits.md#it-was-the-collector), a connection at a time.
