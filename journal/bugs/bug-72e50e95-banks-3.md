# An export that repeated a paid invoice was refused if another row had an empty ref

- **Found by** a model that tested the payouts, and wrote none of them.
- **How it showed:** Under the header `to;amount;memo;ref`, a paid ref was said to be perhaps the end of its memo. Nothing was paid.
- **Cause:** The fix of payers-4 took any row with no ref as a sign that the file has no real column of refs.
- **Fix:** Only a row that lacks the cell is such a sign. An empty cell is not.
- **Test:** `TestAnEmptyRefCellCastsNoDoubtOnTheOtherRefs`.
- **Cost:** None.
