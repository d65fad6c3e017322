# A gateway whose virtual machine had been paused gave old balances

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A check from outside stopped both of a gateway's clocks for 10 s, as a hypervisor does. For about a second after it woke, the gateway answered reads with no token from before the pause.
42 of 1,001 reads lacked blocks that were up to 10.5 s old.

**Cause.** A gateway was [current](bug-gateway-2.md) for 2.5 s after the signers had vouched for it, by its own clocks. Nothing inside a paused machine shows that time has passed.

**Fix.** A read with no token, and any `not_found`, waits until signers with over 30% have vouched in answer to a question that was asked after the request came. That needs only the order of events.

**Test.** `TestAGatewayWhoseMachineWasPausedGivesNoOldAnswer`, `TestAReadWaitsForWhatSignersSayAfterItCame` and `TestAFloodOfReadsIsNoFloodForTheSigners`.

**Cost.** Such a read takes a round trip to the nearest 30% of the weight, and with 200 signers up to 100 ms more. One that comes while a block is being signed waits for that block, and one at a gateway on a detour
waits for the other gateway's next round. A new wallet's first payment begins with such a read. While they keep coming, a gateway makes up to 2,000 small calls a second.
Rounds are at least 20 ms apart. With no such floor, a flooded gateway on a tenth of a core confirmed 250 to 312 payments a second, against 325 to 460 before the fix and 409 with the floor.

**What is left.** A read with a token is answered at once. So just after such a pause, its old answer does not yet have `Quillway-Current: false`.

## What it costs, measured

Reads with no token went to three gateways, 435 to each in each scene. That was in simulated time, with 20 signers in regions. Before the fix (1541fc6) the p99 was 1 ms in every scene.
None was refused, before or after. The table gives the best and the worst gateway.

| Scene | Median, ms | p99, ms |
|---|---|---|
| Calm | 16 to 139 | 86 to 186 |
| A flood of 15,000 transfers a second | 16 to 140 | 81 to 188 |
| 30% of the weight paused | 109 to 146 | 223 to 256 |
| 30% lying about blocks | 100 to 143 | 199 to 214 |
| A stall, with 60% paused | 146 to 209 | 189 to 295 |
| A gateway that reaches only another gateway | 321 | 611 |

A whole network of 200 signers did not start in simulated time. So one gateway was run against 200 scripted signers, with no blocks. It made 404 calls a second with no reads.

| Round trip to the signers, ms | Median, ms | p99, ms | Calls a second |
|---|---|---|---|
| 2 | 71 | 127 | 2,033 |
| 110 | 185 | 248 | 1,639 |
| 140 | 214 | 290 | 1,330 |
| 210 | 308 | 430 | 938 |

On real processes, 40 strangers kept 8,000 reads with no token open at one gateway, with four signers on the same four busy cores. Each figure is of one run.

| | 1541fc6 | Now |
|---|---|---|
| A newcomer's reads, p99 | 10 ms | 55 ms |
| Payments at 200 a second, p99 | 2,047 ms | 2,037 ms |
| The strangers' reads in 16 s | 778,000 | 477,000 |
| The gateway's cores, and its peak memory | 0.95 and 138 MiB | 1.54 and 284 MiB |
| One signer's cores | 0.025 | 0.042 |

The drill `abuse` was played on both versions at once, on four busy cores. Its newcomer was served every time. In the two scenes with all attacks together, its reads had a p99 of 454 and 420 ms before,
and 916 and 767 ms now. Of the other 30 scenes, none was over 250 ms before, and one is now, at 306 ms. In simulated time, a flood of 40,000 transfers a second on links of 100 Mbit had no read refused.

**Still open.** Far from the signers, such a read misses the target of 250 ms. A stranger can double its wait, since a signer is asked one question at a time.
Questions that overlap would save one round trip, by arithmetic, and with 200 signers that is still too slow from 140 ms. No rule can save the other: a paused machine learns only from outside that time has passed.
`TestReadsWithNoTokenAreQuickThoughTheSignersAreFarAway` is expected to fail.
