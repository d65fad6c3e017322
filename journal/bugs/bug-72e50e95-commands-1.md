# `reconcile` gave last month's payments to this month's rows

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** After a restore, February's payout said 3 paid, and two people had no salary.
- **Cause:** Each row took the oldest equal payment. Refs are not on the chain, so nothing there tells two months apart.
- **Fix:** The user gives the payout's `--nonces`. A stop only at a payment that is left over would miss a February that had not begun.
- **Test:** `TestReconcileMatchesNoRowByAGuess`.
- **Cost:** One more flag.
