# `Cancel` said `confirmed` of a payment that was never made

- **Found by** a model that tested e266838b and wrote none of the code (wallets-7).
- **How it showed:** A pending refund of 700 lost its ref to one of 5. `Check` said `ref_reused`, and `Cancel` said `confirmed`.
- **Cause:** The order that closes a ref has no terms, so any winner passed for the payment.
- **Fix:** Each transfer is judged by its own terms, as in `Check`. [One function now gives every verdict](../one-verdict.md).
- **Test:** `TestEveryCallGivesAPaymentTheSameVerdict`, and verdicts.test.ts.
