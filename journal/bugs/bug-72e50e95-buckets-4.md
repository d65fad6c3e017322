# A restart hid the sound segments below a hole with no heads

- **Found by** a model that tested the buckets, and wrote none of their code.
- **How it showed:** Once the keeper had dropped its old heads, a restart made the hole begin at block 1.
- **Cause:** The head that had checked those segments was gone, and unchecked segments join the blank.
- **Fix:** The gateway's signed note also has the blank's start, and the root of the segments before it. Those that match count as checked. No release wrote the note's earlier form.
- **Test:** `TestSegmentsThatWereCheckedBeforeABlankAreStillServed`.
- **Cost:** 40 bytes in the note.
