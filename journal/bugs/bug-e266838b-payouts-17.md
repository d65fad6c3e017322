# A machine whose gateway was cut off paid a cancelled payout

- **Found by** a model that tested e266838b and wrote none of the code (payouts-17).
- **How it showed:** It read an old book, waited out the partition, and paid.
- **Cause:** The checks went by what an old book lacked.
- **Fix:** `Past.Judge` passes a new row only with a book that the signers have just vouched for. New rows therefore wait in an outage.
- **Test:** `TestAGatewayThatIsCutOffLetsNoNewRowBeSigned`.
