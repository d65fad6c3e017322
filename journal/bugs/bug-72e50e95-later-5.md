# A repair that left no last line end erased a whole payout

- **Found by** a model that tested the later fixes, and wrote none of them.
- **How it showed:** A damaged last line was removed with the line end before it. Opening the store then cut five whole lines of confirmed wages.
- **Cause:** The fix of [wallets-2](bug-72e50e95-wallets-2.md) took every file with no last line end for a save that never returned.
- **Fix:** In Go and TypeScript, a last line that lacks only its end gets it back, and is checked like any other. It counts as cut short only at a sector's edge, with more of its save to come. Spaces keep such lines from stopping there.
- **Test:** `TestAStoreThatLacksOnlyItsLastLineEndKeepsEveryLine`, `TestACutAtASectorsEdgeIsNeverConfusedWithARemovedLineEnd`, and one in `reconcile.test.ts`. Three older tests demanded the loss of a save that lacked only its last byte. They now cut two bytes.
- **Cost:** On storage that cuts a write at any byte, a save that is cut just before a line's end keeps its first part.
