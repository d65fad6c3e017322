# A shallow reorg spoilt a saved final receipt for good

- **Found by** a model that tested the clients against lying gateways, and wrote none of them.
- **How it showed:** After a reorg that left the anchor in place, `verify --base` called a final receipt `anchored`, and refused it once its signers had retired.
- **Cause:** Only the receipt's own six base headers counted, and the last of them had been the base chain's tip.
- **Fix:** A base node or a file of headers now gives the blocks above the anchor's. Those set the depth, and their dates say whether the receipt was final before a retirement. Go, TypeScript and Python do the same.
  The node's count of confirmations alone would not do, since it has no dates.
- **Test:** `TestASavedReceiptOutlastsAReorgAboveItsAnchor`, and its like in vectors.test.ts and test_vectors.py.
- **Cost:** Up to six more calls to the base node, if it denies the receipt's last header or the signers have retired. A bare checkpoint knows no order, and cannot prove such a receipt.
