# Damage to the copy of the base chain raised `final_dropped`

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** The last final anchor was deeper than the blocks that are kept in memory, and a read of the copy failed. The node raised an alarm
that said the base chain had been rewritten, and kept it across restarts.

**The cause.** `Fork.Contains` is false after a failed read.

**The fix.** The alarm needs another block at that height, or a heavier fork that ends below it.

**The test.** `TestDamageToTheBaseChainsCopyIsNotTakenForAReorg`.

**What it cost.** Nothing.
