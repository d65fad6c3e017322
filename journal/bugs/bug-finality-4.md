# Retired node keys, or a stranger who came first, held an empty node with a snapshot

**Found by** a reviewer of commit 59b8f94.

**How it showed.** An empty node stayed at block 0 for a simulated hour, with a link to the present signer, because the founders' node keys offered
other snapshots. A stranger that was its only peer at the moment of the survey held it for four minutes with a snapshot of two pieces, and could have
for days with a full one.

**The cause.** Peers were weighed by the signers of the node's own tip, which for an empty node are the genesis's. And a fetch was never reconsidered,
so whoever alone had a snapshot set its pace.

**The fix.** A node dials and weighs the newest signers that the anchors name, and counts retired ones as strangers. During a fetch it surveys its
peers every 20 s, and gives up a snapshot that under a third offer for one that more do.

**The test.** `TestRetiredKeysCannotStallAnEmptyNodeWithASnapshot` and `TestAStrangersSnapshotIsGivenUpOnceMembersOfferAnother`.

**What it cost.** One small call to each peer every 20 s of a fetch. A fetch that outlasts its snapshot at most peers now starts again with the next,
where it might have finished from the few that were left.
