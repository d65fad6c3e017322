# A pain.001 was paid after its `MsgId` was cancelled

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (rows-3).
- **How it showed:** `cancel --ref run-12` exited with 0 before the order was sent.
- **Cause:** Only the close of the payout's own name was looked for.
- **Fix:** The `MsgId` is a second name of the payout.
- **Test:** `TestNothingIsPaidAfterACancellationSucceeds`.
