# Old disks on every node lose a confirmed payment (closed, but for the last moments)

**Found by** a model that checked a record of clients' requests against the promises, and wrote none of the code. It was a known issue with no test.

**How it shows.** Every signer, producer and gateway comes back on a disk from before a confirmed payment that has no anchor. Its height is signed again.

**Why no node can tell.** Take two runs that are alike until the images are taken, at time T.

- In the first, the power fails at T, and returns at U.
- In the second, the network confirms a block after T. No base block takes an anchor of it. The power fails, every disk is put back to T, and the power returns at U.

At U every disk, every clock and the base chain are the same in both runs. Those are all that a node can read, so the nodes do the same in both. In the first they must go on, or every power cut would stop the chain. So they go on in the second, and cannot make the lost block again, since nobody has its transfers.

**What would tell the runs apart** is something outside the disks that is written before each confirmation.

| Option | Why not |
|---|---|
| An operator's word at every cold start | Every power cut then needs people. |
| Confirm only what is anchored | That is the status `anchored`, for which a wallet can already wait. |
| A counter in hardware | Most hosts have none, and a virtual one goes back with its machine. |
| Anchors that wait at the base node | One is posted four times in a base interval, so the latest blocks have none. They do not outlive a power cut either. |
| Wallets' receipts | Nobody knows how many wallets to wait for. |

A listed gateway on storage of its own is such an outside record, and a cold start does wait for that.

**Test.** `TestOldDisksOnEveryNodeReplaceNoConfirmedBlock`, in internal/node, is expected to fail.

**Since then,** [a cold start consults the buckets](../buckets-as-witnesses.md), which the proof above overlooked. The test and the script still show the bug, because their buckets are absent or go back too.
