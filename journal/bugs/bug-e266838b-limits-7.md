# Replicas paid no later order once 65,536 were set aside

limits-7. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** A signer failed for 66,000 orders, and one behind them stayed pending.

**Cause.** Each order that was set aside kept its place among the open ones, and a goroutine.

**Fix.** A payer keeps only its ref, and reads it again at its turn.

**Test.** `TestMoreOrdersThanAPayerHoldsCanBeSetAsideAndALaterOneIsPaid`.
