# A bulk transfer of one row with its outcome filled in stopped all payments

- **Id:** limits-6.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** After one request to each gateway nobody was paid, honest producers lost turn after turn, and no alarm was raised.
- **Cause:** That of [limits-5](bug-e266838b-limits-5.md). Here the cut fell in the signature, so nothing panicked. A producer could not read any batch with that entry, and did not answer. The gateway then sent one batch at a time, which began with it.
- **Fix:** That of limits-5. A batch whose transfers cannot be read is now acknowledged as an empty one, by a producer and by a detour.
- **Test:** `TestABatchThatCannotBeReadIsStillAnswered` and `TestNothingThatClientsSendJamsAnOutboxOrAPool`.
- **Cost:** None.
