# A payroll that was paid in full failed its co-signer's `cancel --all`

recalls-3 was found by a model that tested the fixes to e266838b and wrote none of the code. After an officer had signed a payout of several parts, her own command exited with 2 until the order expired.

**Cause.** The check had only the sender's nonce, which ends no later part.

**Fix.** It asks for the parts' receipts, and failing that reads the sender's book. See [the design](../what-cancel-means.md).

**Test.** `TestAnOrderThatHasEndedFailsNoCosignersCancel`.
