# A payment with a fee of 1 cost 5,000

- **Found by** a model that tested e266838b and wrote none of the code (wallets-6).
- **How it showed:** The least fee rose. Twenty payments expired, and the wallet paid the new fee for each close, unasked.
- **Cause:** A close was held only to the wallet's limit, and there was none.
- **Fix:** With no limit, a close that nobody has asked for costs no more than its payment. See [Retries, closes and deadlines](../retries-closes-and-deadlines.md).
- **Test:** `TestACloseThatNobodyAskedForCostsNoMoreThanItsPayment`, and the scripted orders.
- **Cost:** After a rise, an expired named ref stays `pending` until it is cancelled, or a limit or a retry allows the fee.
