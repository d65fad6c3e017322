# The audit refused the CSV that a network was founded from

- **Found by** a model that tried to break the newest fixes, and wrote none of them.
- **How it showed:** With an issuer that had no row, `audit --balances` said that the genesis was of other rows.
- **Cause:** [The fix of admins-2](bug-72e50e95-admins-2.md) added that issuer's account only where a genesis is made or checked.
- **Fix:** The audit reads its opening accounts through the same code.
- **Test:** `TestAnIssuerWithNoRowIsFoundedWithAnAccount`.
- **Cost:** None.
