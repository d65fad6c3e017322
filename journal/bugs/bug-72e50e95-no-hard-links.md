# On a disk with no hard links, a node stopped at its second snapshot

- **Found by** a model that compared the code with its libraries, and wrote none of it.
- **How it showed:** With a disk that refuses links as exFAT does, the second snapshot failed.
- **Cause:** Linux says `EPERM` there, and the library copies only after other errors.
- **Fix:** The file of keys is copied then too.
- **Test:** `TestSnapshotsAreTakenOnADiskWithNoHardLinks`.
- **Cost:** On such a disk each snapshot writes all the keys.
- **What is left:** Two other places make links, and fail with a clear error. A bad sector in a log needs [a rename by hand](bug-storage-unread-files-stay-hidden.md), since no copy can keep what cannot be read. And no secret key is made on such a disk.
