# A dry run left 0 to pay of a payout that was wholly unpaid

- **Found by** a model that tested e266838b and wrote none of the code (phones-9).
- **How it showed:** Its rows had been signed, and no gateway had taken them.
- **Cause:** A signed row counted as paid, and the network was then not asked.
- **Fix:** A dry run always reads the account. It counts pending rows as left to pay, and names rejected ones apart.
- **Test:** `TestADryRunCountsPendingRowsAsLeftToPay`.
