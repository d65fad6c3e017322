# Small payments to an account with unfunded bulk transfers stopped blocks for a minute

- **Id:** inputs-2.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** For 1,023 least fees, no block came for 56 s, and producers used 110 s of processor time.
- **Cause:** Each payment woke its receiver, whose 16 bulk transfers were tried again. A draft made and looked up all their rows before it checked the balance. `Take` counted that as one step, and counted only refusals by ref.
- **Fix:** A draft judges a bulk transfer before it reads the rows. `Take` counts every refusal, both to let go of the lock and to end the call, and also bounds the turns that take nothing. A pick that fails counts by its weight, since its rows may have been read ahead.
- **Test:** `TestABulkTransferIsRefusedBeforeItsRowsAreRead`, `TestRefusalsByNonceEndACallOfTake` and `TestNothingThatClientsSendJamsAnOutboxOrAPool`.
- **Cost:** None.
