# A wait whose pass ended said `not_found` of a confirmed payment

keys-3, found by a model that tested e266838b and wrote none of the code.

**How it showed.** The shop's pass expired during its wait.

**Cause.** A transfer that a pass may not see is treated as absent, and only look-ups did not judge the pass again before they answered.

**Fix.** `reply`, by which every wait answers, judges the pass again.

**Test.** `TestAWaitWhosePassEndsIsRefusedAndDeniesNothing`.
