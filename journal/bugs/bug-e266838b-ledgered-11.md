# A refund that expired in an outage was paid by the same command

- **Found by** a model that tested e266838b and wrote none of the code (ledgered-11).
- **How it showed:** `refund --expires 7s` exited with 3, and later with 0. The customer got 600 back for 300.
- **Cause:** As for [payouts-5](bug-e266838b-payouts-5.md).
- **Fix:** The same.
- **Test:** `TestARefundThatWasRejectedStaysSoAndRejectsNoOther`.
