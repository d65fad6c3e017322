# `quillway status` exited with 0, however far statuses lagged the base chain

core-3, found by a model that tested e266838b and wrote none of the code.

**How it showed.** Over 30% of the weight lost its base node. The command printed the alarm, with a base tip that was 23 blocks old, and exited with 0.

**Cause.** It asked only whether the gateway was behind the mark, and not whether the mark was behind the base chain.

**Fix.** It exits with 2 while `finality_lags` is raised.

**Test.** `TestStatusFailsWhileStatusesLagTheBaseChain`.
