# Changing the pace, and what quick blocks cost

**The problem.** The calm wait is [one interval and the time to sign](interval.md), so only a shorter interval lowers it. A network kept the interval
that it was founded with, and every timeout was a constant that suits signers on several continents.

## Two settings

Rule version 2 has a tag for the interval and the slack. Zero means the genesis's interval and 2 s, so older settings mean what they meant, and returning to the first pace gives the first hash.

| Weighed | Verdict |
|---|---|
| Timeouts in proportion to the interval | No. At 100 ms the slack would be shorter than one trip across the world. |
| A setting for each timer | No. Their ratios are what the hand-off's reasoning rests on. |
| **One slack, which the others follow** | Chosen. Heartbeats and ticks only shorten with it, since other packages count on their rate. The time to drain a backlog only lengthens. The waits for wrong clocks and old disks stay. |
| Any interval, which every client proves from the settings | No. A client judges a proof's age by the interval, so it would need the settings before it could judge the proof that names them. |
| **An interval of at most 5 s** | Chosen. Clients already take 10 s for the present, or two of the genesis's intervals. That stays true after any change, and so do the windows of a restored wallet and of read tokens, which follow from it. |

## What counted blocks to mean time

| Where | At 100 ms, before | Now |
|---|---|---|
| Budgets, promises, the builder, vouching, the limit for complaints, alerts | The genesis's interval | That of the tip's settings |
| Reading back segments that signers wait for | Slower than the chain, so signers' disks would have filled | Eight times the pace in force |
| The archive's scrub and census | Twenty times as long for a lap | In proportion |
| A signer counts as missing, in the API and the doctor | 1 s behind | At least 2.5 s |
| The roll call before a switch; an anchor that is a moment ahead; a prompt waiter; a leap of a gateway's memory | 0.3 to 0.8 s | At least 1 or 2 s |
| The warning that gateways take no blocks | Less than one Bitcoin block makes final | At least three base intervals |
| The search for switches above a damaged tip | 7 minutes | Two hours at any pace |
| Snapshots of a large state, at 30,000 a second | Every 50 s | Every 128 s, as with 2 s blocks |
| A gateway's wait for a producer's acknowledgement | 1.5 s, though it would complain sooner under a short slack | Three quarters of the slack |
| Receivers' polling, in Go and TypeScript | A quarter of the genesis's interval | After a switch, a quarter of what proven headers show |
| `trace_blocks` | By the genesis | By the tip at the node's start. An empty node can believe nobody about the pace, so it may fetch more heads than asked. |

A transfer's `valid_until` stays a height. Turning a duration into one would be a promise that the next change breaks. The proposal says so to approvers.
The counts of blocks in an outbox's admission stay too: they are about blocks' turnover, and have floors in time.

## Syncs in a row

| | Before | Now | How |
|---|---|---|---|
| A signer, for each block | 7 | 5 | Every proposed block is copied beside the votes while its body is written, where only large ones were. The guard is written beside the journal. |
| A gateway | 3 | 2, of which one follows the certificate | The mark is written beside the head, as it already was on slow disks. |

The same bytes are on disk before each vote and each confirmation. Only the order within a pair is free, and no vote has left if a crash splits one.
Two more could go. The pledge could be saved beside the body, and the head beside the next body. Both need the rules to act on a block that is not yet on disk, so they were left.

With every signer's syncs slowed for 200 s, in simulated time, the p99 in seconds was as follows. There were 4 signers and 2 s blocks, and three seeds each.

| A sync takes | Slack | Before | Now |
|---|---|---|---|
| 800 ms | 2 s | 11.8 to 14.3 | 9.9 to 11.5 |
| 1.5 s | 2 s | 23.9 to 26.9 | 20.6 to 21.6 |
| 3 s | 2 s | 69 to 111 | 53 to 71 |
| 3 s | 10 s | 44.0 to 44.3 | 32.6 to 34.0 |

