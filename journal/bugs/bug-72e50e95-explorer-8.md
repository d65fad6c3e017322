# On a phone a balance broke before its last digit

- **Found by** a model that used the explorer in a browser, and wrote none of it.
- **How it showed:** At 360 px, 999,999,919.00 took two lines.
- **Cause:** The balance had half of the width.
- **Fix:** Balances and supplies take the whole width of a small screen.
- **Test:** `TestAnAccountsPageExplainsItsBalanceAndKeepsItsFilterTrue`.
- **Cost:** Those pages are a little longer.
