# One lying gateway got `submit` to switch to signers that were not following

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The first of two gateways said that the height was 0, so two newcomers that were stuck at block 0 counted as ready, and the chain stopped.

**Cause.** The roll call took the height from one gateway's unproven word.

**Fix.** It asks every gateway, and takes the highest. The present signers also [ask for themselves](bug-operators-4.md), against their own tips, so it is safe even if every gateway lies.

**Test.** `TestOneGatewayCannotLowerTheHeightThatNewSignersMustHaveReached`.

**Cost.** A gateway that claims too much has the switch refused, until the operator leaves it out. A frozen one delays the roll call by the client's patience.
