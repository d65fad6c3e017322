# Lowering `max_block_bytes` below a pending bulk transfer's size stopped all payments

- **Id:** inputs-4.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** Blocks went on, empty, through 23 hand-offs in 90 s, with no alarm.
- **Cause:** `Take` ended at the first entry that did not fit, before a draft could refuse it. One that could never fit stayed at the head of its lane.
- **Fix:** A bulk transfer that the settings no longer allow is set aside before room is asked about, by ref or by nonce. It is tried again if they change back.
- **Test:** `TestABulkTransferThatNoBlockCanHoldAnyMoreHoldsUpNobody` and `TestNothingThatClientsSendJamsAnOutboxOrAPool`.
- **Cost:** None.
