# One lying gateway made signers drop blocks that were in no bucket

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Of two gateways, one said that it had everything. A signer with under a tenth of its disk free dropped blocks that the honest one had not archived.

**Cause.** `releasable` settled for one gateway's word when the disk was low, and the liar could bring that about.

**Fix.** That exception is gone. With four or more keepers, all but one must vouch. A gateway that is away is taken to share a renamed bucket with those that it shared it with
before, so that one dead gateway of three on one bucket stops nothing. That rule was [later narrowed](bug-storage-dead-gateway-moved.md).

**Tests.** `TestNoShortageOfDiskLetsOneLiarMakeASignerDropABlock`, `TestASignerReleasesOnlyWhatEnoughGatewaysKeep`, `TestAGatewayThatIsAwayStillSharesABucketThatIsRenamed`.

Two liars used to be enough, however many gateways were listed. Now no number of them is, if two honest gateways have buckets: `TestNoLiarsMakeASignerDropWhatTwoHonestGatewaysLack`
tries every mix of their claims. Two liars of three still are, which is the price of going on while one of three is dead.

**Cost.** Availability. Where two gateways keep history, one that is dead now fills the signers' disks, and payments then stop until it is back or unlisted.
[storage-6](bug-storage-6.md) keeps that from being permanent.

**A flaw in that fix.** A signer that restarted forgot a dead gateway's bucket. If the other two shared one, it dropped nothing more, since the dead one might have had the only other.
It now keeps the names in `data/bucket-names`. With a new disk it asks the other signers, and believes those with over 30% of the weight that all the listed gateways share the bucket.
`TestASignerThatRestartsStillKnowsThatADeadGatewaySharesABucket`, `TestANewDiskLearnsFromEnoughSignersThatADeadGatewaySharesABucket`.
A gateway that has never named its bucket to so many signers may have another, so they still wait for it. A signer that was away while a gateway moved to a bucket of its own goes by the old name until it hears that gateway.

**Two liars of three were fixed later,** when signers began to wait for [every keeper](../keepers.md). That replaced the rule and the tests above, and `data/bucket-names`.
Until then the bug was thought to have no fix, by this argument, which assumes that one dead gateway of three must stop nothing.

Take gateways A, B and C. In one case A and B are honest, and C is dead, so the signer must drop the block. In the other, A and B do all that honest gateways do until the signer has dropped it,
and then delete it, while C is cut off. Up to the drop, the signer gets the same messages in both cases, so it drops in both. No proof of custody helps, since A and B do hold the block when they are asked.

A signer could wait for C only while C answers. That would let C alone stop payments, by answering that it has nothing, as it also does honestly when its bucket is down.
And the two liars would lose nothing but the need to wait until C is away.
