# An open wallet paid a fee that had just been lowered

- **Found by** a model that tested the clients, and listed as a known issue since [an earlier fix](bug-72e50e95-proofs-4.md).
- **How it showed:** For up to a minute after the least fee fell from 500 to 1, a prepared wallet paid 500.
- **Cause:** It pays in one request, from prices that it remembers, and the ledger takes any fee above the least.
- **Fix:** The first post of such a payment names the settings that it remembers. A gateway that has others keeps nothing, and the wallet proves the prices and signs again. The mark goes in `Accept`: an earlier gateway refuses a query parameter that it does not know, and a new header would cost a browser a round trip.
- **Test:** `TestAnOpenWalletPaysNoFeeThatHasJustBeenLowered`, `TestAPostThatNamesOtherPricesIsRefused`, and prices.test.ts.
- **Cost:** 24 bytes in such a post. After any change of settings, each open wallet's next payment takes two more requests.
- **What is left:** A gateway of an earlier release, or one that lies, still takes the former fee. So does a block that comes after a change, for a payment that was sent before it.
