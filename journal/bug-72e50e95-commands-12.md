# A row that was made a note was paid

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** Under `ref,to,amount`, `# inv-1` was a new ref.
- **Cause:** Notes were off if the first column was free text.
- **Fix:** `#` and a space is always a note. Any other `#` there is a doubt.
- **Test:** `TestANoteIsANoteWhateverTheFirstColumnIs`, and `TestAPaidRowIsNotPaidAgainHoweverItsRefChanges`.
- **Cost:** A first column of refs such as `#1042` needs a total.
