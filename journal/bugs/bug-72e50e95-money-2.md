# A batch of 8,192 valid transfers was refused whole

**Found by** a model that tested currencies and shared accounts, and wrote none of them.

**How it showed.** 8,192 payments from a 3-of-5 treasury, with memos of 64 bytes, got `too_large`.

**Cause.** A batch's body was limited to 8 MiB, which is 510 bytes for each transfer. A transfer can have 692.

**Fix.** The limit is worked out from the most transfers and the largest one, and comes to 11 MiB. A wait is now also charged for what its transfers take beyond a plain one.

**Test.** `TestAFullBatchOfTheLargestTransfersHasAResultForEach`.

**Cost.** One request may hold 3 MiB more. The bound on all of them together is the same.
