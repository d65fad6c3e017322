# The last balances ignored a copy of a signer's votes

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** On copied folders, the last confirmed block was left out with no warning.

**Cause.** Votes that could not be trusted for voting were read as none.

**Fix.** A copy is read. A signer whose votes are missing or damaged must be named as lost.

**Test.** `TestACopyOfASignersVotesCountsAndLostOnesMustBeOwnedUpTo`.

**Cost.** None.
