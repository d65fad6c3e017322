# A till whose clock was ahead gave 7 s, and its payment was valid for an hour

- **Found by** a model that tested e266838b and wrote none of the code (wallets-12).
- **How it showed:** In an outage the payment was signed with a deadline an hour away, and was made 40 s later.
- **Cause:** The deadline counted from the later of the chain's date and the device's clock, even when the block was known to be the newest.
- **Fix:** `once.Reading` decides from which date every deadline and last height counts. Python caps its clock likewise. See [Retries, closes and deadlines](../retries-closes-and-deadlines.md).
- **Test:** `TestAFastClockStretchesNoDeadline`, and the table in readings.json. `TestAProofFromAGatewayThatIsCutOffDoesNotMakeAPaymentExpire` demanded a day too many blocks, and now demands none.
