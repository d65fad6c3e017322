# One mistaken order had a paid one told as rejected

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A reconcile named a ref of 5000. After an order of 4000 under that ref, the true order was `rejected` for good.
- **Cause:** A ref with a transfer and no order went to whichever order came first.
- **Fix:** Such a ref gets an order with its transfer's terms. The upgrade deletes unpaid orders that differ from their transfers.
- **Test:** `TestAMistakenOrderDoesNotTakeARefThatHasOnlyATransfer`.
- **Cost:** Two more probes of an index for each order.
