# A freeze list of one column skipped `#N/A`

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** It said 2 of 2 done, and one suspect stayed free.
- **Cause:** A pattern of errors needed a separator after the error.
- **Fix:** The pattern is gone. A note is `#` before a space or an address, and any other such line stops the run.
- **Test:** `TestARowThatBeginsWithASpreadsheetsErrorIsNoNote`.
- **Cost:** A note such as `#January` needs a space.
