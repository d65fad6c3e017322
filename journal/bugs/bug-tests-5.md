# A fuzz target never checked a receipt behind a switch

**Found by** a reviewer of commit 59b8f94, by repeating and fuzzing its tests.

**How it showed.** `make fuzz` failed within seconds in `FuzzEveryValidAnchorGivesAReceipt`: "switch block 3: it does not change the signers".

**Cause.** The test's own `receipt` put every switch in a receipt. A gateway puts in only those that change the signers. No seed got an anchor above block 3, so the short tests passed.

**Fix.** The test builds a receipt as a gateway does. A new seed goes through every switch, and the input that failed is kept as another. No product code changed.
