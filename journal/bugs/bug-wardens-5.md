# An unfreeze's webhook overtook its freeze's behind a refused payment

- **Id:** wardens-5, found by a model that tested [the first fix](bug-e266838b-K35.md), and wrote none of the code. e266838b has it too.
- **How it showed:** An endpoint refused a payment's webhook, failed once on the freeze behind it, and took the unfreeze. The freeze came last.
- **Cause:** Each try behind a refused webhook goes one further. It was compared with the refused one, and not with those that it passed over.
- **Fix:** A freeze, an unfreeze or an admission is tried only if none lies before it.
- **Test:** `TestNoUnfreezeIsTriedAheadOfAFreezeThatWaitsBehindARefusedPayment`.
