# A stale proof passed for "not frozen"

- **Found by** a model that tested the clients against lying gateways, and wrote none of them.
- **How it showed:** Through a gateway that was cut off, `send` paid an account that had been frozen 35 s before.
- **Cause:** A receiver was read with `allow_stale`, at any age.
- **Fix:** It is read as `Account` reads it: vouched for, and at most 30 s old.
- **Test:** `TestAnOldProofDoesNotShowThatAReceiverIsFree`, and "counts a payment's life" in money.test.ts.
- **Cost:** A device whose clock is 30 s ahead cannot pay in a currency with a freezer, unless it sets `EvenIfFrozen`.
