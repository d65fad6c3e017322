# A Go payment with no receiver was paid to the address of zeros

- **Found by** a model that followed other testers' leads, and wrote none of the code.
- **How it showed:** A payment with no `To` was confirmed, and the payer lost 5,000.
- **Cause:** `Payment.check` took the zero value for an address.
- **Fix:** It refuses that for wallets, orders and replicas. So does the Python client. TypeScript's `to` has no default.
- **Test:** `TestAPaymentWithNoReceiverIsRefused`.
- **Cost:** None.
