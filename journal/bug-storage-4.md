# One lying gateway made signers drop blocks that were in no bucket

**How it showed.** Of two gateways, one said that it had everything. A signer with under a tenth of its disk free dropped blocks that the honest one had not archived.

**Cause.** `releasable` settled for one gateway's word when the disk was low, and the liar could bring that about.

**Fix.** That exception is gone. With four or more keepers, all but one must vouch. A gateway that is away is taken to share a renamed bucket with those that it shared it with
before, so that one dead gateway of three on one bucket stops nothing.

**Tests.** `TestNoShortageOfDiskLetsOneLiarMakeASignerDropABlock`, `TestASignerReleasesOnlyWhatEnoughGatewaysKeep`, `TestAGatewayThatIsAwayStillSharesABucketThatIsRenamed`.

Two liars used to be enough, however many gateways were listed. Now no number of them is, if two honest gateways have buckets: `TestNoLiarsMakeASignerDropWhatTwoHonestGatewaysLack`
tries every mix of their claims. Two liars of three still are, which is the price of going on while one of three is dead.

**Cost.** Availability. Where two gateways keep history, one that is dead now fills the signers' disks, and payments then stop until it is back or unlisted.
[storage-6](bug-storage-6.md) keeps that from being permanent. A signer that has restarted does not know a dead gateway's bucket, so it waits if all the others share one.

**Still open.** Both tests are marked as expected to fail.

- `TestTwoLyingGatewaysOfThreeCannotMakeASignerDropABlock`. No fix keeps both promises. The signer hears two gateways vouch and one not, just as when two are honest and the third
  is dead, and it must then drop the block. A proof of custody would not help, since the liars can delete the block once they have given it.
- `TestASignerThatRestartsStillKnowsThatADeadGatewaySharesABucket`. To assume that the dead one shares the bucket would drop blocks on one copy when it has the only other bucket.
  A file of the names would mend a restart, but not a new disk. It was not built, since this costs only disk and is warned of.
