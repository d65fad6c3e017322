# A machine whose gateway was cut off paid an invoice again

- **Found by** a model that tested e266838b and wrote none of the code (payouts-18).
- **How it showed:** The ref `004471` was paid, and a second machine then paid `4471`.
- **Cause:** The check for payments with unknown refs read an old book.
- **Fix:** As for [payouts-17](bug-e266838b-payouts-17.md).
- **Test:** `TestANewRowNeedsABookThatIsVouchedFor`.
