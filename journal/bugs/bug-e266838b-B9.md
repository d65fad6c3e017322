# After a restore, an order was rejected for want of funds and then paid

- **Id:** B9, [a known issue](bug-72e50e95-rejected-while-lost.md) of e266838b below rule version 4. Found by a model that tested the connectors, and wrote none of the code.
- **How it showed:** A new order took the funds, so the backup's order was rejected. Its lost transfer then won the new order's nonce.
- **Cause:** The wallet sets funds aside for its open transfers, and a lost one can beat those.
- **Fix:** A refusal rejects an order only if no signed order was open during the call, or one that this term has signed was confirmed before it. Otherwise the order waits for either, and the wallet is asked again. If the lost transfer wins, `Pay` stops with a `StoreBehindError`, and the order stays pending. Go and TypeScript do the same.
- **Tests:** `TestNoOrderIsRejectedForWantOfFundsWhileItsLostTransferCanWin` and `TestAnOrderIsRejectedForWantOfFundsOnceNoLostTransferCanWin`.
- **Cost:** A term's first rejections can wait for a block, or for as long as a signed order is stuck. Version 4 does not run this code.
- **Open,** by reading: with nothing signed, an order is still rejected at once if its receiver was frozen, or the funds were seized, after its transfer was lost. To rule that out takes a filler at the next nonce before a term's first rejection. That costs a fee, which a frozen or empty account cannot pay, so such an account could reject nothing.
