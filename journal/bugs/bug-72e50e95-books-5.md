# A joined payout that was once refused paid the other's row again

- **Found by** a model that tested the fixes of payouts, and wrote none of them.
- **How it showed:** It was refused for want of funds. The added row was then paid from its own file, and again by the next run.
- **Cause:** The fix of [shops-17](bug-72e50e95-shops-17.md) passed any file that the payout had noted, for the sake of `reconcile`. A file is noted before it is signed.
- **Fix:** Only a file that `reconcile` has taken is passed.
- **Test:** `TestTwoPayoutsThatAreJoinedPayNeitherAgain`.
- **Cost:** The rest of a payout that an earlier release reconciled may need a file of its own.
