# A list of blocks that waited for the bucket was not charged for

**Found by** a reviewer of commit 59b8f94.

**How it showed.** On a gateway that had skipped old heads, 200 requests for `/v1/blocks?limit=1000` kept 39 MiB, and were charged for 6 MiB.

**Cause.** `listBlocks` made its page, and then waited up to 4 s for the bucket, with no charge for the page.

**Fix.** The page is charged first, at 6 KiB a block.

**Test.** `TestAListOfBlocksIsChargedWhileItWaitsForTheBucket`.

**Cost.** About 40 pages of 1,000 blocks can be made at once. Beyond that the client with the most gets `overloaded`.
