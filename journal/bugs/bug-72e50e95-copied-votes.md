# The last balances took an old copy of a signer's votes for its last word

- **Found by** a model that read the fix of [admins-4](bug-72e50e95-admins-4.md).
- **How it showed:** With `votes` from a backup, a signer's tip hid the last block that it had signed, and the file was written without that block.
- **Cause:** That fix read a copy, and dropped the fact that it was one.
- **Fix:** A copy's signature still counts, but its signer must also be named in `--lost`.
- **Test:** `TestAnOldCopyOfASignersVotesDoesNotPassForTheLast`.
- **Cost:** A fresh copy is refused in the same way, since nothing shows its age.
- **Beside it:** A refusal said that the chain "reached" a block for which it had only one signature. It now says "may have reached": `TestASignatureAloneShowsOnlyThatABlockMayHaveBeenConfirmed`.
