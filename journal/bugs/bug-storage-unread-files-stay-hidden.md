# Blocks that a start could not read stayed hidden, or were lost, once the disk was back

**How it showed.** Reads failed for ten seconds, from some point in a start. The node came up at height 0, and not at 200, and stayed there on a sound disk. If every node is hit at once, no peer can help.
If only one file was out of reach, a copy without its records replaced it. The old file was kept only the first time, and no node read it. A file of an earlier version was then never converted.

**Found by** a developer who tried to break [the fix before it](bug-storage-disk-away-at-a-start.md), and by a test that begins the failure at each read of a start in turn.
A tester of the fixes to storage found the scan that is never made again, on real processes: it stopped a chain until a restart, and had a gateway drop blocks that its bucket lacked.

**Cause.** Nothing tells a bad sector from a read that will work later, and each part of a start took its first answer for the last: the copy of a log's newest file, the scan of an older one, the replay, and the choice of a snapshot.

**Fix.** The node no longer has to tell them apart.

- A copy that lacks pages replaces a file only once that file has [a second name](../../internal/chain/doc.go) that is saved. That holds each time, and reads fall back on those files.
- A running node scans again each file in which a read failed, looks each second for the block after its tip, and loads a snapshot or a balances file that it had passed over once that reads whole.
- Until one start has seen that no file of an earlier version is left, a file that cannot be read stops the start, and nothing is changed.

**Tests.** `TestReadsThatFailForAWhileAtAStartHideNoBlockOnceTheyEnd`, `TestOpeningBalancesThatOneStartCouldNotReadAreLoadedOnceTheyCanBe`, `TestRecordsThatCouldNotBeReadAtAnyNumberOfStartsComeBackUntilTheirSegmentIsDropped`,
`TestAFileThatCannotBeReadIsNotReplacedUntilItsOtherNameIsSaved`, `TestRecordsThatWereDroppedWhileTheyCouldNotBeReadStayDropped`, `TestAnEarlierVersionsFileThatCannotBeReadIsLeftForTheNextStart`.

**Cost.** A file with a bad sector is read again once a minute, in the background, for as long as it is kept. So blocks can stay hidden for up to a minute after a long failure has ended.
On a file system with no hard links, a bad sector in the newest file stops the node until an operator renames that file, as the error says.
