# On a second machine, next month's rent passed for paid

- **Found by** a model that tested e266838b and wrote none of the code (payouts-7).
- **How it showed:** `ADDRESS,500.00,Rent, flat 4` under a new `--ref` said "1 paid", and sent nothing.
- **Cause:** A ref that only the chain knew was taken for this payout's own.
- **Fix:** [Such a ref stops the run](../knowing-less.md) if it may be the end of a memo, and is otherwise reported.
- **Test:** `TestKnowingLessNeverAddsAPaymentOrAPaid`.
