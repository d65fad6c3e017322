# After a rival chain, a producer could never lead again

**Found by** a model that tested the core's agreement, and wrote none of it.

**How it showed.** The chain that lost a fork had a switch, and a producer had led after it. Operators followed the guide, which leaves a producer's `votes` alone. That producer was active, but when the other one stopped, no block came.

**Cause.** A start took the journal's mandate unchecked. Its epoch was above the chain's, so no turn seemed later.

**Fix.** As a node becomes active, it drops a mandate of a later epoch than its tip's, or of other signers. It then takes the latest turn from its answers, as a node with no journal would have. It cannot do so sooner, since the mandate may be real and the blocks lost.

**Test.** `TestAProducerLeadsAgainThoughItsJournalHasATurnOfARivalChain`, in internal/tenure. The fix costs nothing.
