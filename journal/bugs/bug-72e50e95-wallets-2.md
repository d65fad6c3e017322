# The guide's repair of a damaged last line erased a whole payout

- **Found by** a model that tested the fixes of the wallets, and wrote none of them.
- **How it showed:** Five whole lines of confirmed wages were gone after the store was opened.
- **Cause:** The fix of [clients-5](bug-72e50e95-clients-5.md) took every save with no last line for one that was cut short.
- **Fix:** Only a save that ends in the middle of a line is dropped. Disks cut at a sector's edge, so a line that would end at one gets a space.
- **Test:** `TestAStoreWhoseDamagedLastLineWasRemovedKeepsTheRestOfThatSave`, `TestASaveThatIsCutAtASectorsEdgeNeverEndsInAWholeLine`.
- **Cost:** On storage that cuts a write at any byte, a save that is cut just at a line's end keeps its first part.
