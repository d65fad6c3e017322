# Once every signer had had a new disk, losing a bucket ended archiving for good

**Found by** a reviewer of commit 59b8f94.

**How it showed.** No node had the old heads any more. A gateway with an empty bucket could seal nothing, and declaring the blocks lost did not help.

**Cause.** A new disk skips old heads, and only gateways ever fetched them. The archive needs every head from the genesis on.

**Fix.** A running signer fetches the heads that it skipped, newest first, and rests 100 ms after each 64.

**Test.** `TestASignerFetchesTheHeadsThatItSkippedAtItsOwnPace`.

**Cost.** About 8 GB of disk for each year, as on a signer that was never replaced. By calculation a year of heads takes at least seven hours to fetch. They are read once more after each start, at the same pace.
