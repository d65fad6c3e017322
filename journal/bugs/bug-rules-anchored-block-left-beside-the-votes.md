# The chain halted for good, though its last block was still beside the signers' votes

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A block was signed while the gateway was down, and its anchor landed. The signers and the producer then lost `data`. Each signer still had the block
[in `votes`](bug-rules-lost-block.md), yet every node halted with `heads_withheld`, and stayed so. Operators could not have given the block up, since it was anchored.

If the signers had gone on to lock on the next block, they stayed `catching_up` for ever, even with no anchor.

**Cause.** A signer read its copy only once the block's parent was its tip. But it catches up only after it has judged the anchors, and that takes the anchored block's head.
And it read only the copy for its latest lock, though the other file still held the block before.

**Fix.** A signer that needs a head for an anchor looks in both copies first, and so does one that needs a block (`lockedCopy`). A copy is found by its hash and checked as before, so no rule changed.

**Tests.** `TestBlocksGoOnWhenAnAnchoredBlockIsLeftOnlyBesideTheVotes` and `TestBlocksGoOnWhenALockedBlockAndItsParentAreLeftOnlyBesideTheVotes`.

**Cost.** A signer reads the start of two files before it asks its peers for a whole block, or for an anchor's head. The copies hold two blocks, so they are no help to a network that has lost more everywhere.
Nor do they hold signature certificates. If two signed blocks are left only there and the second is anchored, the first has no certificate, and nodes wait with `blocks_missing` until some node's `data` comes back.
