# Once the gateways had restarted, a dead chain's balances could not be had

**Found by** a model that tested the operator's tools, and wrote none of them.

**How it showed.** Half of the keys were lost, and each gateway restarted once. Six disks held every block, but the audit found no gateway that answered.

**Cause.** Only the audit wrote the last balances, and it reads only gateways. A gateway that has restarted answers nothing until there is a quorum.

**Fix.** `quillway last-balances` reads a stopped node's disk. See [the design](../last-balances.md).

**Test.** `TestANetworkIsFoundedFromTheDisksOfOneThatLostItsKeysAndItsHistory`, on real processes.

**Cost.** Each operator runs one more command, and sends a small file.
