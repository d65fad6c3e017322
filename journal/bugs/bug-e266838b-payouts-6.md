# A payout in pesos was paid after its name was cancelled

- **Found by** a model that tested e266838b and wrote none of the code (payouts-6).
- **How it showed:** `cancel --ref 2027-05 --from firm` exited with 0, and the payout in the second currency was then paid.
- **Cause:** `--from firm` meant the file's currency to `send`, and the first currency to `cancel`.
- **Fix:** [`cancel` looks at the key's account in every currency](../what-cancel-means.md), and says for which it has closed the name.
- **Test:** `TestANameIsCancelledInEveryCurrencyOfItsKey`.
