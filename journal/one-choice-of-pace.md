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
