# An anchor outran the buckets, and the alarm called it forged

**After every disk went back, the chain stopped for good, and neither the alarm nor the guide said what to do.** No block was replaced. The stop is still open.

## What we saw

Four signers, two producers and three keepers made quick blocks, with a base block every 2 s. All were killed at block 1,133, and their disks, `votes` too, were put back by 9 s. The buckets were left alone, and the best had block 1,127, which was 0.9 s old. The base chain had an anchor of block 1,132.

Every node caught up to 1,127, and raised `heads_missing`, which said "it is forged: see trusted_block". The doctor advised `accept-lost-votes`. That changed nothing, and `trusted_block` needs a true block with a later anchor, of which there is none. The page on last balances said that a network which has lost only disks can just start.

## The cause

A producer anchors its newest block, four times in a base interval, and a keeper writes its tail once a second. So for under a second after each post, the base chain can name a block that only disks have. By that reckoning, one such fault in five to ten ends this way with 20 s base blocks, and under one in a hundred on Bitcoin.

## What was done

| Option | Verdict |
|---|---|
| Anchor only blocks that are 2 s old | The same payments are lost, but their heights are then signed again with no warning. And every `anchored` comes later. |
| A command that gives an anchored block up | It needs a rule by which every later node passes over an honest anchor. One typo would dismiss [a true switch](../trusted-block.md). |
| **Keep the stop, and name the way out** | Chosen. The alarm says "lost or forged", and the guide tells the two apart. |

On those disks, `last-balances write` refused until the restored members were named as lost. It then refused because of the anchor, and with `--give-up-after 1127` wrote balances that add up to the supply.

`TestANodeWaitsAndSaysSoWhenHeadsOrBlocksCannotBeHad` fails with the old alarm. `TestBlocksGoOnWhenEveryDiskForgetsAnAnchoredBlock` is expected to fail.
