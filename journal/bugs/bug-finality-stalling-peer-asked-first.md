# A peer that stalled was asked first as often as one that had only lacked an answer

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** By reading. Once an honest peer had lacked one answer, a peer that doles out links one at a time was asked first in every second
round.

**The cause.** `candidate.promise` gave every resting peer the same odds, whatever it was resting for.

**The fix.** A peer that wasted the node's time has a thousandth of the odds of one that only lacked an answer.

**The test.** `TestAPeerThatOnlyLackedAnAnswerIsAskedBeforeOneThatWastedTime`.

**What it cost.** Nothing.
