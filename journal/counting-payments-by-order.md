# Counting payments by order

Most money that was lost at 72e50e95 was lost through refs, and no drill set one. The audit checked each transfer, but two payments of one invoice are two valid transfers.

The drill `orders` plays firms (`internal/lab/firm`) among the overlapping faults of `mixed`. Their machines crash in the middle of calls, go back to old backups or empty disks, and order old and new refs together. A clerk does the same with `quillway send`, and gives up on commands half way.

**The count goes by memo.** Each order's memo is its number, and the books count those in the blocks. To count by the ledger's refs would miss a wallet that pays one order under two refs, and would say nothing below rule version 4.

**Commands run in the test's process,** since no other can reach a simulated network. That took one exported function, and sockets for the roll call. It also brought `signer-change`, `settings-change` and `pace-change` into simulated time. `upgrade` stays on real processes, since its simulated clock stopped; that was not traced.
A wallet's home is a variable of the process, so a drill has one clerk. To pass the home to each of 13 places seemed too much for a second.

**Disks are still real files.** A backup is then a plain copy of a folder, as a user's is.

Below version 4 a rejection is only in the store. So the books forget those of earlier orders at each restore, and demand them for ever only of orders that were first made under version 4.
