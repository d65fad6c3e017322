# The simulated base chain did not start after some power losses

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** By reading, and then in a test: a file system kept the end of the last, unsynced write and left zeros in its middle. The base role
refused to start, and said to start a new network.

**The cause.** Only a last line with no end was taken for torn.

**The fix.** A line with zeros among the last five is cut off, with those after it. If such blocks had been shown after all, that is a reorg of at
most five.

**The test.** `TestARestartDropsLastLinesWithAHoleAndRefusesOlderDamage`.

**What it cost.** Nothing.
