# A node that once had a new disk never scrubbed the older blocks that it fetched

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** A bad sector in such a block outlasted a start, and the doctor passed. The other signer got a new disk, and the block was nowhere.
- **Cause:** The scrub ended at the first head, which stays where the node skipped to. And a gap counted as filled by any record that had the right header, even the damaged one that had made the node take a snapshot.
- **Fix:** The scrub keeps a set of the heights that it has yet to read. A start adds all that it does not replay, and a gap is added once it is filled. The doctor fails while a block that may be in no bucket is unread or damaged. Before, it passed even a node that knew of damage.
- **Test:** `TestBlocksThatANewDiskFetchedAreReadBackAtEachStart`, `TestADamagedBlockThatASnapshotPassedIsNotCountedAsFetched` and `TestANodeWhoseOnlyCopiesAreDamagedOrUnreadIsNotCalledWorking`.
- **Cost:** After a start the doctor waits while those blocks are read, at 8 MiB or 1,024 blocks a second. With no keepers that is all history. `/readyz` does not wait.

The scrub still runs once for each start, so damage that comes later is found only by a read or the next start.
