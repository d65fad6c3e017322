# The guide's recovery from a rival left signers waiting for good

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** After a fork, a signer of the losing chain stayed `catching_up`. So did any signer of the winning chain that had heard its answer.

**Cause.** The guide had operators delete only `data/chain`. The journal still held a certificate of the losing chain, which verifies and sets the height to reach.

**Fix.** The guide has them stop all nodes of the losing chain first, and delete `votes` on its signers too.

**Test.** `TestAfterARivalSignersOfTheOtherChainRejoinOnceTheirVotesAreDeleted`.

**Cost.** Those signers have lost their votes, so a quorum that needs them takes `accept-lost-votes`.
