# The legs of an exchange got different statuses

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** A final exchange was submitted again, and the gateway died after one receipt. The legs were `final` and `pending`.
- **Cause:** `recheck` and `keepFinal` took each transfer by itself.
- **Fix:** A receipt that is read raises every transfer of its block, which also mends `SendAll`. The legs are joined again at the end.
- **Test:** `TestTheLegsOfAnExchangeHaveOneStatusThoughOnlyOneReceiptComes`, and "though only one receipt comes" in client.test.ts.
- **Cost:** None.
