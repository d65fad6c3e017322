# A name that was a pending payment's ref stayed open in other currencies

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (rows-4).
- **How it showed:** After `cancel --ref`, a payout in pesos was paid under it.
- **Cause:** A single payment's cancellation ended with its own account.
- **Fix:** This machine notes the name for the key's other accounts. It is not closed there on the chain, since a till's cancellation would then cost a fee in each, and fail if one could not pay. `cancel` does not say that such a name is closed.
- **Test:** `TestANameIsCancelledInEveryCurrencyOfItsKey`.
