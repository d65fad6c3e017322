# A far notifier that waited for final fell behind quick blocks

services-9. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** With 50 ms blocks and gateways 220 ms away, it read 15 of each second's 20 blocks.

**Cause.** A group had at most 16 blocks, and takes about five round trips.

**Fix.** A group has as many blocks as are made in 3 s, and at least 16. The bound on its transfers stays.

**Test.** `TestAFeedKeepsUpWithQuickBlocksFromAfar`.
