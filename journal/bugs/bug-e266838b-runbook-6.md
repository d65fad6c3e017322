# A private network that lost its producer's key had stopped for good

runbook-6. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** Every signer approved a new producer, and no block came.

**Cause.** Only a block could make the new producer a reader, and only a reader could make a block.

**Fix.** The readers that an approved switch names count as soon as a node holds that switch. A quorum has then agreed to them, and an approval cannot be withdrawn. The newcomer catches up, wins an election, and makes the block that lists it. A node that is behind the base chain admits nobody in this way, since retired keys can approve anything there.

**Cost.** If another switch takes that one's place, its readers have read the chain until then.

**Test.** `TestAnApprovedNewcomerCanMakeTheBlockThatListsItOnceTheProducersAreGone`.
