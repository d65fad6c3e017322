# After the upgrade, an old hole stopped a whole store

- **Found by** a model that tested the fixes of the wallets, and wrote none of them.
- **How it showed:** Its payout could not go on, and the `reconcile` that it asked for cancelled the payout.
- **Cause:** The fix of [operators-9](bug-72e50e95-operators-9.md) threw the old checkpoint away, and a transfer in a hole cannot be checked again.
- **Fix:** The old checkpoint is kept. It answers only for nonces that have a stored transfer, and that a hole hides. `reconcile` says that it cancels.
- **Test:** `TestAnEarlierReleasesCheckpointAnswersForStoredTransfersInAHole`.
- **Cost:** If 72e50e95 had already overlooked a lost transfer that replaced an expired one, a hole still hides it.
