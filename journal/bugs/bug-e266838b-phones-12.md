# At the switch, `cancel` said `rejected`, and the open call paid all the same

- **Found by** a model that tested e266838b and wrote none of the code (phones-12).
- **How it showed:** A payment with no ref was open at the switch. Its transfer was cancelled, and the call ordered it anew.
- **Cause:** The new order had a random ref, which the cancel knew nothing of.
- **Fix:** The new ref is a hash of the old transfer's tag, and a cancel closes that ref. So the ledger decides, in either order and across restarts. A mark in the wallet's memory would have missed a cancel that came after the new order.
- **Test:** `TestAtTheSwitchACancelAndTheOpenCallAgree`, and switch.test.ts.
- **Cost:** Cancelling such a transfer takes one more close.
