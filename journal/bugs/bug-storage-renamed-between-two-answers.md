# One bucket could count as two while it was renamed

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Gateways A and B shared a bucket, and C, which lagged, had another. In a test A gave the bucket's old name and B its new one, in the same round of questions. The signer dropped blocks that only that bucket had.
The test plays the two answers, and no whole gateways.

**Cause.** Two gateways never give different names for one bucket at the same time. But a signer waits 3 s for a round's answers, and that is long enough for B to begin with the new name after A has given the old.

**Fix.** An answer that changes a gateway's name vouches for nothing, unless all the gateways share the bucket. By the next round, nobody gives the old name any more.
At first a signer believed the first name that it ever heard from a gateway, so one with a new disk could still be misled. That name now vouches for nothing either, and the signer asks again at once.

**Tests.** `TestOneBucketThatIsRenamedBetweenTwoAnswersIsNotTakenForTwo`, `TestOneBucketThatIsRenamedAsASignerFirstHearsOfItIsNotTakenForTwo`.

**Cost.** After a gateway starts, signers can keep blocks for 3 s more.
