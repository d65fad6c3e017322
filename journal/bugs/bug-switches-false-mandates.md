# Retired keys could fill the room for false mandates

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** By reading. A node that was behind a switch kept every false mandate that the retired set showed it. It has room for 64, for good,
so later evidence was not kept.

**The cause.** The open turn's mandate is checked against the signers of the node's tip, which may have retired.

**The fix.** A node keeps such a mandate only while it has read the base chain, and the anchors name no newer signers than its tip's. Mandates in
committed blocks are checked as before.

**The test.** `TestANodeThatIsBehindASwitchDialsTheNewSignersAndKeepsNoMandateOfTheOld`.

**What it cost.** A node that is catching up can miss a false mandate that is in no block. Nodes that are up to date keep it.
