# A test counted a first repair as a retry

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** `TestDamageThatNobodyCanMendStopsNeitherPruningNorMerging` failed about one run in 110, at 59b8f94 too: "each try asks for one block".

**Cause.** It counts the questions to peers in the 21st minute, and takes all for retries. But the scrub starts at a random segment. In each failure that we traced, a segment had its first repair in that minute, which rightly asks for every block.

**Fix.** The test also waits until all eight damaged segments have had their first repair, and fails if one never does. The minute and its limit are the same. No product code changed.
