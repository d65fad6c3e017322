# The Python client ignored the reserve

- **Found by** a model that tested e266838b and wrote none of the code (phones-10).
- **How it showed:** It signed a payment that would have spent the reserve, and exited with 2.
- **Cause:** `Payment.check` never read the reserve.
- **Fix:** It counts the reserve for the sender, and for a receiver that is not open.
- **Test:** `TestThePythonClientRefusesOldProofsAndFrozenReceivers`.
