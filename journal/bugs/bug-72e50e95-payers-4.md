# The end of a memo became a ref, in a file with semicolons

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** `Rent; flat 4` got the ref `flat 4`, so next month's rent was not paid.
- **Cause:** The fix of commands-6 knew only commas.
- **Fix:** It goes by the file's separator.
- **Test:** `TestTheEndOfAMemoIsNotTakenForAPaidRef`, with all three.
- **Cost:** Such a file needs a header if only some rows have a ref after their memo.
