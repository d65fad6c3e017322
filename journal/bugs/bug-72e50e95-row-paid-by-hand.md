# An invoice that was paid by hand was paid again as a row

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A payout that had begun gained a row with a ref, and with the receiver, amount and memo of a `send` that had no `--ref`. It did not stop.
- **Cause:** Two refs that the user chose mean two payments, and the ref that the wallet had invented passed for chosen.
- **Fix:** An invented ref is known by its form, and says nothing.
- **Test:** `TestAPayoutThatGainsARowWhichWasPaidByHandStops`.
- **Cost:** If such a row is owed, it needs a file of its own.
