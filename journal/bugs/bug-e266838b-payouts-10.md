# `--record-checked` passed payments that it had never listed

- **Found by** a model that tested e266838b and wrote none of the code (payouts-10).
- **How it showed:** After the flag was given for one rent, an invoice whose ref a spreadsheet had changed was paid again.
- **Cause:** The answer was noted as a height, which covered every earlier payment.
- **Fix:** It is noted as the ids that were listed, and the error lists all. `.checked` is no longer read, so a user is asked once more.
- **Test:** `TestAMachineWithNoRecordPaysNoRowAgainUnderAnotherRef`.
