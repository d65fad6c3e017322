# After a restore, a new export under an old name left a payee unpaid

- **Found by** a model that tested e266838b and wrote none of the code (payouts-15).
- **How it showed:** Monday's payment stood in for Tuesday's.
- **Cause:** The paid row that had left the file was never looked up, so the guess at the name stood.
- **Fix:** `Past.Learn` finds every number that the name has paid. A guessed name also stops if only the book has paid a row, and the book has payments with unknown refs.
- **Test:** `TestANewExportMustBeNamedAfterARestore`.
