# A link that a node failed to make was never made again, and new nodes then waited for good

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A node took the shortcut, and later lost its `finality` folder. An empty node that had only such peers stayed at block 0. Random
runs ended the same way with no folder lost.

**The cause.** A node that has skipped heads cannot make the link of its first head, and did not keep a peer's. In the second case a peer had not kept
a link, so the next node judged that anchor by heads, skipped them, and had neither to pass on.

**The fix.** A node asks for the link of its first head, and keeps it. Where no peer has kept a link, a node has one made from a
peer's heads before it falls back on the heads themselves. So a node that skips heads has the link of every anchor below them.

**The test.** `TestANodeThatRebuiltItsLinksCanStillStartTheNext` and `TestALinkThatNoPeerKeptIsMadeForANodeThatWillSkipItsHeads`.

**What it cost.** One more round of calls for each old anchor whose link no peer has kept.

## A node that had no peer at first

**How it showed.** The first fix waited 5 s for that link, and never asked again. It worked, but could not start an empty node by itself.
The same went for the link of an anchor that skips a switch, just above its first head.

**The fix.** The tracker lists the links that it lacks and cannot make (`MissingLinks`), from what is on its disk, so a restart forgets nothing. The syncer asks for them in
the background, after 5 s at first and at last every five minutes. The tracker no longer waits.

**The test.** `TestANodeThatRebuiltItsLinksWithNoPeerAtFirstCanStillStartTheNext`.

**What it cost.** Where no peer has such a link, two rounds of calls every five minutes.

**A flaw of that fix.** Once the syncer had found no link missing, it did not look again before a restart. So a link that rotted afterwards stayed lost. It now looks every five minutes.
The test is `TestTheLinkOfTheFirstHeadIsFetchedAgainWhenItRots`.
