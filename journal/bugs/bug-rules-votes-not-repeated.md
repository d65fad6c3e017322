# A signer that restarted did not repeat its votes

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** In seed 5828 of the simulator, all seven signers pledged while the network lost their votes. Three then restarted. With every node up and every link sound, no block came for 16 s.

**Cause.** A signer repeats its votes each second, but kept them only in memory. After a restart its journal refused the same pledge as a second one. The turn had no quorum, and ended only at
its timeout, which earlier failures had doubled three times.

**Fix.** A signer casts the very pledge or lock that its journal holds once more, if that turn is still open.

**Test.** `TestASignerThatRestartsRepeatsTheVotesOfItsTurnOnce`.

**Cost.** One more fsync for each such vote.
