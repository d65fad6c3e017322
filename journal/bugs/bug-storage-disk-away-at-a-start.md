# Half a second of failed reads at a start erased the newest blocks

**How it showed.** Every node restarted while, for 500 ms, every read of its blocks failed and writes worked. All started at height 0. The disks were sound, but 20 confirmed blocks never came back.

**Found by** the check from outside, on real processes.

**Cause.** At each start a log replaces its newest file with a copy, and leaves out the pages that cannot be read. It asked for those only once more, a moment later, before it took them for bad sectors.

**Fix.** Before that second try, the log writes a byte to the copy, and reads it back from the disk. If that fails, the disk is away: the node refuses to start, and changes nothing.

A disk that hides just one file, and answers for others, looks exactly like one with bad sectors, which must not stop a node. So the copy still takes its place, but the old file [is kept](../../internal/chain/doc.go) beside it.
At first only an operator could put that file back. The node [now reads it](bug-storage-unread-files-stay-hidden.md).

**Test.** `TestADiskThatAnswersNoReadForAWholeStartLosesNoRecord`.

**Cost.** A node whose disk is away as it starts must be started again. A file with a bad sector takes its room twice, until its blocks are dropped or an operator deletes the old one.
