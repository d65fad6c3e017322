# What the fixes of 72e50e95's bugs cost

72e50e95 and b2f4c46d ran alternately, three times each, on one machine of 32 cores that ran nothing else. The two networks of the first three rows ran at once, with 4 signers and blocks of 2 s.

| | 72e50e95 | b2f4c46d |
|---|---|---|
| The calm p99: `bench/measure --net '--signers 4' --load '--rate 1000 --duration 30s --reads 0 --shipped-clients --singles 1'` | 2,057 to 2,076 ms | 2,051 to 2,062 ms |
| `quillway send --ref`, which opens a wallet and pays once, begun 1 s after a block; five in each run | 987 to 1,006 ms | 990 to 998 ms |
| `quillway send --csv` with 100 rows, begun likewise; two in each run | 994 to 999 ms | 2,984 to 3,004 ms |
| The p99 of `bench/target surge --seconds 30` | 2,460, 2,476 and 2,720 ms | 2,544, 2,564 and 2,630 ms |
| The p99 of `bench/target ceiling --seconds 15` | 2,556, 2,613 and 11,567 ms | 2,550, 2,556 and 2,624 ms |

The last two rows are shorter than their targets ask, and show no loss beyond the runs' spread. Every audit was clean.

So a lone payment waits no longer, and a payout waits one more block, for the head of its [round](rounds.md). It also pays that head's fee.

After the next fixes, the calm, the surge and the ceiling ran again in the same way. These are the p99 of each run, in order.

| | 72e50e95 | 4cf510a2 |
|---|---|---|
| Calm | 2,079, 2,039 and 2,045 ms | 2,042, 2,047 and 2,038 ms |
| Surge | 2,724, 2,486 and 2,695 ms | 2,478, 2,554 and **19,350 ms** |
| Ceiling | 4,977, 2,654 and 10,609 ms | 2,652, 2,550 and 2,820 ms |

Every audit was clean. In the bad surge 592,260 reads failed, and the load itself was 9 s late. In that third round both versions waited about 200 core-seconds for the host's processors, against 6 to 37 before.

We suspected the fix of [gateway-6](bugs/bug-72e50e95-gateway-6.md), which gives a connection its streams back. So the surge ran five more times for each version, alternately, on all 32 cores and then, with `taskset`, on 16.

| The surge's p99 | 72e50e95 | 523b46c4 |
|---|---|---|
| 32 cores | 2,953, 2,421, 2,410, 2,386 and 2,445 ms | 2,431, 2,437, 2,746, 2,447 and 2,435 ms |
| 16 cores | **10,576**, 4,383, **12,730**, 2,712 and 3,138 ms | 2,716, 2,808, 2,796, 3,006 and 2,668 ms |

Every audit was clean. Short of cores, 72e50e95 failed as the bad surge did: about 800,000 reads were shed, and the load was over 4 s late. So that failure needs none of the fixes, and the newer code did not show it in ten runs. The bad run itself left no trace, so its cause is inferred.

Each bug's own page names its other costs, which were not timed. The largest are that a cold start waits for the base node, and that adding a member takes about seven base blocks.
