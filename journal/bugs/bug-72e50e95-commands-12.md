# A row that was made a note was paid

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** Under `ref,to,amount`, `# inv-1` was a new ref.
- **Cause:** Notes were off if the first column was free text.
- **Fix:** `#` and a space is never paid. Any other `#` there is a doubt, and since [payers-3](bug-72e50e95-payers-3.md) so is a note that could be a row.
- **Test:** `TestANoteIsANoteWhateverTheFirstColumnIs`, and `TestAPaidRowIsNotPaidAgainHoweverItsRefChanges`.
- **Cost:** A first column of refs such as `#1042` needs a total.
