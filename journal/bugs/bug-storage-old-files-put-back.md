# A backup from before the upgrade, put back over `data`, left a gateway that answered no look-up

**How it showed.** A gateway was upgraded, and ran for 70 blocks. An older copy of `data` was then copied over the present one. The gateway followed the chain with no alarm, but answered every look-up with `catching_up`, for good.

**Found by** a tester of the fixes to storage, on real processes. A tester of the operator's tools found that signers and producers were stuck too.

**Cause.** A start converts old files only back to the newest masked one. Every read of an old file behind that gave an error which counted neither as damage nor as a reason to stop.

**Fix.** A log converts such a file when it first needs it. If it cannot, its next write stops the node, with an error that names the file.
Such a folder also has two labels, and an earlier version might have read the older one and gone on. A start now checks every label, and leaves only the newer.

**Tests.** `TestAnEarlierVersionsFileBehindANewerOneIsConvertedWhenItIsNeeded`, `TestAnEarlierVersionsFileThatCannotBeConvertedLaterStopsTheNextWrite`, `TestAFolderWithTwoLabelsIsLeftWithOnlyTheNewer`.

**Cost.** The log's next write waits for the copy of one file.
