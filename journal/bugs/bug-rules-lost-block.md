# The chain stopped if every copy of a locked block was lost

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Four signers locked on a block while the gateway was down. They and the producer then lost `data`, and kept `votes`. All came back and were active, and no block was signed.

**Cause.** A signer that is locked pledges for no other block, and nobody could propose this one again. Since [rules-1](bug-rules-1.md), one such signer is enough: the others are held to its lock
as they come back, even if their own loss of votes was accepted.

**Fix.** The lock and its block now share one fate. Before a signer saves a lock, it copies the block into `votes` (`internal/node/locked.go`). After a loss of `data` it takes the block from there,
checks it again, and serves it to the producer. No rule of voting changed.

Letting the lock go was rejected. The block may have been signed, and confirmed by a gateway that is away. It would take a new vote, by which a quorum says that it has not signed the block and never will,
and signers on old disks would cast that vote in good faith.

**Tests.** `TestBlocksGoOnWhenEveryCopyOfALockedBlockIsLost` and `TestACrashWhileALockedBlockIsCopiedLeavesTheCopyBeforeIt`.
`TestASignerThatLostOnlyItsBlocksStillVouchesForWhatItSigned` now deletes the copies too, since its signer would otherwise catch up from them.

**Cost.** A signer writes each block twice, and `votes` holds two blocks. The copy delays the lock, and the signer's other messages. On a busy machine the median was 0.4 ms for an empty block,
4.5 ms for 10,000 transfers and 12 ms for 50,000; the worst of 41 was 57 ms. A block of 120 MiB took 0.08 s, or 0.6 s while the file grew. The two files keep the size of the largest blocks.

A signer whose disk is full, or whose `votes` has no room for the block, tries no copy and votes without it. If the copies are gone as well as `data`,
[the guide](../../docs/operate/recover.md#a-lost-quorum) says how operators give the block up. `TestOperatorsCanGiveUpALockedBlockThatIsLost` plays that.

At first a signer also voted on after a copy had failed. It now [stops](bug-storage-failed-copy-of-a-locked-block.md).
