# An unchanged payout was refused over an unrelated pending payment

- **Found by** a model that tested the fixes of wallets and archives, and wrote none of them.
- **How it showed:** A list that shares a ref with an earlier file timed out, and so did a single `send`. The list's next run exited with 1.
- **Cause:** The fix of [books-8](bug-72e50e95-books-8.md) took such a file for a mended copy on every run.
- **Fix:** A shared ref now casts doubt only on the pending rows of the payouts that share it. No other payment can have left a copy of this file.
- **Test:** `besideAnUnrelatedPayment`, in `TestAFirmsCommands`.
- **Cost:** None. On its first run such a file still stops for any pending payment, since an earlier release kept no rosters.