The last row is ten syncs and little more. So the rest of the third row is turns that time out, which [had only been suspected](gray-failures.md#signers-that-all-crawl).

## What a quick block costs

These ran on one quiet machine of 32 cores with no IFMA, with 16 signers and 100 ms blocks, old and new in turn, three times each for 12 s. Every audit was clean.
The old is the same code without the shared syncs, the snapshots' floor, and one more saving: a block shorter than 200 ms no longer begins with a small stripe of its own. They were not timed apart.

| A second | | p99, ms | A signer's µs for a transfer | From pledge to lock, ms |
|---|---|---|---|---|
| 30,000 | Old | 372 (the host was busy), 186, 189 | 23.3, 20.7, 20.4 | 14.8, 9.1, 8.8 |
| | New | 187, 209, 190 | 20.1, 20.7, 19.9 | 5.9, 6.1, 5.5 |
| 5,000 | Old | 142, 146, 144 | 66.0, 66.9, 64.5 | 6.8, 6.7, 6.3 |
| | New | 137, 146, 141 | 61.2, 63.2, 60.6 | 4.9, 5.0, 4.8 |

So on a sound disk the savings are 7% of a signer's time at 5,000 a second, and nothing that a wallet would notice. With 2 s blocks at 30,000 a signer took 14.8 µs, in one earlier run.
**A block has a fixed cost of 20 to 25 ms at each signer,** which triples a transfer's at 5,000 a second and adds 40% at 30,000. We guessed that syncs were much of it. In a profile they were 7% of the signer's time.
BLS was 24%, writing to links 17%, reading them 14%, and the scheduler 11%. Three certificates must each be checked before the next vote, so they cannot share a pairing. Caching the hash and the generator's lines would save about 5% by our estimate, and was not built.

## Five regions: missed at first

The target was a p99 of 1 s for wallets anywhere, with 200 signers, 250 ms blocks and 5,000 a second.

| Signers | Real processes, 32 cores | Simulated time, where work is free |
|---|---|---|
| 20 | 1.05 s, one run | 1.12 s; 1.00 s at 30 a second |
| 50 | 1.16, 1.22 and 1.23 s | |
| 100 | 1.50 s, one run, with 22 cores busy | |
| 200 | The machine was saturated, and carried 2,300 a second | **1.26 s** |

The simulated figures are one run each of `TestQuickBlocksInFiveRegionsKeepThePromises`. They show that quicker code cannot meet the target. With 50 signers a block took 70 ms for its last stripe to arrive and 340 ms for three votes,
so blocks came every 0.4 s and not every 0.25 s. The unluckiest payment waits for two such rounds, and for four trips of up to 110 ms. Sealing without the last stripe would save about 70 ms, by reasoning.
We thought that the rest needed several heights at once.

## Proposing ahead

A trace of 200 signers in simulated time accounts for the unluckiest payment. The producer is in the east, and times are in ms. A quorum needs four regions of five, so each vote takes one trip of about 87 ms.

| | Before | Now | Floor |
|---|---|---|---|
| Wallet to a far gateway and back | 215 | 215 | 215 |
| Gateway to producer | 107 | 107 | 107 |
| Until the next seal | 398 | 268 | 262, for three votes |
| Last stripe: two trips | 130 | 145 | 130 |
| Three votes | 268 | 258 | 262 |
| In all | 1,118 | 993 | 976 |
| From seal to seal at an election | 605 | 517 | |

So the waste was that a block's stripe set out only when its parent was signed. Now, if the interval is at most a quarter of the slack (`internal/tenure/quick.go`):

- **The producer proposes a block once its parent has a pledge certificate.** Signers already kept early proposals, and still vote at one height at a time. The state root needs the parent's changes, so the draft takes them over and hashes both.
- **It waits a sixth of an interval after that certificate.** Without the wait, blocks queued at signers for 30 ms. The p99 was then 1,003 ms, which is within the spread of the runs with it.
- **Signatures go to the tellers too** when the next block is waiting. By way of the producer, signers had the certificate 73 ms later.
- **Signers ask for an election with their last vote,** and a producer that knows of one stops proposing ahead. With a base block every 20 s, elections are over 1% of the time.
- **A block of under 300 ms is one stripe,** where it was two, unless it is large.

Only the second was measured by itself. We reckoned, and did not build, two smaller changes. To close the block early and propose it as before leaves 350 ms between seals, and to propose at the lock certificate leaves 310.

| p99 at 5,000 a second | Before | Now |
|---|---|---|
| 200 signers, simulated, over one tenure of 20 s | not run | **987 and 1,011 ms** |
| The same over the 10 s that hold the election, as measured above | 1,191 ms (1,260 above) | 1,047 and 1,031 ms |
| 20 signers, simulated, without the wait of a sixth | 1,120 ms, above | 927 ms |
| 50 signers on real processes and 32 cores, old and new in turn | 1,191, 1,203, 1,192 ms | 1,114, 1,115, 1,123 ms |
| A signer's µs for a transfer in those | 40.9, 34.3, 37.1 | 38.8, 41.4, 41.6 |

Each simulated figure is one run. They skipped the checks of signatures, which take no simulated time, to finish in a quarter of an hour.
**Where work is free the p99 is on the line, and on real processes the target is missed.** There a round is 300 ms: each vote takes 6 ms more, and a signer checks and writes a block for 20 ms, which it begins only when the block's height comes.
Checking an early proposal's signatures at once might save half of those 20. A wallet that lists a near gateway first saves up to 215 ms, which no rule can. Signers work about a tenth more, since there are more blocks.

## A block's fixed cost, again

A profile of 16 signers at 100 ms and 1,000 a second had 12 ms for a block: 38% BLS, 28% links, 8% the scheduler and 6% syncs. Three small things went.

| Change | By itself |
|---|---|
| A certificate's two pairings share one Miller loop | 0.93 to 0.82 ms for each of three |
| The pace is not decoded from the settings for each message | 2% of the profile |
| The oldest unanchored head is not read for each block | 1% of the profile |

At 5,000 a second, in turn, a signer's µs for a transfer were 73.1 (a busy host), 58.2 and 62.1 before, and 59.2, 58.5 and 57.5 after. That is about 6%, and within the noise. **Short blocks are still not cheap.**
The floor is three checks of a certificate and three votes, about 3.3 ms, and the rest is mostly a system call and a wake-up for each message. Only fewer votes or fewer messages would change that.

[Old heads are now dropped](old-heads.md), except at the heaviest signers.

[A later look](a-second-worldwide.md) has the floor of the p99, and newer figures.
