# Retired keys stalled a node that started on an old disk

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A gateway started below a switch that had long been final. The retired keys sent it 2,000 pledge certificates of blocks that did not exist, and left. It never
got another block.

**Cause.** The rules sent for the block of every pledge certificate at the next height, and each fetch lasted until the tip moved. The fetches took every call on every link, so the calls
for heads timed out behind them.

**Fix.** Only the four with the latest turns are fetched (`shedPledged`). A producer needs only the latest. Retired keys could still have such a node write valid blocks of theirs to its
disk, which has [a page of its own](bug-switches-retired-keys-fill-a-disk.md).

**Test.** `TestRetiredKeysCannotKeepANodeBusyWithBlocksThatDoNotExist`.

**Cost.** None while less than 40% lies, unless five different blocks at one height have pledge certificates and the node holds none of them.

**Later: the fix was not enough.** On real links, retired keys that stayed connected and sent ten certificates a second, each for a later turn, kept a node at its old block for all of a run of 40 s.
Each certificate replaced one fetch with another, and those used up the calls that honest peers allow a node that is not listed. Five certificates alone made a start take 18 s, and not 8 s.

A node now sends for no block while it has not read the base chain, or while the anchors say that it needs later ones. Catching up fetches those. The same attacks then cost nothing: 8 s.
`TestANodeThatIsCatchingUpToAnAnchorLooksForNoBlockThatItsOldSignersName` shows it.

That does not guard a node that wakes from a pause, since it must fetch heads before it can judge the anchors. A hundred certificates a second kept such a node at its old block for all of a run.
So a node also asks its peers for the next block at most 100 times at one tip, and then five times a second (`searchLimit`). It then caught up in 13 to 15 s, against 7 s with no attack.
`TestSearchesForBlocksThatNobodyHasLeaveCallsForCatchingUp` shows the limit.
The limit also covers a node whose wait for the anchors has run out. When honest peers came back after 70 s, such a node caught up in 12 s, against 2 s with no attack.

**What those cost.** After a long stall, a block that must be fetched can come about 0.2 s later. The wait for the anchors used to end after a minute. [It no longer does](bug-switches-retired-keys-fill-a-disk.md), and so guards a node that wakes too.
