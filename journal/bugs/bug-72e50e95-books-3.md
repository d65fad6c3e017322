# A url that was mended on a slow clock moved a hand-over back

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** An address went from Ana to Bo. His url was then mended on a clock five minutes slow, and her unread deposit was told as his.
- **Cause:** The fix of [later-2](bug-72e50e95-later-2.md) takes such a change on any clock, but its period still ended at that clock's date.
- **Fix:** A change that keeps the holder is dated no earlier than any before it. To do so for every change would let a fast clock's mend put a later hand-over off.
- **Test:** `TestAChangeThatKeepsTheHolderMovesNoHandOverWhateverItsDate`.
- **Cost:** None.
