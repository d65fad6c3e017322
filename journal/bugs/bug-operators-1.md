# Retired keys could hide a change from its approvers

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A thief with 70% of a retired set's keys sent a proposal whose switch blocks were forged. Approvers were shown a change of fee, and their approvals gave him 80% of the weight.

**Cause.** `approve` worked out the present signers from the proposal's own switch blocks, which retired keys can sign. An approval covers the next epoch, and not the one that it follows.

**Fix.** A signer notes the epoch of its own chain in `data/epoch`, once the base chain has been judged. `approve` refuses a proposal that follows any other. An old note is harmless, since an approval that follows an old epoch counts for nothing. `show` and `submit` compare the proposal with the gateways' switch blocks.

**Test.** `TestRetiredKeysCannotHideAChangeFromAnApprover`, `TestOnlyTheEpochOfASignersOwnChainPasses`.

**Cost.** After the first change, a signer can approve only if its node has caught up with the last one. A machine with no network needs a copy of that file.
