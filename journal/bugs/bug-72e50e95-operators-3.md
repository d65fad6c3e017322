# After any hole in history, the last balances could never be written

**Found by** a model that tested the operator's tools, and wrote none of them.

**How it showed.** Both buckets were lost, and the network went on. When it later lost its quorum, the audit stopped at the first missing block.

**Cause.** The balances came only from a replay from the genesis, though every node has them under a certified root.

**Fix.** `quillway last-balances` starts from the node's newest snapshot. See [the design](../last-balances.md).

**Test.** `TestANetworkIsFoundedFromTheDisksOfOneThatLostItsKeysAndItsHistory`, on real processes, with the first blocks, the buckets and the opening balances deleted everywhere.

**Cost.** None.
