# Incoming gave a seizure and an admission as deposits

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** After one deposit of 250, the guide's loop also credited an admission's 100 and a seizure's 7,000.
- **Cause:** `isCredit` left out refunds, and took every other kind.
- **Fix:** It names the kinds that are deposits, as `notify` does, in Go and TypeScript. `Receive` is built on it.
- **Test:** `TestIncomingGivesNoSeizureOrAdmission`, and "freezes a stolen account" in money.test.ts.
- **Cost:** None.
