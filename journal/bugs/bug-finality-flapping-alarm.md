# `blocks_missing` was lifted while the blocks were still missing

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A node that went back and forth between links and heads lost the alarm at each change, and raised it again two minutes later.

**The cause.** To judge anchors again, the tracker forgets them for a moment. It took that for holding every anchored block, and it took each link that it judged again for progress.

**The fix.** The highest anchor that has been valid counts until all are judged, and only a higher one is progress.

**The test.** `TestJudgingTheSameAnchorsAgainDoesNotLiftTheAlarmForMissingBlocks`. `TestAReorgThatDropsTheAnchorLiftsTheAlarmForItsBlocks` shows that the alarm still ends with its cause.

**What it cost.** Nothing.
