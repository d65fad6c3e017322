# A stranger's small coin stopped a producer's bids

- **Found by** a model that read the code, and wrote none of it.
- **How it showed:** A wallet had one bitcoin, which an anchor had last spent. After a gift of 20,000 satoshis it soon refused every bid.
- **Cause:** A bid preferred any fresh coin to an anchor's change. Bids then had a coin of their own, so the large one was kept for anchors.
- **Fix:** Bids begin on no coin that is under half of the largest that they may spend.
- **Test:** `TestAStrangersSmallCoinDoesNotStopBids`. It was not played against a Bitcoin node.
- **Cost:** Of two very unequal coins, bids now get the larger, and the first may wait behind an anchor.
