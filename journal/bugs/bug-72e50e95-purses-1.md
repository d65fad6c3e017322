# After `reconcile`, a restored wallet paid an earlier network's ref again

- **Found by** a model that tested the fixes of wallets and archives, and wrote none of them.
- **How it showed:** A wallet from before a refounding was restored, and reconciled with `--paid`. Refs of 5110 then paid 10110.
- **Cause:** Any ref in the store counts as proof that a person has checked the earlier network's record. `reconcile` saved refs without asking.
- **Fix:** It asks as `send` does, before it notes a first ref.
- **Test:** `TestReconcileNotesNoFirstRefUntilTheEarlierNetworksRecordIsChecked`.
- **Cost:** Such a run needs `--record-checked`.
