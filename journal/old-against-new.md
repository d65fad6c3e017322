# Old against new

Is 52a08415 faster than the last release, 792f9efc, and does it meet the targets for one machine? **With quick blocks across regions it waits about a third less, unless the host withholds cores. With 2 s blocks the wait is the same. At the ceiling with quick blocks it is worse.**

## Method

The two ran in turn on fresh virtual machines of 32 cores without IFMA, which did nothing else. Both got the load and the audit of 52a08415, with new traffic for each run. [The record](../bench/results/old-against-new.csv) has every run, in order.

792f9efc has no `--quick`, so it ran with `--block-interval 100ms`, the shortest that it was ever measured with, against 50 ms. It has no refs either, so in calm it was sent nonces, which cost less.

**The runs are short,** 10 to 20 s after a warm-up of 6, where the targets ask for a minute. They show nothing of the archive, of snapshots or of a backlog that grows slowly. Most had no audit, and so wrote no history, which spares the load some work.

| Scene | Command, with `--quillway` for the old nodes |
|---|---|
| Calm: 30 signers in five regions, 30,000 a second | `bench/quick calm --seconds 20`; with 2 s blocks, `--slow --seconds 12` |
| The surge: 4 signers in one region, a country's mix from 30,000 to 60,000, and a killed producer | The network and load of `bench/target surge`, with `--duration 14s --surge-at 1s`, and the kill 6 s after the warm-up, for 6 s |
| The ceiling: 4 signers, 250,000 a second | `bench/target ceiling --seconds 12` |
| Faults | `bench/quick ROW --seconds 16`, or 12 for `killed` and `silent` |

## Against 792f9efc

Each cell has three runs in order, in ms. A star marks a clean audit. No audit failed, and no payment was left unconfirmed.

| Scene | p99, old | p99, new | p50, old; new | The load's own lateness, old; new |
|---|---|---|---|---|
| Calm, quick | 1,309\*†, 1,407†, 1,165 | **2,077**†, 805, 783 | 853 to 973; 578 to 903 | 146, 81, 47; 538, 48, 31 |
| Calm, 2 s | 2,822\*, 2,748, 2,804 | 2,820\*, 2,701, 2,773 | 1,741 to 1,793; 1,701 to 1,796 | 20, 15, 20; 128, 14, 23 |
| The surge, quick | 236\*, 258, 406 | 244\*, 229, 191 | 131 to 141; 87 to 101 | 35, 42, 26; 48, 53, 26 |
| The surge, 2 s | 2,800\*, 2,681, 2,781 | 3,025\*, 2,748, 2,986 | 1,457 to 1,484; 1,459 to 1,575 | 233, 387, 260; 150, 334, 230 |
| The ceiling, quick | 352, 885†, 429 | 818\*, **4,579**†, 478 | 171 to 380; 223 to 1,026 | 12, 19, 19; 23, 44, 17 |
| The ceiling, 2 s | 2,820\*, 2,624, 2,650 | 3,092\*, 2,708, 2,648 | 1,626 to 1,812; 1,686 to 1,836 | 287, 171, 21; 33, 165, 97 |

† These came first on a new machine, whose cores waited 32 to 44 s in all for the host's, against under 3 s later on. The third machine touched its memory beforehand, and waited 15 s at most.

- **The new code has less slack on a full machine.** Its quick blocks come twice as often, and take 27 cores in calm where the old take 23 to 24. When the host withheld cores, the old code slowed a little. The new handed off once in calm, and twice at the ceiling, where it carried 221,000 a second and gateways refused 3.2 million tries.
- **At the quick ceiling the new code was slower in each pair.** The first pair is unfair to it, since only its run wrote a history. We did not run it with 100 ms blocks, which would tell the interval's share from the code's.
- **With 2 s blocks the surge was 70 to 230 ms slower in each pair,** though the ranges overlap. In calm a signer takes 13.0 to 13.5 µs for a transfer with a ref, against 11.9 to 12.1 with a nonce.
- **The only calm run of new quick blocks with a finished audit fell behind.** It ran later, with no old run beside it, on a fourth machine whose cores waited 354 s in all during those four minutes. Its p99 was **9,642 ms,** the load itself ran 7,901 ms late, and there were four hand-offs. The audit was clean.
- **That audit is slow:** it took 94 s, where that of 792f9efc's blocks took 8. The very first new run was stopped 100 s after its start, probably in its audit, and left no figures. The audit of the run of 783 ms was stopped after half a minute.

