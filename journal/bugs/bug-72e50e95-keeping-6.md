# A changed footer of a Parquet file was mended with no alarm

- **Found by** a model that tested [the fix of storage-2](bug-72e50e95-storage-2.md), and wrote none of it.
- **How it showed:** One byte was changed, and the file was written again in silence.
- **Cause:** Any other footer passed for another release's.
- **Fix:** A file of the expected length counts as damaged if it differs at all.
- **Test:** `TestOneRoundOfTheScrubMendsEachObjectAndRaisesTheAlarmForDamage`.
- **Cost:** Another release's file of just the same length would raise the alarm once.
