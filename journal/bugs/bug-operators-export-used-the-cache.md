# One forged change of signers kept an operator from exporting the true list

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A command had once been shown a change of signers that retired keys had forged. `signers export` then failed with a conflict, though it was given only the operator's own gateway.
Its advice was to get a list from `signers export`. That list is the only way for wallets to get past the forgery. No forged list was written.

**Cause.** `export` left out the cache of signers. But since [clients-5](bug-clients-5.md) a command's config also holds a verifier, which has read that cache already.

**Fix.** `export` leaves out the verifier and the saved height too.

**Test.** `TestTheExportedSignersRestOnlyOnTheGatewaysThatAreNamed`.

**Cost.** None.
