# Retired keys stalled a node that started on an old disk

**How it showed.** A gateway started below a switch that had long been final. The retired keys sent it 2,000 pledge certificates of blocks that did not exist, and left. It never
got another block.

**Cause.** The rules sent for the block of every pledge certificate at the next height, and each fetch lasted until the tip moved. The fetches took every call on every link, so the calls
for heads timed out behind them.

**Fix.** Only the four with the latest turns are fetched (`shedPledged`). A producer needs only the latest. Retired keys can still have such a node write valid blocks of theirs to its
disk until its tip moves.

**Test.** `TestRetiredKeysCannotKeepANodeBusyWithBlocksThatDoNotExist`.

**Cost.** None while less than 40% lies, unless five different blocks at one height have pledge certificates and the node holds none of them.