## Faults among quick blocks

The network is that of calm, on 52a08415. None was audited. The last column is from [a6f058d4](shorter-and-rarer-hand-offs.md), on another machine, so it is no fair pair.

| Row | p99 | Longest | Late seconds | Hand-offs | The load's lateness | Target | Before |
|---|---|---|---|---|---|---|---|
| `killed` | 1,156† | 1,418 | 0 | 1 | 109 | Longest 1,100: **missed** | 1,010 |
| `silent` | 1,288 | 1,511 | 0 | 1 | 59 | Longest 1,100: **missed** | 1,580 |
| `hostile-throttle` | 3,158 | 3,938 | 4.0 | 8 | 409 | Longest 1,500: **missed** | 4,910 |
| `frozen` | 1,110 | 1,172 | 0 | 0 | 36 | p99 1,500 | 740 |
| `frozen-and-starved` | 3,895 | 4,440 | 8.0 | 2 | 117 | p99 3,000, no hand-off: **missed** | 3,710 |
| `gateway-frozen` | 1,803 | 2,726 | 0.05 | 0 | 52 | p99 1,500, no late second: **missed** | 2,080 |

Each is one run, where the targets ask for the worst of three.

## Throughput

These ran on the fourth machine, on 52a08415, with no audit: `bench/target NAME --seconds 10`. Bulk transfers had 1,000 rows to a signature, two gateways, and disks in memory. A million a second was not offered.

| Name | Offered | In blocks | p99, ms | Hand-offs | The load's lateness, ms | Target |
|---|---|---|---|---|---|---|
| `quick-overload`, twice | 400,000 | 226,000; 200,000 | 14,303; 14,516 | 2; 1 | 3,045; 5,341 | 250,000, no hand-off: **missed** |
| `quick-distinct` | 250,000 | 160,000 | 12,796 | 6 | 808 | 250,000, p99 500: **missed** |
| `bulk` | 500,000 | 481,000 | 848 | 1 | 6 | 1,000,000: **missed** |
| `bulk-one-ref` | 700,000 | 642,000 | 1,915 | 4 | 7 | 1,000,000: **missed** |

In both runs of overload the load had too many transfers open to offer the full rate. The host withheld cores during the second, and during the bulk runs (83 s in all). The [earlier bulk runs](bulk-transfers.md#measured) had one gateway, so they are no fair pair.

`go run ./bench/payout -audit=false` paid a million rows in 16.4 s, against 10: **missed.** The same command again took 18.5 s.

## The baseline and CometBFT

This is `bench/row cpu` for 10 s: 16 signers at 10,000 a second, in turn, three times. 39d571d ran under its own load and audit, through the `bench/measure` of 684c0a00. The audits were clean, and CometBFT's validators agreed. [The older table](../bench/results/one-machine.md#how-fair-the-comparison-is) says what is unfair to each side.

| | A signer's µs for a transfer | p99, ms | Cores in all | The load's lateness, ms |
|---|---|---|---|---|
| 39d571d | 29.9, 29.9, 30.8 | 2,096, 2,146, 2,171 | 7.7 to 8.1 | 4, 5, 13 |
| 52a08415 | 13.0, 13.5, 14.5 | 2,081, 2,045, 2,105 | 3.5 to 4.1 | 5, 11, 7 |
| CometBFT | 91.2, 90.3, 94.2 | 2,750, 2,780, 2,952 | 14.5 to 14.9 | Not reported |

That is a seventh of CometBFT's time, against a target of a tenth: **missed.**
