# After a takeover, a long history stopped the replicas for good

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** After 130,000 deposits, one term after another ended before its check of the store did.
- **Cause:** A wallet that only followed stored transfers did not move its checkpoint. The next check read the history back through every deposit.
- **Fix:** Followed transfers are tallied too. Stored transfers are looked up by their receipts, and the history is read only for those that have none.
- **Test:** `TestTransfersThatAWalletOnlyFollowedAreNotLookedUpByTheNext`.
- **Cost:** None.
