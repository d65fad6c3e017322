# TypeScript's `reached` called a rejected payment paid, if the goal was misspelt

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** From JavaScript, `reached("rejected", "Final")` was true, and so was `reached("pending", null)`. A goal that is read from a config file can be either. The client's own calls refuse such a goal.

**Cause.** An unknown goal ranked as low as a status that is not paid.

**Fix.** No status reaches an unknown goal.

**Test.** "a payment that is not made has reached no goal, even one that is misspelt".

**Cost.** None.
