# Retired keys could fill the disk of a node that was behind

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** It was suspected after [switches-2](bug-switches-2.md), and then played. A running gateway saw the anchor of a switch, and reached only the retired signers.
They certified ten different valid blocks at its next height, and served them. It fetched all ten, and wrote them to its disk. Only the limit of five searches a second bounded that,
for as long as no honest peer was in reach.

**The cause.** A node sent for any block with a pledge certificate once it had judged the anchors at its start, unless a valid anchor lay further on. An anchor whose heads
it still lacked did not count. And even below a valid anchor, it sent for the block after a minute, in case the base chain had dropped that anchor.

**The fix.** A node sends for a block only once the tracker admits it, which it must before the block can be committed anyway. Below a valid anchor that is one block at each height.
While an anchor waits for its heads, or the base chain is unread, it is none. The wait of a minute is gone, since the tracker admits blocks again as soon as a reorg drops the anchor.

**The test.** `TestRetiredKeysCannotFillTheDiskOfANodeThatIsBehindWithValidBlocks`. `TestANodeThatIsCatchingUpToAnAnchorLooksForNoBlockThatItsOldSignersName` used to demand
the search after a minute. It now demands none until the anchor is dropped, and one then.

**What it cost.** A signer that may not commit a block, because it has been out of touch with the base chain for six intervals, no longer votes for it either. So such a stall begins one block sooner.
