# A link that a node failed to make was never made again, and new nodes then waited for good

**How it showed.** A node took the shortcut, and later lost its `finality` folder. An empty node that had only such peers stayed at block 0. Random
runs ended the same way with no folder lost.

**The cause.** A node that has skipped heads cannot make the link of its first head, and did not keep a peer's. In the second case a peer had not kept
a link, so the next node judged that anchor by heads, skipped them, and had neither to pass on.

**The fix.** A node asks for the link of its first head, waits 5 s for it, and keeps it. Where no peer has kept a link, a node has one made from a
peer's heads before it falls back on the heads themselves. So a node that skips heads has the link of every anchor below them.

**The test.** `TestANodeThatRebuiltItsLinksCanStillStartTheNext` and `TestALinkThatNoPeerKeptIsMadeForANodeThatWillSkipItsHeads`.

**What it cost.** One more round of calls for each old anchor whose link no peer has kept.

**Still open.** A node that gets no link for its first head within those 5 s never asks again. It works, but cannot start an empty node by itself. To wait longer would hang it
where no peer has that link. Asking in the background has not been tried. `TestANodeThatRebuiltItsLinksWithNoPeerAtFirstCanStillStartTheNext` is expected to fail.
