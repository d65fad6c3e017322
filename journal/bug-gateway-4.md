# A bundle named a hole that lay beyond whole payments, and `Incoming` then skipped them

**How it showed.** Blocks 64 to 127 were lost with their heads, and the signers had changed in block 101. A shop that read from block 1 was told of that hole,
went on from block 128, and never credited the 63 payments before it.

**Cause.** The proof of a retired set's block leads to the block in which the set retired, and that path needs the lost heads. The bundle passed on the hole that the proof met.

**Fix.** A bundle ends before a block that it cannot prove. If that is its first, it says `unavailable` and names no hole, so the client asks another gateway.

**Test.** `TestABundleNamesNoHoleThatOnlyAProofMeets`.

**Cost.** None.
