# A seizure of a head's nonce let its round leave with no head

- **Found by** a model that tested the fixes of the wallets, and wrote none of them.
- **How it showed:** The round was then lost with the store. The restored wallet paid the rent, and so did the lost transfer.
- **Cause:** A seizure accounts for its nonce, and says nothing of the round's length.
- **Fix:** The round gets a new head, at its first payment's nonce.
- **Test:** `TestARoundWhoseHeadsNonceWasSeizedGetsANewHead`.
- **Cost:** That first payment is rejected, as a seizure has always done to the next payment.
