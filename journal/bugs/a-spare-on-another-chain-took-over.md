# A spare Bitcoin node on another chain took over for good

**Naming a spare could stop anchors, bids and finality, while the first node was healthy.** Payments were still confirmed, and nothing was lost. No release had spares.

## What we saw

On a devnet with btcd, each node got a second URL: another regtest network's node, 27 blocks higher. That stands for a spare that was started with `-testnet`, whose height is several times Bitcoin's. Two seconds after the restart every node had turned to it, and logged "the source lacks the genesis's base block". The base height and the final height then stood still for the 40 s that we watched. Nothing would have ended that.

## The cause

A spare takes over for being higher, and is left only when a call fails or another is higher still. A node on another chain answers every call. It is the follower that refuses what it gives, and the source never heard of that. The same held for any node that names a tip which it cannot make good: a false height, damaged blocks, or a higher fork with less work.

A producer's wallet had the same gap. Its reads of the mempool did not count as failures, so it stayed with a spare that allows only a follower's calls.

## The fix

| Change | What it covers by itself |
|---|---|
| The follower has the source pass a node over when the fork stays below the height that it named. | Every kind above. But the wrong node would get a turn each minute, in which the wallet could take its chain for a deep reorg, and read all blocks again. |
| A node of a list must show the genesis's base block before it is used. The doctor names one that does not. | Another chain, with no such turn |
| A failed read of the mempool turns to the next node. | A spare that only allows reading blocks |

With the same two networks and configs, the base height and the final height rose again. The tests are `TestASpareOnAHigherChainOfItsOwnNeverTakesOver`, `TestANodeIsPassedOverOnlyWhileItsTipIsOutOfReach`, and those in `internal/lab/regtest/spares_test.go`.

A node that refuses `sendrawtransaction` alone is not left, since a refusal is also the usual answer to a transaction that is sent again.
