# A signer voted on after it had failed to copy a locked block

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** The documents promise that a failed write stops the node. A signer whose disk refused [the copy of a locked block](bug-rules-lost-block.md) logged a warning, saved its lock, and voted on.

**Cause.** The error was passed over on purpose, so that a large block could not stop a signer with little room in `votes`. That excused a failing disk too.

**Fix.** The signer looks for room first. With none, it warns and tries no copy, as a full signer already did, which must still sign [the change that unlists a dead gateway](bug-storage-6.md).
A copy that is tried and fails now stops the node before the lock is saved or sent. The signer first removes the part that it wrote.

**Tests.** `TestAFailedCopyOfALockedBlockStopsTheNodeAsAnyFailedWriteDoes`, `TestASignerThatCannotCopyALockedBlockLeavesNoPartOfItAndVotesAfterARestart`, `TestASignerWithNoRoomToCopyALockedBlockVotesWithoutTrying`.

**Cost.** A signer whose disk fails that write is down until it is restarted. So is one whose `votes` has a quota that the disk does not report, for each block that exceeds the quota.
