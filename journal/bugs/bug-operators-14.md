# After recovery from a rival, a gateway convicted signers of signing the true chain

**Found by** a reviewer of commit 59b8f94.

**How it showed.** An operator moved a gateway to the rival's chain. `/v1/evidence` then showed one hash twice, and listed all that block's signers as `convicted`.

**Cause.** The gateway keeps its record of the rival, which is now its own block. `describeRival` convicted whoever had signed both, and never compared the hashes.

**Fix.** If the hashes are equal, nobody is convicted.

**Test.** `TestNobodyIsConvictedOfSigningTheGatewaysOwnBlock`.

**Cost.** None. Such a gateway no longer has the other block, so read who lied before deleting its chain.
