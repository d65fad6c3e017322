# One choice of pace

Quick blocks took two flags, and the manual gave rules of thumb for how they fit: keep the slack at four intervals, and at four times the time to sign. An operator who lowered only the interval kept hand-offs of 2 s.

| Option | Why, or why not |
|---|---|
| A new setting, `quick`, in the signed chain | It would say again what the interval and the slack already say, and the two could disagree. |
| Work the slack out from the interval | The slack follows the signers' distance. Networks that have set only the interval would change under their operators. |
| Make quick blocks the default | The brief names blocks of 2 to 5 s, and 20 blocks a second cost processor time and history even when nobody pays. |
| **A flag that fills in the two settings** | Chosen. Every other timer, and the window of heights, is worked out from those two, so the chain needs nothing new. |

`--block-interval` and `--slack` override their half, in any order. The three commands' own copies of those flags are deleted.
