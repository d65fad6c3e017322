# A refund that was proven never to be paid was paid by the same command

- **Found by** a model that tested e266838b and wrote none of the code (payouts-5).
- **How it showed:** A refund expired, and exited with 3. Staff paid it under a new name. The first command, run again, was then paid too.
- **Cause:** A refund's name was only in its memo. Its close used the number up and named nothing, so the name took the next number.
- **Fix:** The close's memo names the refund, and `NewRefund` gives that refund again. Another refund that wanted the number has only lost it, and `refund` takes the next. At a close that names none, the store may know. Otherwise the call stops, until the name holds the start of that close's id, which shows that the name is newer. That needs no new option in either client. Closing a second ref for the name was the other choice, but a crash between the two closes would leave the bug.
- **Test:** `TestARefundThatWasRejectedStaysSoAndRejectsNoOther`, `TestNoRefundPassesACloseThatMayBeItsOwnUnasked`, and billing.test.ts.
