# More rows were dropped in silence

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** `#Error,500.00` was a note, and a ditto mark swallowed a row.
- **Cause:** A list of errors' forms, and quoted cells that span lines.
- **Fix:** Only a sure note is skipped. A cell that spans lines may hold no address.
- **Test:** `TestARowThatBeginsWithASpreadsheetsErrorIsNoNote`, and `TestNoRowIsLostInsideACellOrANote`.
- **Cost:** None.
