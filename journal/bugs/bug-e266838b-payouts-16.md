# After a restore, a new payment was shown as confirmed, and was not made

- **Found by** a model that tested e266838b and wrote none of the code (payouts-16).
- **How it showed:** A refused `send` left its invented ref in a backup. A later payment used that ref, and after the restore its receipt stood in for a new one.
- **Cause:** A ref that the store lacked was always taken for a retry's.
- **Fix:** A refused run forgets the ref that it invented. If the store lacks a noted ref and the book has it, the command asks.
- **Test:** `TestANewPaymentIsNotTakenForOneWhoseRefABackupHas`.
