# With a hole, the command line paid a ref again that its own record had

A model that tested e266838b and wrote none of the code found it, as phones-3.

**How it showed.** The book was lost and the block was in a hole. After the only accept that was possible, `send` said that it was not paying again, and paid again.

**Cause.** Only on a refounded network was a journal's ref held back when the book could not show its end.

**Fix.** A journal's ref that may lie among the book's unread nonces stays pending, and `reconcile` lists it for `--was-paid` or `--never-paid`. The next hole ends that word, since the ref may have been paid in it.

**Test.** TestAJournalsRefThatMayLieInAHoleWaitsForAPerson and TestWhatOneHoleNeverPaidIsInDoubtAgainAfterTheNext.
