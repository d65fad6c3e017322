# A rival raised no alarm if its hash had first been certified at a final height

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Keys certified a rival's hash at a height that was final, which is only kept as evidence. The true rival, above the final height,
then halted nobody. It takes 40% of the weight lying.

**The cause.** Rivals were told apart by their hashes alone, so the second passed for known.

**The fix.** They are told apart by height and hash.

**The test.** `TestARivalsHashThatWasFirstCertifiedAtAFinalHeightStillHalts`.

**What it cost.** Nothing.
