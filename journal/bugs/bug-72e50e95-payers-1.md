# `reconcile` passed over a payout's payments that fitted no row

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** With no `--ref`, or with a backup's older file, it noted too few refs, and the payout was paid again.
- **Cause:** The fixes of commands-1 and commands-7 judged only payments to the receivers of open rows. And the name was guessed from notes as old as the backup.
- **Fix:** Each payment within `--nonces` needs a row or a `--paid`. Rows with no ref need `--ref`. A `--paid` that contradicts a row is refused. Any other wrong `--paid` cannot be told, since refs are not on the chain. Nothing is noted of a file until all have matched.
- **Test:** `TestReconcileLeavesNoPaymentOfAPayoutWithoutItsRow`.
- **Cost:** `--nonces` must leave out other payments, unless `--paid` names them.
