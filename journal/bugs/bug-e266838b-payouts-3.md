# Paid rows were called rejected, with advice to pay them anew

- **Found by** a model that tested e266838b and wrote none of the code (payouts-3).
- **How it showed:** A second machine finished a pending payout from a sorted copy. The first then reported two paid rows as rejected.
- **Cause:** The store's number for a row stood against the chain's, and a number that was lost rejected its row.
- **Fix:** The book overrules the store, and a lost number only has the rows [numbered again](../numbering-in-turn.md). `ref_reused` gets no advice to pay anew.
- **Test:** `TestASortedCopyOnAnotherMachinePaysNoRowTwiceAndRejectsNone`.
