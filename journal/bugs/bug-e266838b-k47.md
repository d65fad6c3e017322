# The audit passed a chain on which a ref was paid twice

K47, found by a model that read the journal of e266838b.

**How it showed.** Without the lab's record, `quillway audit` only counted such a ref, and exited with 0.

**Cause.** Anyone can sign a false claim and pay twice, so it was taken for the sender's own business. But a wallet's bug looks just the same.

**Fix.** It is always a violation, and the second case is deleted. It does not keep the audit from writing the last balances, or any account could block that. **Cost:** one account's false claim fails every later audit of that chain, with a message that names the account.

**Test.** `TestARefThatIsPaidAgainByAFalseClaimFailsTheAudit`, which replaces the test that demanded a pass.
