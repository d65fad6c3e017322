# A short cut ended a wait by id with `not_found`

**Found by** a model that checked a record of clients' requests against the promises, and wrote none of the code.

**How it showed.** A gateway lost its links for under 2 s. A wait of two minutes ended after 9 s with `not_found`, and the transfer was then confirmed. A wait for `anchored` could likewise end with a bare `confirmed`.

**Cause.** A cut ends every wait for a block, but only a transfer that the gateway held was given that reason.

**Fix.** As for [gateway-7](bug-72e50e95-gateway-7.md). And if the block comes while such an answer is being made, the wait goes on.

**Test.** `TestAWaitThatEndsEarlyNeverSaysNotFound` and `TestAWaitThatACutWasEndingGoesOnIfItsBlockComesMeanwhile`.

**Cost.** None.
