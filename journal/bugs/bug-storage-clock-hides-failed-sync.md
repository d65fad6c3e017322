# A clock that was set back hid a failed sync

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** On a simulated disk, a record was added to an older file of a log, as when a block is mended or a gap is filled, and its sync failed.
The clock had been set back. After a restart the log showed the record, and a power loss then took it.

**Cause.** A start [writes again](bug-storage-unsaved-but-readable.md) the files whose sync may have failed. It looked for an older one by its date.

**Fix.** No date is read. Before it writes to any file but its last, a log makes an empty file `N.log.unsynced`, and it removes that once the sync has succeeded.
A start writes again the last file and each marked one. A mark needs no sync, since after a power loss a file shows only what the disk has.

**Test.** `TestARecordWhoseSyncFailedIsSavedBeforeARestartShowsIt`, in the cases with the clock set back.

**Cost.** Each write to an older file makes and removes an empty file. Earlier versions ignore a mark.
