# Telling wallets, in an overload and after an outage

Unless it says otherwise, each figure is one run on four cores of a busy machine. Only the large differences mean much.

## A gateway that is offered too much

**The problem.** Offered ten times its capacity, a gateway [kept its rate in blocks](serving-again.md#ten-times-too-many-payments), and no measured wallet heard. The load now reports `told_per_second`, which counts confirmations by when they came.
The old figure could not have shown any, since the warm-up's transfers alone were a minute's work. The gateway has one core, and each connection has an address of its own. Its best on 4,000 connections was about 13,000 a second.

| Connections; offered | Change | Told a second, before and after |
|---|---|---|
| 4,000; 60,000 | **The load** starts the timeout of a request that credit held back when it is sent, as the shipped clients do. This is no gain of the product's. | 2,601 and 15,475 |
| 4,000; 60,000 | Credit falls below 8, to 1, when work begins over a second late. | 20,114, falling to 11,000; and 14,666, steady |
| 13,000; 60,000 | One timer watches every connection's credit. Their own timers had taken a tenth of the core. | 15 and 106: no cure by itself |
| 8,000; 80,000 | A connection that is read over a second late may not replace its requests. | 6,942 and 10,227 |
| 13,000; 60,000, and then 80,000 | The same | 1,886, falling to 400; and 4,292, rising to 7,000 |

**Credit bounded what was unread, but not what was open.** The first seconds of a flood left each connection with many requests open. Its client gave up on them after 5 s and sent as many again, which were read as late. Nothing ever made that number fall.

At 13,000 connections the gateway also closed thousands. It had files for 17,500, and one that has had a burst counts as two.

**The clients' window** is that of 75133d4, with two changes. It halves once for all the batches that were open together, where 64 late answers took it straight to its least. And it grows with any timely confirmation, whatever the block interval.

## A minute with no quorum

| Cause | Change | Gain |
|---|---|---|
| A wallet that opened in the outage signed one payment. | **Taken back:** it believed a proof that was under 30 s old, if the gateway said `stalled`. | In `minute-at-peak` with default wallets, the longest wait fell from 71.7 to 60.8 s. |
| Senders moved after every wait, which left up to seven copies of the backlog. At 30,000 a second no outbox has room for its part of those. | A sender asks one other gateway, and stays if that is stale too. | In the same run, abandoned requests fell from 18,490 to 3,914, and refused reads from 46,698 to 16,885. |
| Each open read asked every gateway every 1.5 s. | It asks one. | By the number of gateways; not timed. |
| 256 MiB holds 146,000 waits. | The limit grows with what the outage has held up, at the promised rate. | One gateway held 229,000. |
| The collector's limit left 176 MB of headroom, and repeats were refused after 500 ms while the backlog's replies went out. | The backlog counts as a large block does, and submissions get leeway. | At one gateway with 5,000 a second: 114 and 82 s of processor time; 33,781 refusals and none. Its peak rose from 1.5 to 2.1 GB. |

**`stalled` paid a ref twice, and is gone.** Its code is in 6a488cfe. [Signing on any recent proof](serving-again.md#wallets-that-open-during-an-outage) had been rejected, because an honest gateway that is cut off would hide a restored store's lost transfers.
So a gateway said `stalled` only if over 30% of the weight had just told it that they had signed nothing later. The wrong guess was that this gave liars no more than a lying gateway has. But D88 is promised to every wallet whose gateway is honest.
Liars with 30% can confirm a block on one side of a partition, and deny it on the other, where one honest signer then makes up the weight.

`TestAStallThatIsAPartitionLetsNoRestoredStorePayTwice` plays that gateway's replies to a restored wallet, which paid its rent again. A higher threshold does not help: the witnesses must share an honest signer with every quorum, so they need over 60%, and an outage of half the weight has not got that.
So a wallet that opens in an outage again signs one payment, and its 71.7 s are again a known issue.

**Rejected.** Reads that pause for up to 8 s in an outage would halve what is left, but a test holds them to resuming within 3 s. Giving late payments the age of the outage needed a new order in both the outbox and the pool.

## A carrier's address

[It had been said](bugs/bug-gateway-busy.md#a-carriers-address-gets-one-share) that no rule can tell a carrier from attackers who copy it. They can copy its requests, but not its confirmations: those take as many funded accounts, each paying a fee.
So an address earns a share for every 16 accounts whose payments were confirmed through it in a minute, and an account counts for one address.

The first design gave that weight without a bound. One attacker's phone inside a carrier would then have had a thousand shares. So in a queue an address earns no more than its waiting rivals have together, and in a limit its weight covers an eighth.
The outbox's shares stay as they were, or a flood from many accounts would earn room in blocks by having had some.

In the model of 27 addresses the carrier waited 7 s, and now waits under 3. Attackers who pay from as many accounts as the carrier's wallets still get as much as it does.

The drill `abuse`, cut down to its scene of all attacks together at full size, was interrupted after a minute or two. With everything on four cores the carrier's p99 was 7.2 s without the census, and 4.1 s with it.
On 11 quiet cores, with it, the p99 was 2.2 s, and that of reads 85 ms. There was no control on those. The newcomer's figures and the scene through the proxy were not reached.

## On 32 cores

Each row is one run, with no audit, and with the loads on the same machine. None has a control. **The targets are missed.**

| `bench/outage` | Reads a second | Longest wait | Tries of payments refused | The loads' lateness, p99 |
|---|---|---|---|---|
| 5,000, before the collector's change and the leeway | 5,000 | 87.6 s | 391 | 17 s |
| 30,000, the same | 30,000 | 65.7 s, which means nothing with loads so late | 3.4 million | 46 s |
| 30,000, the same | 3,000 | 84.5 s | 752,635 | 11 s |
| 5,000, on 7b93f157 | 500 | 67.9 s; p99 62.4 s | 9,847, with wallets' reads of their accounts | 1.6 s |
| 30,000, on 7b93f157 | 3,000 | It was stopped after 135 s, with no figures. | | |

Every payment of the runs that ended was confirmed. In the last two the cores waited 114 and 147 s for their host. The first three had reads that paused for up to 8 s.

**What is in the way.** By the end of each outage the machine had a tenth of its time idle, or less. Every waiting wallet sends its transfer again every 16 s, which at 1.8 million is over 110,000 transfers a second before the first proof is made.
So one machine cannot show what gateways with cores of their own would do. Which limit refused the 9,847 was not found out. The next things to try are longer waits once another gateway has confirmed the stall, and that run on many machines.

| A gateway of one core, on 7b93f157 | Offered | Told | In blocks |
|---|---|---|---|
| 4,000 connections | 14,000 | 11,799 | 11,536 |
| | 150,000 | 9,114, or 77% | 12,402 |
| One address, a trusted proxy's, that opens up to 1,024 | 22,000 | 12,700 | 15,317 |
| | 220,000 | 7,526, or 59% | 12,488 |

The lower rates were already too much, so the true shares may be lower. Blocks keep their rate better than the telling does: over these 14 s the gateway still took in more than it answered in time.
A client's handshakes now give way to its own backlog, which was not timed apart. Each new connection still brings credit, so that test is still expected to fail. The clients' window has tests, and no benchmark.

## What refuses, and what waits

`bench/outage` now prints the gateways' reasons and the blocks, and counts refused payments apart from a wallet's reads. Each row is one unaudited run on 32 cores without IFMA, with `READS=20`. The outage ends at second 66. No gain here is the gateway's: its code is as above.

| Payments a second | Longest wait; p99 | Signed payments refused | The loads' lateness, p99 | Seconds that the cores waited for their host |
|---|---|---|---|---|
| 5,000, from the Go client | 70.3; 66.2 s | None as `overloaded`, one as `behind` | 3.4 s | 299 |
| 30,000, in bare requests | 66.4; 63.8 s | None | 4.0 s | 18 |
| 30,000, with the trial below | 74.6; 66.4 s, and 108,207 were not told before the load ended | 6,897 | 10.9 s | 212 |

**30,000 met its target once, but new payments wait long.** Its blocks stayed between 71,000 and 166,000 for the first 28 s, while 60,000 more came for each. The oldest go first, so the longest wait is short, and the median was 43 s. What held the blocks there was not found.

**At 5,000 the blocks are in the way.** The turn changed as the outage ended, as it did in every run. The successor sealed 19,683 at second 67.5 and 66,821 at 69.5, and lost the turn. The next began again at 30,922, so the backlog lasted until 77.5.
The block that the outage held up already costs 62.5 s, so 64 s needs the oldest transfers in the first new block, and their wallets told at once. The wallets are the other part: on four cores, 60,000 waiting Go clients took 4.5 GB and over a core, a fifth of it to collect garbage.

**The refusals are nearly all for processor time,** and none was the outbox's. The last row also cut short or refused 26,090 requests for memory. In two runs of the Go client at 2,000 a second on four busy cores, only reads were answered `overloaded`.
The old count included a wallet's reads, so that may explain the 9,847, which did not recur. With a whole network and 5,000 a second on those four cores, 123,358 tries of signed payments were refused.

**A trial that failed.** `Queue.Hopeless` refuses a batch at sight once its client's queue has long not been empty, which a backlog also causes. Turning that off while the leeway was long made those 123,358 into 697,215, and the longest wait of 83 s into 105 s. The last row is no better. Both had busy hosts, so the harm is not proven, but it was not kept.
