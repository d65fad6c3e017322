# Wrong bytes that a start read replaced a sound file of blocks

**How it showed.** One read gave zeros, with no error, while a log was opened. The records that lay there were gone for good, though the disk had held them whole.
If no other node had those blocks, they were lost.

**Found by** a developer, reading the code of [the fix for wrong bytes](bug-storage-wrong-bytes.md). A second developer showed it in a test of the package.

**Cause.** A start replaces each log's newest file with a copy, [in case its last sync failed](bug-storage-unsaved-but-readable.md). Nothing checked the copy. With no room for one, the start wrote what it had read over the file itself.
Dropping the heads of an abandoned chain had the same flaw: it left out every lower head that it had misread. So had the conversion of an earlier version's files.

**Fix.** A copy replaces its file only if every record in it is intact. Otherwise the file stays, and only its intact records are written again, in place. A full disk is treated the same way.
A drop or a conversion that leaves out damage keeps the old file as an `.unread` file, which the node goes on reading, in either format.

**Tests.** `TestWrongBytesThatAreReadWhileAFileIsWrittenAgainCostNoRecord`, `TestWrongBytesThatAreReadWhileAFileIsConvertedCostNoRecord`,
`TestAnEarlierVersionsFileThatReadsAsZerosForAWholeStartLosesNoRecord` and `TestARecordWhoseSyncFailedInADamagedFileIsNotShownUnlessItIsSaved`.

**Cost.** A start reads each log's newest file twice. In a file with lasting damage, a failed sync is now made good only as on a full disk: the node writes in place, and has Linux forget the file's pages.
Dropping from a damaged file, or converting one, needs hard links, and keeps its space in use.
