# After an outage, payments from shared accounts kept blocks tiny for a minute

**Found by** a model that tested the making of blocks, and wrote none of it.

**How it showed.** After 12 s with no quorum, blocks held a few hundred payments from 3-of-5 accounts. The backlog grew, and honest producers lost their turns.

**Cause.** The producer's window counts weight, but signers began their checks by the count of transfers. A window of heavy transfers drew no report, and only reports open it.

**Fix.** Signers begin their checks at the same marks of weight at which they report.

**Test.** `TestAWindowOfHeavyTransfersDrawsAsManyReports`, in internal/blocks.

**What is left.** A head has no weight. So a signer still judges by the count whether it is overworked, and notices that later under heavy transfers.
