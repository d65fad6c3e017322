# Sound snapshots were deleted because one start could not read them

**How it showed.** Reads of the snapshots gave EIO while a node started, so it began at height 0. Its next snapshot, or a peer's mere offer of one, then deleted both.
After a restart on a sound disk it stood at 65, and not at 200. The blocks below the snapshots had been dropped, so if every node is hit at once, only buckets can bring the balances back.

**Found by** a developer, who looked for failed reads that are taken for damage or absence.

**Cause.** `makeRoom` deleted whatever the node had not loaded, or had withdrawn after a piece read wrongly.

**Fix.** It spares the newest snapshot on disk while that is above the tip, or while no other is kept. The node [loads it](bug-storage-unread-files-stay-hidden.md) once it can be read.

**Test.** `TestASnapshotThatCouldNotBeReadAtAStartOutlivesTheNextOne` and `TestASnapshotThatSeemedDamagedToAPeerStaysUntilAnotherIsWhole`.

**Cost.** A node that has fallen back below a snapshot can hold three until it has passed that height.
