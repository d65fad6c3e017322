# The chain stops if every copy of a locked block is lost

**This is open.**

**How it showed.** Four signers locked on a block while the gateway was down. They and the producer then lost `data`, and kept `votes`. All came back and were active, and no block was signed.

**Cause.** A signer that is locked pledges for no other block, and nobody can propose this one again. Since [rules-1](bug-rules-1.md), one such signer is enough: the others are held to its lock
as they come back, even if their own loss of votes was accepted.

**Why the lock stays.** A block that is locked may have been signed, and confirmed by a gateway that is away. Dropping the lock after some time would replace it.
A cure needs a new vote, by which a quorum says that it has not signed the block and never will. That has not been built.

**The way out** is in [the guide](../docs/operating.md#a-lost-quorum): every signer deletes `votes`, and 70% accepts the loss. `TestOperatorsCanGiveUpALockedBlockThatIsLost` plays it.

**Test.** `TestBlocksGoOnWhenEveryCopyOfALockedBlockIsLost`, which is expected to fail.
