# A signer exited when another program filled its disk

coldstart-3, which is K23. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** With quick blocks, another program filled the disks of two signers for a second at a time. By the fourth try both had exited with "cannot write to data/chain/heads", and the chain stayed stopped.

**Cause.** A signer checked for room before it took a block in, and any later write that failed ended it.

**Fix.** [Every write of a signer's waits for room](../writes-wait-for-room.md), but for a snapshot, which it gives up.

**Test.** `TestASignerOutlastsADiskThatFillsBeforeAnyOfItsWrites`.
