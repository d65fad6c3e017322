# `cancel --ref` of a resent pain.001's `MsgId` cancelled nothing

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (rows-5).
- **How it showed:** It exited with 0, and the pending payment was then made.
- **Cause:** Each id's note kept only its first order.
- **Fix:** Each order's ids are listed under its `MsgId`, as a payout's are under its name.
- **Test:** `TestNothingIsPaidAfterACancellationSucceeds`.
