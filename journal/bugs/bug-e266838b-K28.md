# Nobody could approve between a notice and its change

K28. Found by a model that tried to break approvals, and wrote none of the code.

**How it showed.** A signer lost its `data` after `submit --notice-only`, and had kept no file. `approve` called the proposal out of date.

**Cause.** `approve` wanted the signer's chain to be in the epoch that the proposal follows, and the notice had begun the next.

**Fix.** The epoch of the proposal's own notice will do as well. Its settings carry the hash of the change, so no other proposal and no forged history passes.

**Test.** `TestAProposalCanBeApprovedAfterItsOwnNoticeAndNoOther`.
