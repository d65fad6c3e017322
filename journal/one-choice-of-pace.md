# One choice of pace

Quick blocks took two flags, and the manual gave rules of thumb for how they fit: keep the slack at four intervals, and at four times the time to sign. An operator who lowered only the interval kept hand-offs of 2 s.

| Option | Why, or why not |
|---|---|
| A new setting, `quick`, in the signed chain | It would say again what the interval and the slack already say, and the two could disagree. |
| Work the slack out from the interval | The slack follows the signers' distance. Networks that have set only the interval would change under their operators. |
| Make quick blocks the default | The brief names blocks of 2 to 5 s, and 20 blocks a second cost processor time and history even when nobody pays. |
| **A flag that fills in the two settings** | Chosen. Every other timer, and the window of heights, is worked out from those two, so the chain needs nothing new. |

`--block-interval` and `--slack` override their half, in any order. The three commands' own copies of those flags are deleted.

## What the quick pace gives

Old and new ran in turn, three times each, with `bench/quick calm` on 32 quiet virtual cores without IFMA. The old code is 3a2c5ac2, which has the flag and nothing else; the new is 280d2550. All audits were clean. So this is the gain of [the window](a-window-of-heights.md), [the hand-over](elections-with-no-gap.md), [cheaper blocks](cheap-blocks.md) and the pacemaker together.

| Payments a second | p99, old | p99, new | Hand-offs, old | New |
|---|---|---|---|---|
| 6,000 | 1,391, 1,455, 1,519 ms | 539, 559, 551 ms | 13, 13, 15 | None |
| 30,000 | 5,823, 2,975, 4,543 ms | 1,287, 1,167, 1,127 ms | 8, 12, 8 | None |

Each run was 20 or 25 s, and so had about one election. The new code still let a winner keep its turn, which was deleted afterwards. At 30,000 a second signers took 17 cores, gateways 7.4 and producers 2.8.

## 100 ms, and not 50

One machine had favoured 100 ms, but it was full. So both ran [at full size](where-the-time-goes.md#the-fifth-run-three-loads-for-each-region), on a6a32654, one after the other on the same machines. All audits were clean.

| | 50 ms | 100 ms |
|---|---|---|
| Calm: the typical payment, twice | 494, 516 ms | 533, 532 ms |
| Calm: the p99 | 0.88, 0.95 s | 0.91, 0.90 s |
| The surge | 1.81 s | 1.64 s |
| The heaviest 30% frozen | 31 s, with a load 2.5 s late | 1.69 s |

100 ms costs the typical payment about 35 ms, and the tail nothing. With 50 ms the most starved signers were seconds behind in calm, and set the pace once they were needed. With 100 ms none was more than a block or two behind. Each scene is one act, and hosts may have stolen less during the second network's.

So `--quick` picks 100 ms. The tests that had played at 50 ms still do, and the drills among quick blocks play at both.
