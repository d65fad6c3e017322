# A freeze overtook an earlier unfreeze

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** The freezer heard `confirmed`, and the account then paid 5,000.
- **Cause:** The freeze took an expired nonce below the waiting unfreeze, which the wallet sent along.
- **Fix:** New payments go above all open ones. An expired nonce below them gets a filler.
- **Test:** `TestPaymentsAreConfirmedInTheOrderInWhichTheyWereGiven`.
- **Cost:** The filler's fee.
