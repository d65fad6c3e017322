# A later order's close took the funds of one that was held back

steps-3. Found by a model that tested the fix and wrote none of it.

**How it showed.** One call had an unfreeze of X, a payment to X of all that was left, and too large a payment to Y. X's order then lacked one cent, and was rejected for good.

**Cause.** `CheckCloses` knew no claims, and counted the reserve, which a close may spend and a payment may not. An order that was at fault itself, as by its expiry, was closed with no check.

**Fix.** `CheckCloses` takes the claims. While the account covers one of them, or a payment that a call is waiting for, the fees must come from what those leave above the reserve. Otherwise it gives `ErrFundsInUse`, and the order is set aside. Every close of a payer now asks first. One for an order's own fault is still signed if it has to wait for another reason, unless there are claims before it.

**Cost.** Such a rejection comes only after the earlier order's outcome. A close for an order's own fault needs a proof of the account.

**Tests.** `TestALaterOrdersCloseLeavesTheFundsOfOneThatIsHeldBack`, `TestNoCloseIsPayableFromTheFundsOfAPaymentThatIsOut`.
