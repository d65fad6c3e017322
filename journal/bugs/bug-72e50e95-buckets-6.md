# A keeper that was rebuilt after a hole with no heads refused later receipts

- **Found by** a model that tested the buckets, and wrote none of their code.
- **How it showed:** It was ready, but called receipts of blocks far above the hole declared lost. The other keeper gave them.
- **Cause:** A receipt's path needs the peaks of the history before its block. The gateway knew only those at its own first head, and a larger peak hides the smaller ones under it.
- **Fix:** It takes them from the anchors' links, which every node keeps, and which hold the peaks before each anchored block. The first plan, to ask peers for their lowest peaks, would have needed a new request and a new note.
- **Test:** `TestAKeeperThatSkippedFarPastABlankProvesTheBlocksInBetween`, `TestLinksGiveThePeaksBeforeEachAnchoredBlock`.
- **Cost:** A few reads of the disk for such a receipt.
- **Blocks between the hole and the first anchor after it** still lacked a peak, until [every node kept every hash](../every-hash.md). Test: `TestAKeeperProvesTheBlocksBetweenABlankAndTheNextAnchor`.
