# `cancel --ref` could not succeed while another currency's account was frozen

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (tenders-7).
- **How it showed:** Each run waited out its timeout.
- **Cause:** It closes the name in each currency, and a frozen account can send no close.
- **Fix:** A frozen account that has ordered nothing under the name only notes it on this machine, and the command says so.
- **Test:** `TestANameIsCancelledInEveryCurrencyOfItsKey`.
