# The memo box kept its filter above unfiltered rows

- **Found by** a model that used the explorer in a browser, and wrote none of it.
- **How it showed:** It did so after going back in the browser.
- **Cause:** Redrawing set only the attribute, which a box ignores once it has been typed in.
- **Fix:** Redrawing sets a box's text whenever its attribute changes.
- **Test:** `TestAnAccountsPageExplainsItsBalanceAndKeepsItsFilterTrue`.
- **Cost:** None that was seen.
