# An approved payout paid a receiver that was frozen after the draft

- **Found by** a model that tested e266838b and wrote none of the code (K10).
- **How it showed:** `order submit` paid every row.
- **Cause:** Only the draft looked at the receivers of a payout, though a single order's were checked at both ends.
- **Fix:** `order submit` checks the receivers of each part that may yet be confirmed, unless it is given `--even-if-frozen`.
- **Test:** `TestAnApprovedPayoutWaitsOutAFreeze`.
