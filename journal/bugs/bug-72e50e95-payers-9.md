# A store that was kept on a new network paid its whole past again

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** One payment of 3 also paid three old rents.
- **Cause:** The wallet took every stored transfer for its own. It signed them again at a higher fee, and so for the new network.
- **Fix:** It checks the sender of all that it loads, and the signatures of the first and last. It also verifies each transfer that it signs again.
- **Test:** `TestAWalletRefusesTheStoreOfAnotherAccountOrNetwork`, `TestATransferOfAnotherNetworkIsNeverSignedAgain`.
- **Cost:** Two signature checks when a wallet starts, or repeats an order.
