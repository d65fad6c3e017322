# A gateway whose base node was stuck took `final` back

- **Found by** a model that tested the gateways' statuses and the clocks, and wrote none of them.
- **How it showed:** It shared a base node that had lost its peers with three of four signers. Twenty base intervals after another gateway said `final`, it said `anchored`.
- **Cause:** A base node counted as lost only if it failed or was silent.
- **Fix:** It also counts as lost once its tip is six intervals old, as it does for signers. A simulator that signs its tips is exempt.
- **Test:** `TestAGatewayWhoseBaseNodeHasLongStoodStillTakesItForLost`.
- **Cost:** While the base chain is that slow, the costs of [chain-3](bug-72e50e95-chain-3.md) apply.

**Open: the first six intervals.** `TestOneSignersBaseBlockShowsThatABaseNodeIsStuck` is expected to fail. Until then the one signer that has read further looks like a liar beside a slow base chain. A shorter limit would let a liar deny statuses more often: a Bitcoin tip is over one interval old 37% of the time, over two 14%, and over six 0.25%. Signers could prove their word with the next base header. That needs a new frame, and was not built.

**A limit of one interval was tried.** The gateway then noticed within two intervals in ten runs of ten, which would satisfy that test. But a base block can come at any moment, so the answer is still wrong for that one interval. And every gateway on Bitcoin would be blind for 37% of the time, in which one dead gateway [takes all new receipts away](bug-72e50e95-nodes-3.md). Only a limit of 0 closes the gap, and one liar could then deny every status below `final` for good. So the limit stays.

**Closed under rule version 4.** [Statuses now come from the signed chain](../signed-status.md). If 70% reads a stranded node, no mark is made, so statuses are late and never lower. The drill `statuses` has that scene.
