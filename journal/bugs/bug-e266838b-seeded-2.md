# A library paid a refund whose name `cancel` had closed

- **Found by** [the seeded test of wallets](../wallets-played-at-random.md), in seeds 19 and 20 (seeded-2).
- **How it showed:** `cancel --ref NAME` exited with 0. A program then called `NewRefund` with that name, and the refund was paid.
- **Cause:** Only the command looked for the close of the name.
- **Fix:** Go's and TypeScript's wallets refuse a refund that they have not signed, if its name is closed. They first have the signers prove the present, and bring the book up to date. That costs a new named refund two more requests, and it waits in an outage.
- **What is left:** A refund that another machine has already signed is still sent by its next run there, as the known issues say.
- **Test:** `TestNoRefundIsMadeUnderANameThatWasCancelled`, and "makes no refund under a name that the command has cancelled".
