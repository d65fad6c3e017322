# A take behind a blocked exchange was said to wait for funds

- **Found by** a model that tested currencies and pockets, and wrote none of them.
- **How it showed:** A pocket with ample money had its take wait for "funds".
- **Cause:** `waitOf` asked about pairs only for the entry at the next nonce itself.
- **Fix:** A later entry waits for whatever that one does.
- **Test:** `TestATakeBehindABlockedExchangeWaitsForTheOtherLeg`.
- **Cost:** None.
