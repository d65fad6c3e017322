# On a second machine, a paid row that was made a note was called not paid

- **Found by** a model that tested e266838b and wrote none of the code (payouts-8).
- **How it showed:** The run said "line 3 is a note, and is not paid".
- **Cause:** Only the refs of the file's rows were looked up in the book.
- **Fix:** `Past.Learn` finds all the name's numbers, and looks up the cells of notes. `learnRows` and `rowsPaidElsewhere` are gone.
- **Test:** `TestANoteNamesItsPaymentOnAnyMachine`.
