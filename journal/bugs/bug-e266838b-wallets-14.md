# A retry in the same wallet ignored its last height and its fee

- **Found by** a model that tested e266838b and wrote none of the code (wallets-14).
- **How it showed:** A payment that was valid until block 12 was made in block 33. A retry with the new fee stayed `pending`.
- **Cause:** The open order took the place of the call's own, and got only its `Expires`.
- **Fix:** `Order.Join` merges a retry, for open orders and for the journal's alike, and a shorter time is signed. A retry is also checked for a frozen receiver. `closeBy` is gone.
- **Test:** `TestARetryHeedsOrRefusesEachFieldOfItsPayment`, which fails if `Payment` gets a field that it does not list; `TestARetryIsRefusedIfItsReceiverHasBeenFrozenUnlessItIsPaid`; the scripted orders; retries.test.ts.
- **Cost:** Where there is a freezer, a retry reads its receivers again.
