# A small bulk transfer with its outcome filled in crashed a gateway

- **Id:** limits-5.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** One request, with two rows and no memos, ended the process with "slice bounds out of range". A confirmed bulk transfer that was sent again to a gateway which lacked its block did the same.
- **Cause:** Nobody signs the outcome, yet it lowers `Weight`. `newEntry` took a weight of 1 to mean that the bytes fit in the entry, and cut them short.
- **Fix:** `Transfer.AsSigned` clears the outcome where a gateway parses a submission, and at the doors of the outbox and the pool. `newEntry` goes by length, and its special case for bulk transfers is deleted. See [What a client can make a pool do](../what-clients-cost-a-pool.md).
- **Test:** `TestAnOutcomeChangesNothingOutsideABlock`, `TestABulkTransferMayBeSentAgainWithItsOutcome` and `TestNothingThatClientsSendJamsAnOutboxOrAPool`.
- **Cost:** None.
