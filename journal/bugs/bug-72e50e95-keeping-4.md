# A signer that had fetched all history again still said that it was archived

- **Found by** a model that tested [the fix of storage-7](bug-72e50e95-storage-7.md), and wrote none of it.
- **How it showed:** Signers fetched all history with `retention = "all"`, the buckets were given up, and the setting was taken out again. New disks, one at a time, then fetched no old block.
- **Cause:** That fix. Its record only ever rose, where the first file's name had also fallen.
- **Fix:** A signer that starts with `retention = "all"` sets its record to 0.
- **Test:** `TestASignerThatHasKeptEveryBlockNoLongerSaysThatSomeAreArchived`.
- **Cost:** None.
