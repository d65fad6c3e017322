# A run that had signed and sent exited with 1

- **Found by** a model that tested e266838b and wrote none of the code (tills-10).
- **How it showed:** Two machines ordered one ref with two amounts. The loser got an error, which says that nothing was sent.
- **Cause:** Outcomes that were all `ref_reused` always became an error.
- **Fix:** They do so only if nothing was signed, or the winner's block is older than the call. The first fix had the command line report whatever it had signed. But a ref from `NewRef` that was paid long before then gave status 3, which invites a new payment, and not 1. A refund still gets the error, since it has lost only its number, and is to be made anew.
- **Test:** `TestALonePaymentThatLosesItsRefDuringItsCallIsRejected`, and retries.test.ts.
