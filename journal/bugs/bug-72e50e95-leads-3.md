# Two wallets on one `FileStore` signed one ref twice

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** The store held two transfers for a ref, and the losing call said `rejected`.
- **Cause:** `Save` took a second transfer for a ref.
- **Fix:** `Save` refuses it, under a lock.
- **Test:** `TestAStoreCutShortByACrashKeepsItsWholeSaves`.
- **Cost:** None.
