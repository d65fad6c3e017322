# `admit --wait final` waited anew for an admission that was final

- **Found by** a model that tested the fixes of wallets and archives, and wrote none of them.
- **How it showed:** With a timeout shorter than finality, five runs each exited with 2.
- **Cause:** The fix of [apps-10](bug-72e50e95-apps-10.md) waits for the newest block, since it does not know which one has the admission.
- **Fix:** Meanwhile it looks for each admission in the first page of the account's history, and ends once their receipts have the status. A liar can only make it wait for the block, as before.
- **Test:** `TestAdmitWaitsForNoNewBlockIfTheAdmissionIsFinal`.
- **Cost:** Two requests for each account that can send already. One with no admission among its first 100 transfers, as in the genesis, still waits for the block.
