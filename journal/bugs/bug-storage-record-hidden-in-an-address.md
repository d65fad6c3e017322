# After one damaged byte, a bidder's address could replace a committed block

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A head holds its ranking, and so up to 128 bytes of each bidder's choosing. In the test those bytes were a frame of the log, with true checksums, that
named a forged block at an earlier height. One bit then changed in the header of the frame around them. After a restart the node gave the forged hash for that height, took the true
transfers for damaged, and accepted the forged block, which nobody had signed, as their repair. Balances stayed right. Only the chain's own package was played, and no whole node.

**Cause.** After a damaged header a scan searches for the next frame, and believed any whose checksums held. Anybody can compute those. The hash of a height was then read from the
newest frame's header alone.

A memo could hide a frame in the same way, and so could a link, which holds a head. A forged frame could also claim the true frames after it as its data, and so hide them.

**Fix.** A record's data is stored under a mask that is drawn at random as the record is written, and kept in its header. Nobody can choose the bytes on the disk, so no data looks like a frame,
except by a chance of 1 in 2^64 at each byte. A secret for each file would do as well, but damage to that secret would cost the whole file. With masks, a damaged byte still costs only its own record.

Files of earlier versions are converted at the start. One with frames after a damaged header is refused and left whole, since it may hold a forged one. A forged frame that an earlier version had already
copied into a sound file cannot be told from a true one.

At first, a conversion that resumed after a crash could erase a file that it had already converted, if that file's first header was damaged or failed to read. It now replaces only a file in which it has found
an old frame: `TestAConversionErasesNoConvertedFileWhoseFirstHeaderIsDamaged`.

Two more flaws of the conversion were found:

- Earlier versions did not refuse the new files. On real processes, they took every record for damage, started at their snapshot 19 blocks back, and wrote to the logs. The data folder is now labelled as format 2
  before anything is converted: `TestReleasesFromBeforeMaskedLogsRefuseAFolderThatThisOneHasOpened`.
- An old file could stay unconverted for good behind a masked one, and its blocks could not be read. That took one failed read of its first header, and such a start is now refused: `TestAReadThatFailsAtAStartLeavesNoFileUnconvertedForGood`.
  Or it took a failed sync of the folder and then a power cut, so a conversion now begins with that sync: `TestAConversionThatIsKilledAndThenLosesPowerLeavesNoOldFileBehind`.

**Two earlier fixes were removed,** since both only judged what a search had found.

- The first compared a head with its neighbours. Tests broke it in five ways, such as two forged heads that vouched for each other.
- The second believed a head in a damaged file only if its certificate held, and read the blocks of such a file whole. Retired keys could still certify a rival to a head that was damaged too.

**Test.** `TestRetiredKeysCannotHideARivalToAHeadThatIsDamagedToo`, `TestAForgedFrameCannotSwallowTheRecordsAfterIt`, `TestNobodyCanChooseWhatLiesOnTheDisk`,
`TestARecordThatHidesInAnotherIsNeverTakenForAHead`, `TestAHeadThatHidesInARankingIsNeverBelieved`, `TestARecordThatHidesInAnAddressCostsNoHeadsAboveIt`,
`TestARecordThatHidesInAMemoIsNeverReadInPart`, `TestARecordThatHidesInAMemoIsNoBody`, `TestARecordThatHidesInALinkStopsNoLinkFromBeingKept`.
For old files: `TestAnEarlierVersionsRecordsSurviveAnyFailureOfTheirConversion` and `TestAnEarlierVersionsFileThatMayHoldAForgedRecordIsRefusedAndAllAreLeftWhole`.

**Cost.** The format changed, and earlier versions cannot read it. A frame is 16 bytes longer, and masking takes about 0.1 ms for each megabyte written or read. A file system can no longer compress the logs.
The first start copies every log once.
