# A cold start replaced blocks that its bucket said it had had

**restores-1. Found by** a model that attacked the fixes to e266838b and wrote none of the code.

**How it showed.** Every machine was lost, and the buckets were copies that had broken off in `tail/`. `verify` failed them. But the network signed other blocks at those heights, and then lowered `end`.

**Cause.** Only the tools read that note. I had kept it from running gateways, for fear of a note that was left too high.

**Fix.** Every reader takes the note at its first listing, so the bucket is unread until the chain has got that far. `set-aside` lowers it, and since anchors-1 so does a new block below it.

**Tests.** `TestAGatewayKnowsThatItsBucketWentFurtherThoughTheNewestObjectsAreGone`.
