# An unchanged payout is refused over an unrelated pending payment

- **Found by** a model that tested the fixes of wallets and archives, and wrote none of them.
- **How it showed:** A list that shares a ref with an earlier file timed out, and so did a single `send`. The list's next run exited with 1.
- **Cause:** The fix of [books-8](bug-72e50e95-books-8.md) takes such a file for a mended copy on every run.
- **Open.** No fix was tried. A file with no unsigned row could pass, if the other payments are not sent along.
- **Test:** [The script](../test/openbugs/testdata/purses/purses-4.sh).
