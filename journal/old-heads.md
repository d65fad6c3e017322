# Who keeps old heads

**The problem.** Every node kept every head: 8 GB a year with 2 s blocks, and 160 GB at 100 ms. Each keeper's bucket has them too.

| Option | Verdict |
|---|---|
| Compress them | About 140 of a head's 500 bytes are roots and signatures, by the format. That is a factor of under four, and no bound. Not built. |
| Every node drops them | After the loss of every bucket, an archive [can go on only with every head](holes.md). Without them signers could release no block, and would fill their disks. Not built. |
| Each signer keeps a slice | A replaced disk checks old heads by their children's hashes, so it would fetch all the other slices anyway. Not built. |
| **The heaviest signers keep them all** | Chosen: at least four, and over half of the weight, of which liars have 30%. |

Any other node keeps a million heads below its first body, which is about 500 MB, or 50 times `trace_blocks`. A body goes only once it is final and, where others rely on the node, in the buckets. So a node that keeps every block keeps every head.

Such a node raises its first head, and is then exactly like one that [took the shortcut](shortcut.md). So no format changed, and no reader needed a new case: old heads and receipts come from the bucket or the keepers.
Files go only when both checkpoints name the new first head, since a start goes by those. A file that has a switch block stays. A signer that becomes heavy fetches what it lacks, as a new one does.

**Checked** by `TestEveryReceiptIsServedAndEmptyNodesStartAfterOldHeadsAreDropped`, once, with signatures unchecked for speed. After heads had been dropped, every node lost power, and a gateway and a heavy signer lost their disks.
The other gateway served all 645 final receipts, the empty nodes came back, and the audit of 2,954 blocks was clean.

**What is left.** The heavy signers' disks still grow, and among 16 equal signers those are nine. To free them, an archive must be able to begin above a hole whose heads are lost. The upper levels of the history tree still stay in every node's memory.
