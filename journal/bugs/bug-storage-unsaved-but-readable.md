# What could be read back was taken for saved

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** On real processes and ext4, writes failed for a moment on every node but the producer. They stopped, were restarted without a reboot, and confirmed the block whose sync had failed.
A power cut then took it from all of them, and the producer had lost its `data`. 237 confirmed payments were gone.

The same mistake was in two other places. When each write of a gateway to a folder bucket was failed in turn, on a simulated disk, it sometimes vouched for a segment that a power loss then took.
And a snapshot took over the keys of one that had failed, and did not write those that it could read.
A client's file of payments had it too, as was found by reading: opened again after a failed sync, it showed a line that a power loss would take, so a payment could be made twice.

**Cause.** Each took a successful read as proof of a successful write. Once a sync has failed, Linux goes on showing the pages and counts them as clean, so the sync at the next start saved nothing.
A manifest whose folder was not synced was adopted at the next try, as if another gateway had written it.

**Fix.**

- A log that opens copies its last file, and any older one that is [marked](bug-storage-clock-hides-failed-sync.md), and renames the copy into place. A new file has new blocks on the disk, and owes nothing to what the failure left of the old ones.
  With no room for the copy, it writes the file again in place, and then has Linux forget the file's pages. So what it shows is what the disk has.
- A snapshot takes over only the keys of one that was completed.
- A gateway syncs a segment's folder, and those above it, before it vouches for the segment or drops its own copy.
- The Go client and the simulated base chain write their lines again in place when they open their files. The TypeScript client writes a copy, and renames it into place.
- The copy of the base chain is synced after each MiB, and a start writes its last MiB again. Its blocks could be fetched again, but a power loss long after the failure cut the copy off there.
- The command line syncs the folder of a payment's ref each time it uses the ref, and not only when it makes it.

The vote journal and `data/witness` already wrote their values afresh at each start. A locked block's copy is checked against its hash.
Keys, evidence and the buckets' names get their file's name only after a sync has succeeded.

**Flaws of the first fix.**

- The clients cut off the lines whose sync had failed. A client that was killed during that sync cut off nothing. And a TypeScript client whose lock had lapsed could cut off a line that its successor had sent.
- A TypeScript client wrote its lines again only after it had checked them all. If it was frozen meanwhile, and Linux forgot a line whose sync had failed, it wrote that line over one that its successor had sent.
  That has [its own page](bug-clients-frozen-store.md).
- Of two files that were changed in one tick of the kernel's clock, a start copied only the later, though the earlier may be the one that failed. It no longer goes by dates.
- The copy leaves out pages that cannot be read. If the disk was only away for a moment, the copy made that damage last. The start now fails if such a page can be read after all.

**On real ext4** (Linux 7.3, a loop device whose writes failed for a moment), each program opened a file whose sync had failed, and the disk was then mounted afresh.
The Go client and the simulated base chain lost their lines before this fix, and kept them after it, as did the TypeScript client.
Writing in place saved the bytes in every case that was tried: on a full disk too, and with `nodelalloc`, `dioread_lock`, `data=writeback` and `data=journal`. No other kernel or file system was tried.

**Tests.** `TestARecordWhoseSyncFailedIsSavedBeforeARestartShowsIt`, `TestASnapshotTakesOverNoKeysFromOneThatWasNotCompleted`, `TestWhatIsVouchedForSurvivesAPowerLossWhicheverWriteFailed`,
`TestARecordThatAFullDiskCannotSaveInPlaceIsNotShown`, `TestReadsThatFailOnlyDuringAStartCostNoRecord`, `TestARefIsNotUsedUntilItsFolderIsSynced`,
`TestBlocksWhoseSyncFailedAreSavedBeforeARestartShowsThem`.
`TestOpeningAStoreWritesItsLinesAgain`, `TestARestartWritesTheHistoryAgain` and TypeScript's "writes its lines again when it is opened" show the write, and model no failing disk.
`TestOpeningAStoreWritesEveryByteAgain`, `TestAStoreOpensOnlyOnceItsFileIsSynced` and their TypeScript twin show that all of it is written and synced.

**Cost.** Each start writes up to 32 blocks again, or 64 after a repair: by calculation about 50 MB at 5,000 transfers a second. On a full disk that never writes in place, such as ZFS, a node needs that much room to start.
A snapshot after one that was cut short writes all its keys.
A gateway makes a few more syncs for each 64 blocks.
A client writes its whole store once each time it opens it, which is about 400 bytes for each payment that it has made.
On busy cores, a store of a million lines (378 MB) opened in 6 to 9 s in Go, of which writing and syncing took 0.4 s, and in about 8 s in TypeScript.
