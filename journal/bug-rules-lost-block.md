# The chain stopped if every copy of a locked block was lost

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

A signer whose disk is full, or refuses the copy, votes without it. At first it left the part that it had written, which could keep the disk of `votes` full for good. It now removes that:
`TestASignerThatCannotCopyALockedBlockVotesAndLeavesNoPartOfIt`. If the copies are gone as well as `data`, [the guide](../docs/operating.md#a-lost-quorum) says how operators give the block up.
`TestOperatorsCanGiveUpALockedBlockThatIsLost` plays that.

**Still open.** To vote on breaks the promise that a failed write stops the node. `TestAFailedCopyOfALockedBlockStopsTheNodeAsAnyFailedWriteDoes` is expected to fail.
To stop would mend that, and has not been tried: a signer whose disk of `votes` has no room for a large block would then stop at each one.
