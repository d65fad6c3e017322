# A read that failed once could cost a log two saved records

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** In a random search over failed calls and restarts, a record whose append had succeeded was missing at the next start.

**Cause.** A scan takes what it cannot read for damage, and carries on. If that was the end of an older file, the next frame went three bytes before the end, over the last record. A later scan that could read the file
then hopped over the start of the new frame too. And to drop the heads of an abandoned chain, a log copied those that stay, and left out for good any whose read had failed.

A scan was also kept for good. On real processes, one failed read on each node hid the last blocks from all of them, and the chain halted until they were restarted.
And a snapshot that could not be opened for lack of file descriptors was taken for damaged.

**Fix.** A scan with a failed read is made again. A node that lacks descriptors or permission to read a snapshot refuses to start. Before it writes to a file whose scan had a failed read, or drops part of one, a log replaces the file with a copy, as it does at a start. The copy has zeros for a bad sector, so every later scan agrees.
If a read fails during that copy and then succeeds, the log makes the copy again. A second such failure stops the node, and changes nothing.

One failed read at a start also cut the copy of the base chain short, so that a node could forget the heaviest fork. It now reads such a record again.

**Tests.** `TestAReadThatFailsOnceAtAStartDoesNotLoseTheHeaviestFork`, `TestAReadThatFailsOnceCostsNoRecordAtTheNextWrite`, `TestASectorThatCanNeverBeReadStopsNoRepair`, `TestAReadThatFailsOnceInAScanHidesNoRecord`,
`TestASnapshotThatCannotBeOpenedForNowIsNotTakenForDamaged`.

**Cost.** Such a write waits for the copy of one file. With a bad sector in that file and no room for the copy, the node stops.
