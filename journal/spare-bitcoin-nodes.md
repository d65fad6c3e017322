# Spare Bitcoin nodes

**The problem.** Each node read one Bitcoin node. From rule version 4, statuses rise only while 70% of the weight reads the base chain, and a producer whose Bitcoin node is down neither bids nor anchors.

| Option | Verdict |
|---|---|
| A follower for each Bitcoin node, feeding one store | Not built. The heaviest fork would win with no rule for choosing, but every block would be fetched several times, and the wallet would still need one node. |
| A balancer in front | It changes nodes between two calls, so the wallet would read one mempool and post to another. It cannot see a node that is stranded. |
| **One node in use, and spares that are asked for their height each second** | Chosen. With one URL, nothing changes. |

A spare takes over for being ahead only after 2 s, or each block would move the wallet to whichever node heard of it first. A node whose read has failed is not taken back for a minute, since a pruned or lying node can name a height that it cannot give.
Heights only choose whom to ask. The follower still checks all work, and keeps the heaviest fork.

A bid that a dying node took may still be mined. The wallet spends the same coin for it at the next node, as it does after a restart, so only one can land.

The list is a string, and not a TOML array, so that the setting keeps one type. The simulated base chain is one process, so it refuses a list. Nothing was deleted.
