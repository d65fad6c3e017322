# A bundle named a hole that lay beyond whole payments, and `Incoming` then skipped them

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Blocks 64 to 127 were lost with their heads, and the signers had changed in block 101. A shop that read from block 1 was told of that hole,
went on from block 128, and never credited the 63 payments before it.

**Cause.** The proof of a retired set's block leads to the block in which the set retired, and that path needs the lost heads. So does a proof whose anchor names a lost block.
The bundle passed on the hole that the proof met.

**Fix.** A bundle ends before a block that it cannot prove. If that is its first, it says `unavailable` and names no hole, so the client asks another gateway.
And such a hole no longer costs those proofs. The few hashes that the path needs are also kept outside the segment, as `switches/HEIGHT` in the bucket, and
a later final anchor stands in for one whose block is lost.

**Test.** `TestABundleNamesNoHoleThatOnlyAProofMeets` and `TestASegmentThatIsLostWithItsHeadsCostsNoProofOfAnEarlierBlock`.

**Cost.** One more object of at most 192 bytes for each change of signers.

**What is left.** That object is written when its segment is, so a segment that an earlier build wrote has none, and it is not written again if it alone is lost. If both are missing,
the retired set's proofs are `unavailable` at that gateway, and no payment is skipped.
