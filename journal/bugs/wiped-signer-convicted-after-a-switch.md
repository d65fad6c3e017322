# A signer that was wiped just before a switch could be convicted of voting twice

**Found by** [reading the rules for lost votes](wrong-alarms-after-a-loss.md#a-wiped-signer-is-convicted), by a model that wrote none of them.

**How it showed.** The signer had pledged above a switch block, on a branch that was dropped, in a turn that nobody told it of. It lost its votes, and pledged there again in the new epoch.

**The cause.** After a change of signers it fenced off only the turns that it knew of. After a change to slower blocks it counted its wait by the new, narrower window.

**The fix.** We had thought that the unknown turn could be any, and that to fence off all would stop a set that needs the signer. But a turn opens only once a quorum has saved the one before, and the signer hears from a quorum. So that turn is at most two rungs above the latest that it is told of, which is also how a producer tells what it may have led. The fence now reaches that far. Its height goes by the old epoch's window. No format changes.

**The cost.** A new set that needs the wiped signer makes its first block up to three hand-offs later.

**What failed.** After a change to slower blocks we first had the signer sit the old window out. That is exact, but takes up to 15 slow blocks, and 10 of 3,000 simulated networks then missed their time to recover. Assuming the widest window where the signer had not seen the switch stopped some for good.

**What is left.** A signer that comes back only after such a change hears of the new epoch's turns alone, which begin again at the switch block's. If it had voted three rungs or more above those, the fence is too low. No fence can be right there and also let a needed signer vote. Votes that name their epoch would end it, and need a rule version.

**The tests:** `TestAWipedSignerCastsNoSecondVoteAfterAChangeOfSigners`, which had been expected to fail, and `TestAWipedSignerCastsNoSecondVoteAfterBlocksBecomeSlower`.
